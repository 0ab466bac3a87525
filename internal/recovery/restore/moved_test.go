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
	r := newRuin(t)
	cut, whole := r.save(t, at(1)), r.save(t, at(2))
	r.hold(t, "backup")
	r.Commit(nil, []model.File{cut, whole})
	r.overwrite(t, cut.Key, func(body []byte) []byte { return body[:1] })
	if named := r.absentHeld(t); !slices.Equal(named, []string{cut.Key}) {
		t.Errorf("it names %q", named)
	}
}

// A tombstone of level 5 has no size.
func TestAnInventoryNamesAHeldObjectThatIsCutShortAtLevel5(t *testing.T) {
	for body, isCut := range map[string]bool{"P": true, "PAR1": true, "PAR1 rows PAR": true, "PAR1 rows PAR1": false, "another format": false} {
		r := newRuinAt(t, level.Five)
		file := r.save(t, at(1))
		r.hold(t, "backup")
		r.Commit(nil, []model.File{file})
		r.overwrite(t, file.Key, func([]byte) []byte { return []byte(body) })
		if named := r.absentHeld(t); slices.Contains(named, file.Key) != isCut {
			t.Errorf("of %q it names %q", body, named)
		}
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

func (r ruin) absentHeld(t *testing.T) (keys []string) {
	view := r.State.View()
	inventory := must(audit.Take(t.Context(), machine.System(), r.store, view, func(bucket.Object) error { return nil }))
	for _, file := range must(inventory.AbsentHeld(t.Context(), r.store, view)) {
		keys = append(keys, file.Key)
	}
	return keys
}
