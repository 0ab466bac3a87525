package maintenance_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
	"github.com/tidewell-grid/keelson/model"
)

func TestAKeptOriginalIsGoneOnlyOnceItsKeyIsEmpty(t *testing.T) {
	store := buckettest.NewVersions()
	older := store.Upload("old/f", buckettest.Version{Body: "draft", Modified: time.Now().Add(-time.Hour)})
	adopted := store.Upload("old/f", buckettest.Version{Body: "rows"})
	expect := func(want maintenance.Remnant) {
		t.Helper()
		if got, err := maintenance.NewRemains(statetest.New(t).State.View(), store).Of(t.Context(), adopted); got != want || err != nil {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
	same := store.Upload("old/f", buckettest.Version{Body: "rows"})
	expect(maintenance.Remnant{Name: adopted.Original()})
	store.Expire(adopted)
	expect(maintenance.Remnant{Name: same.Original()})
	store.Expire(same)
	expect(maintenance.Remnant{Name: older.Original()})
	store.Expire(older)
	expect(maintenance.Remnant{Gone: true})
	store.Upload("old/f", buckettest.Version{Body: "new rows", Modified: time.Now().Add(time.Hour)})
	expect(maintenance.Remnant{})
}

// movedTo is a store whose every object is a copy with that version id. If that is empty, it rejects a request for any version.
func movedTo(version string, etags map[string]string) bucket.Store {
	store := &movedStore{}
	store.Client = store
	store.copies.Send = func(_ context.Context, r bucket.Request) (bucket.Reply, error) {
		alias, _ := model.ParseAlias(r.Key)
		etag, exists := etags[model.ObjectKey(r.Key)]
		switch {
		case alias.VersionID != "" && version == "":
			return bucket.Reply{}, errors.ErrUnsupported
		case !exists, alias.VersionID != "" && alias.VersionID != version:
			return bucket.Reply{}, bucket.ErrNotFound
		case alias.ETag != "" && alias.ETag != etag:
			return bucket.Reply{}, bucket.ErrReplaced
		}
		return bucket.Reply{ETag: etag, VersionID: version, Modified: time.Now()}, nil
	}
	return store
}

type movedStore struct {
	bucket.Methods
	copies bucket.Copies
}

func (s *movedStore) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	return s.copies.Do(ctx, r)
}

func (s *movedStore) Time() time.Time { return time.Now() }

func adoptAs(t *testing.T, log *statetest.Log, alias model.Alias) model.File {
	t.Helper()
	index := log.State.View().Position().Index
	file := log.File("wind", "s", model.Span{Min: 1, Max: 2})
	alias.Object, alias.ID, alias.Rank = "old/f", file.ID, index
	file.Key = alias.Key()
	log.Apply(log.Encode(model.Change{Add: []model.File{file}, AsOf: index}))
	if log.State.View().Jobs().LastAdoption() <= index {
		t.Fatal("the adoption was refused")
	}
	return file
}

func TestTheStateCallsNoVersionUnusedWhoseBareKeyWasAdoptedAgain(t *testing.T) {
	log := statetest.New(t)
	first := adoptAs(t, log, model.Alias{ETag: "same", VersionID: "v1"})
	removed := log.Commit(nil, []model.File{first})
	adoptAs(t, log, model.Alias{ETag: "same", Again: true})
	erasure := &logpb.Erasure{Table: "wind", Delete: &logpb.RowDelete{Index: removed.Index, MaxTime: 5}}
	holders := log.State.View().Jobs().KeptFor([]*logpb.Erasure{erasure}, 1)[erasure]
	if len(holders.Unused) > 0 || holders.Readopted != first.Key {
		t.Errorf("the holders are %+v", holders)
	}
}

func TestAfterAMoveNobodyIsToldToDeleteWhatWasAdoptedAgain(t *testing.T) {
	for name, c := range map[string]struct{ first, second, now, secondETag string }{
		"adopted again with no versions":    {"v1", "", "", "same"},
		"adopted again with other versions": {"v1", "w1", "w1", "same"},
		"adopted again with new versions":   {"", "w1", "w1", "same"},
		"other bytes lost their version":    {"v1", "v2", "", "other"},
		"equal bytes lost their version":    {"", "v2", "", "same"},
		"equal bytes got another version":   {"v1", "v2", "w1", "same"},
	} {
		t.Run(name, func(t *testing.T) {
			log := statetest.New(t)
			first := adoptAs(t, log, model.Alias{ETag: "same", VersionID: c.first})
			adoptAs(t, log, model.Alias{ETag: c.secondETag, VersionID: c.second, Again: true})
			alias, _ := model.ParseAlias(first.Key)
			remains := maintenance.NewRemains(log.State.View(), movedTo(c.now, map[string]string{"old/f": c.secondETag}))
			got := remains.ForOperator(t.Context(), alias)
			if got.Name != "" || got.Gone {
				t.Errorf("got %+v of a live original", got)
			}
		})
	}
}

func TestAnOriginalIsSeenToLeaveAStoreThatRejectsItsVersion(t *testing.T) {
	etags := map[string]string{"old/f": "same"}
	remains := maintenance.NewRemains(statetest.New(t).State.View(), movedTo("", etags))
	alias := model.Alias{Object: "old/f", ID: model.NewID(), ETag: "same", VersionID: "v1"}
	for _, want := range []maintenance.Remnant{{Name: "old/f"}, {Gone: true}} {
		got, err := remains.Of(t.Context(), alias)
		if got != want || err != nil {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
		clear(etags)
	}
}
