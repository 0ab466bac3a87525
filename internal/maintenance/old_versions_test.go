package maintenance

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

// twoPages is a store whose second page of versions has one that was deleted at a time.
type twoPages struct{ deletedAt atomic.Int64 }

func (*twoPages) KeepsVersions() bool { return true }

func (*twoPages) TakesLateUploads(context.Context) bool { return false }

func (p *twoPages) OldestDeletion(_ context.Context, _, after string) (time.Time, string, error) {
	if after == "" {
		return time.Time{}, "second", nil
	}
	return time.Unix(0, p.deletedAt.Load()), "", nil
}

func TestADeleteWaitsForTheVersionsThatWereOldWhenItsObjectsWent(t *testing.T) {
	scenario(t, func(c *cluster) {
		store := new(twoPages)
		store.deletedAt.Store(time.Now().UnixNano())
		withVersions := func(n *node) { n.versions = store }
		waits := func() bool {
			for erasure := range c.view().Jobs().Erased() {
				return erasure.VersionsUntil != 0
			}
			return false
		}
		c.elect(withVersions)
		c.write("raw", point(0, "a", 1))
		c.delete("raw", model.AllTime(), "a")
		c.until("the delete waits for versions", 10*settings.Horizon, waits)
		time.Sleep(settings.Horizon)
		later := time.Now()
		time.Sleep(settings.Horizon)
		c.elect(withVersions)
		time.Sleep(settings.Horizon)
		c.equal("it waits under the next leader", waits(), true)

		store.deletedAt.Store(later.UnixNano())
		c.until("only later versions are left", settings.Horizon, func() bool { return !waits() })
	})
}

func TestAPassThroughTheVersionsAsksForOriginalsThatHadNone(t *testing.T) {
	log := statetest.New(t)
	var files []model.File
	for key, version := range map[string]string{"old/before.parquet": "", "old/after.parquet": "v1"} {
		alias := model.Alias{Object: key, ID: log.ID(), ETag: "etag", VersionID: version, Owned: true}
		files = append(files, model.File{ID: alias.ID, Key: alias.Key(), Table: "wind", Rows: 1, Bytes: 1})
	}
	if err := log.Apply(log.Encode(model.Change{AsOf: log.State.Position().Index, Add: files})).Err(); err != nil {
		t.Fatal(err)
	}
	log.Commit(nil, files)
	if keys := deletedWithNoVersion(log.State.View()); !slices.Equal(keys, []string{"old/before.parquet"}) {
		t.Errorf("it asks for %q", keys)
	}
}
