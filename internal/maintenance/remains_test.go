package maintenance_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket/buckettest"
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
