package maintenance

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// backup is a state, and the hold on it.
type backup struct {
	*logpb.Hold
	keys []string
}

func (c *cluster) hold(view *state.View, keep time.Duration) (b backup) {
	order := view.Jobs().HoldOf(model.NewID(), "backup", keep, view.Position().Index, clockOf(view))
	c.order(&logpb.Order{Action: &logpb.Order_Hold{Hold: order}})
	for file := range view.Files(model.Selection{Table: "raw", Span: model.AllTime()}) {
		b.keys = append(b.keys, file.Key)
	}
	b.Hold = c.view().Jobs().Hold(order.Id)
	return b
}

func (c *cluster) release(b backup) error {
	_, err := c.tryOrder(&logpb.Order{Action: &logpb.Order_ReleaseHold{ReleaseHold: b.Id}})
	return err
}

func (c *cluster) remove(files ...model.File) model.Position {
	at, err := c.commit(nil, files)
	c.check(err)
	return at
}

func TestAHoldKeepsItsOwnObjectsAndNoOthersUntilItEnds(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		c.elect()
		before, held := c.write("raw", point(0, "a", 1)), c.write("raw", point(1, "a", 1))
		c.remove(before)
		b := c.hold(c.view(), time.Hour)
		after := c.write("raw", point(2, "a", 1))
		removed := c.remove(held, after).Index
		holding := func() int { return len(c.view().Jobs().HoldsBefore(removed, clockOf(c.view()))) }

		time.Sleep(time.Hour - time.Second)
		c.equal("objects", c.present(before.Key, held.Key, after.Key), b.keys)
		c.equal("holds that keep them", holding(), 1)
		time.Sleep(5 * time.Second)
		c.equal("objects after the hold", c.present(held.Key), []string{})
		c.equal("holds that keep them", holding(), 0)
		c.refused(c.release(b), model.NotFound, "no backup")
	})
}

func TestAHoldThatComesAfterTheGraceSaysSo(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		file := c.write("raw", point(0, "a", 1))
		view := c.view()
		c.remove(file)
		time.Sleep(settings.Grace + 5*time.Second)
		c.equal("it is late", c.hold(view, time.Hour).Late, true)
	})
}

// Each hold is placed a while after its state, overlaps others, and may be released. Leaders change, and
// the bucket refuses deletes for long enough to send them to the back of their queues.
func TestEveryBackupIsWholeWhileItIsHeldAndNothingIsLeftAfter(t *testing.T) {
	need.Long(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.declare("data/", false) // the sweep would hide a key that is forgotten
				random, leader := rand.New(rand.NewPCG(seed, 0)), c.elect()
				var written []string
				var backups []backup
				views := []*state.View{c.view()}
				for range 250 {
					switch files := c.files("raw"); random.IntN(10) {
					case 0, 1, 2:
						written = append(written, c.write("raw", point(0, "a", 1)).Key)
					case 3, 4, 5:
						if len(files) > 0 {
							c.remove(files[random.IntN(len(files))])
						}
					case 6, 7:
						backups = append(backups, c.hold(views[random.IntN(len(views))], time.Duration(1+random.IntN(200))*time.Second))
					case 8:
						if len(backups) > 0 {
							i := random.IntN(len(backups))
							_ = c.release(backups[i]) // it may have ended
							backups = slices.Delete(backups, i, i+1)
						}
					default:
						leader.stop()
						if leader = c.elect(); random.IntN(3) == 0 {
							leader.set(on("delete", failWith(errors.New("locked"))))
						}
					}
					views = append(views[max(0, len(views)-6):], c.view())
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
					for _, b := range backups {
						if garbage.Stands(b.Hold, c.view().Clock().Now) && (b.Late || len(c.present(b.keys...)) < len(b.keys)) {
							t.Fatalf("%v has lost an object", b.Hold)
						}
					}
				}
				leader.stop()
				c.elect()
				time.Sleep(5 * time.Minute)
				c.equal("objects in the end", len(c.present(written...)), len(c.files("raw")))
				c.loadsAsOf(c.nextCheckpoint().Index)
			})
		})
	}
}

func TestAnObjectThatCannotBeDeletedDoesNotCountAsCollected(t *testing.T) {
	scenario(t, func(c *cluster) {
		file := c.write("raw", point(0, "a", 1))
		c.remove(file)
		next := c.view().Jobs().NextTombstone()
		leader := c.elect(func(n *node) { n.locked = file.Key })
		time.Sleep(5 * settings.Grace)
		c.equal("it counts as collected", c.view().Jobs().Collected() >= next, false)
		leader.set(func(n *node) { n.locked = "" })
		c.until("it does", 3*settings.Grace, func() bool { return c.view().Jobs().Collected() >= next })
		c.equal("objects", c.present(file.Key), []string{})
	})
}

func TestAHoldThatIsReleasedDuringACollectionLeavesNothing(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.holdSweep(true)
		held := c.write("raw", point(0, "a", 1))
		b := c.hold(c.view(), time.Hour)
		c.remove(held, c.write("raw", point(1, "a", 1)))
		freezer := c.newFreezer()
		c.elect(freezer.before("delete"))
		time.Sleep(settings.Grace)
		freezer.await()
		c.check(c.release(b))
		freezer.thaw()
		c.until("it goes", 5*time.Second, func() bool { return c.size(held.Key) < 0 })
	})
}

func TestALaterBackupStaysWholeWhenAnEarlierOneIsRestored(t *testing.T) {
	need.Long(t)
	scenario(t, func(c *cluster) {
		old := c.elect()
		c.nextCheckpoint()
		shared := c.write("raw", point(0, "a", 1))
		var file bytes.Buffer
		c.check(snapshot.Write(&file, c.view()))
		first := c.hold(c.view(), time.Minute)
		c.write("raw", point(1, "a", 1))
		second := c.hold(c.view(), time.Hour)
		old.stop()
		<-old.done

		restored, err := snapshot.Read(&file)
		c.check(err)
		restored.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1e9, Term: 100}, Began: time.Now()}, nil)
		restored.InheritHolds(first.Index, c.view())
		c.locked(func() {
			c.term = 100
			c.replica.Restore(restored)
		})
		c.elect()
		time.Sleep(time.Second)
		c.holdSweep(false)
		c.remove(shared)
		time.Sleep(59 * time.Minute)
		c.equal("its objects", c.present(second.keys...), second.keys)
		time.Sleep(2 * time.Minute)
		c.equal("its objects after its hold", c.present(second.keys...), []string{})
	})
}

func TestAnObjectThatCannotBeDeletedBlocksNoOtherHold(t *testing.T) {
	scenario(t, func(c *cluster) {
		var files []model.File
		for range 2 {
			files = append(files, c.write("raw", point(0, "a", 1)))
			c.hold(c.view(), 5*settings.Grace)
			c.remove(files[len(files)-1])
		}
		c.elect(func(n *node) { n.locked = files[0].Key })
		c.until("the second hold's object goes", 10*settings.Grace, func() bool { return c.size(files[1].Key) < 0 })
	})
}
