package maintenance

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// promote gives the cluster the state of a standby that has just been promoted. No leader may run.
func (c *cluster) promote() {
	c.locked(func() {
		s, now := statetest.GenesisAt(level.Newest), time.Now().UnixNano()
		for _, entry := range c.entries {
			s.Apply(entry)
		}
		s.NoteMove(&logpb.Move{Index: s.Position().Index, At: now, MirroredUntil: now})
		c.replica.Restore(s)
	})
}

// putCarried lists an adopted file whose bytes a mirror has carried here.
func (c *cluster) putCarried(object string) (key string) {
	alias := model.Alias{Object: object, ID: model.NewID(), ETag: "1"}
	file := model.File{ID: alias.ID, Key: alias.Key(), Table: "adopted", Rows: 1, Bytes: 1}
	_, err := c.apply(state.EncodeCommit(model.Change{ID: model.NewID(), AsOf: c.view().Position().Index, Add: []model.File{file}}))
	c.check(err)
	return c.put(bucket.CarriedKey(file.Key), "x")
}

func TestTheFirstPassAfterAMoveTakesWhatTheMirrorHasLeft(t *testing.T) {
	scenario(t, func(c *cluster) {
		left := []string{c.put(model.CarriedPrefix+idAged(time.Hour), "x"), c.put("theirs/"+idAged(time.Hour), "x")}
		original := "lake/" + idAged(time.Hour)
		kept := []string{c.putCarried(original), c.put(original, "x"), c.put("guest/"+layout.HeadKey, "x"), c.put("guest/"+idAged(time.Hour), "x")}
		time.Sleep(time.Second)
		c.promote()
		time.Sleep(2 * time.Second)
		kept = append(kept, c.put("uploaded-since/"+idAged(time.Hour), "x"))
		time.Sleep(settings.Horizon)
		c.elect()
		c.until("a pass counts", 5*settings.Horizon, func() bool { return c.view().Jobs().SweptBefore(c.view().Jobs().Collected()) != 0 })
		c.equal("what the mirror had left", c.present(left...), []string{})
		c.equal("other objects", c.present(kept...), kept)
		c.equal("another such pass is due", c.view().Jobs().AwaitsFirstPass(), false)
	})
}
