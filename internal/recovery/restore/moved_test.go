package restore_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/audit"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnInventoryNamesTheAbsentObjectsOfHeldBackups(t *testing.T) {
	r := newRuin(t)
	held, there := r.save(t, at(1)), r.save(t, at(2))
	r.hold(t, "backup")
	unheld := r.save(t, at(3))
	r.Commit(nil, []model.File{held, there, unheld})
	r.lose(t, held.Key, unheld.Key)
	absent := r.absentHeld(t)
	if !slices.Equal(absent, []string{held.Key}) {
		t.Errorf("it names %q, want %q", absent, held.Key)
	}
}

func TestAnInventoryNamesAHeldObjectThatIsCutShort(t *testing.T) {
	if !namesAHeldObjectThatIsCutShort(t, level.Newest) {
		t.Error("it does not name just that object")
	}
}

func TestASmallerUploadAtAHeldOriginalsKeyIsNoDamage(t *testing.T) {
	r, store := newRuin(t), buckettest.NewVersions()
	alias := store.Upload("old/f.parquet", buckettest.Version{Body: "rows"})
	alias.ID = r.ID()
	originals := r.adopts(t, alias)
	r.hold(t, "backup")
	r.purge(t, r.erase(t, "wind", firstHour), originals[0])
	store.Upload(alias.Object, buckettest.Version{Body: "r"})
	named := func() bool {
		view := r.State.View()
		inventory := must(audit.Take(t.Context(), machine.System(), store, view, func(bucket.Object) error { return nil }))
		return slices.ContainsFunc(must(inventory.AbsentHeld(t.Context(), store, view)), func(f model.File) bool { return f.Key == alias.Key() })
	}
	if named() {
		t.Error("it is named, though its version is whole")
	}
	store.Expire(alias)
	if !named() {
		t.Error("it is not named, though its version is gone")
	}
}

func namesAHeldObjectThatIsCutShort(t *testing.T, of level.Level) bool {
	r := newRuinAt(t, of)
	cut, whole := r.save(t, at(1)), r.save(t, at(2))
	r.hold(t, "backup")
	r.Commit(nil, []model.File{cut, whole})
	r.overwrite(t, cut.Key, func(body []byte) []byte { return body[:1] })
	return slices.Equal(r.absentHeld(t), []string{cut.Key})
}

func (r ruin) absentHeld(t *testing.T) (keys []string) {
	view := r.State.View()
	inventory := must(audit.Take(t.Context(), machine.System(), r.store, view, func(bucket.Object) error { return nil }))
	for _, file := range must(inventory.AbsentHeld(t.Context(), r.store, view)) {
		keys = append(keys, file.Key)
	}
	return keys
}
