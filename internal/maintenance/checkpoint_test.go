package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

func (c *cluster) addForeign(table string, n int) {
	files := make([]model.File, n)
	for i := range files {
		files[i] = foreign(table, time.Duration(i)*time.Second, time.Duration(i)*time.Second)
	}
	_, err := c.commit(files, nil)
	c.check(err)
}

func (c *cluster) nextCheckpoint() *logpb.Checkpoint {
	c.t.Helper()
	index := c.view().Position().Index
	c.until("a checkpoint", 2*checkpointInterval+time.Second, func() bool { return c.view().Jobs().Checkpoint().GetIndex() >= index })
	return c.view().Jobs().Checkpoint()
}

// loadsAsOf checks that the newest checkpoint is at index or later, and is what the log gives there.
func (c *cluster) loadsAsOf(index uint64) {
	c.t.Helper()
	loaded, err := checkpoint.Load(c.ctx, machine.System(), c.store, 1)
	c.check(err)
	replayed := statetest.Genesis()
	c.locked(func() {
		for _, entry := range c.entries[:loaded.Position().Index-1] {
			replayed.Apply(entry)
		}
	})
	if loaded.Position().Index < index || loaded.View().Hash() != replayed.View().Hash() {
		c.t.Errorf("the checkpoint at %d is older than %d, or differs from the log", loaded.Position().Index, index)
	}
}

// checkpointObjects returns the size of each.
func (c *cluster) checkpointObjects() map[string]int64 {
	sizes := map[string]int64{}
	for o, err := range bucket.Objects(c.ctx, c.store, jobs.CheckpointPrefix) {
		c.check(err)
		sizes[o.Key] = o.Size
	}
	return sizes
}

func TestCheckpointsAreIncrementalAcrossLeadersAndStayBounded(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.addForeign("old", 20_000)
		time.Sleep(2 * settings.Horizon)
		leader := c.elect()
		whole := c.nextCheckpoint().Keys[1]
		for round := range 40 {
			if round%10 == 9 {
				leader.stop()
				leader = c.elect()
			}
			c.addForeign("new", 20)
			if keys := c.nextCheckpoint().Keys; !slices.Contains(keys, whole) {
				t.Fatalf("round %d wrote the unchanged files again", round)
			}
		}
		c.loadsAsOf(c.view().Jobs().Checkpoint().Index)
		if objects := c.checkpointObjects(); len(objects) > 20 {
			t.Errorf("41 checkpoints have left %d objects", len(objects))
		}
	})
}

func TestACheckpointIsWholeWhereverItsLeaderStops(t *testing.T) {
	need.Long(t)
	for _, call := range []string{"create " + jobs.CheckpointPrefix + "packs", "create " + jobs.CheckpointPrefix + "manifests"} {
		for when, stop := range map[string]func(*freezer, string) option{"before": (*freezer).before, "after": (*freezer).after} {
			t.Run(when+" "+call, func(t *testing.T) {
				scenario(t, func(c *cluster) {
					old := c.elect(forwarding)
					first := c.nextCheckpoint()
					c.addForeign("raw", 100)
					freezer := c.newFreezer()
					old.set(stop(freezer, call))
					time.Sleep(checkpointInterval)
					freezer.await()
					reserved := c.view().Jobs().Obstacles(jobs.Checkpoint, "", old.term, clockOf(c.view()))[0].Outputs
					c.loadsAsOf(first.Index)

					c.elect()
					next := c.nextCheckpoint()
					before := c.checkpointObjects()
					freezer.thaw()
					for _, key := range reserved {
						if size, sealed := before[key]; !sealed || c.size(key) != int(size) || slices.Contains(c.view().Jobs().Checkpoint().Keys, key) {
							t.Errorf("the old term's %s was not sealed, has changed, or has landed", key)
						}
					}
					c.loadsAsOf(next.Index)

					time.Sleep(straySearchInterval + 4*checkpointInterval)
					for _, key := range reserved {
						if size := c.size(key); size > 0 || before[key] == 0 && size < 0 {
							t.Errorf("%s had %d bytes and has %d; a stray must go and a seal must stay", key, before[key], size)
						}
					}
					c.loadsAsOf(c.view().Jobs().Checkpoint().Index)
				})
			})
		}
	}
}

func TestALoadFallsBackPastALostPackAndTheNextLeaderRepairsIt(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.addForeign("old", 5000)
		time.Sleep(2 * settings.Horizon)
		leader := c.elect()
		shared := c.nextCheckpoint().Keys[1]
		older := c.nextCheckpoint()
		newest := c.nextCheckpoint()
		c.check(c.store.Delete(c.ctx, newest.Keys[len(newest.Keys)-1:]))
		c.loadsAsOf(older.Index)

		c.check(c.store.Delete(c.ctx, []string{shared}))
		if _, err := checkpoint.Load(c.ctx, machine.System(), c.store, 1); !errors.Is(err, bucket.ErrNotFound) || !strings.Contains(err.Error(), jobs.CheckpointPrefix) {
			t.Errorf("with the shared pack gone: %v", err)
		}
		leader.stop()
		c.elect()
		c.loadsAsOf(c.nextCheckpoint().Index)
	})
}

func TestDamageToAPackSpoilsNoCheckpointAfterItIsReadBack(t *testing.T) {
	for name, tc := range map[string]struct {
		damage      func(c *cluster, leader *node, key string)
		checkpoints int
	}{
		"a flipped bit": {func(c *cluster, _ *node, key string) {
			body, etag, _ := c.store.Get(c.ctx, key)
			body[len(body)/2] ^= 1
			_, err := c.store.Swap(c.ctx, key, body, etag)
			c.check(err)
		}, 1},
		"deleted":    {func(c *cluster, _ *node, key string) { c.check(c.store.Delete(c.ctx, []string{key})) }, 1},
		"unreadable": {func(_ *cluster, leader *node, key string) { leader.set(on("get "+key, denied)) }, maxUnread},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(c *cluster) {
				c.addForeign("old", 5000)
				time.Sleep(2 * settings.Horizon)
				leader := c.elect()
				c.nextCheckpoint()
				shared := c.nextCheckpoint().Keys[1]
				c.equal("the pack is shared", slices.Contains(c.nextCheckpoint().Keys, shared), true)
				tc.damage(c, leader, shared)
				for range tc.checkpoints - 1 {
					c.nextCheckpoint()
				}
				next := c.nextCheckpoint()
				c.equal("the pack is still built on", slices.Contains(next.Keys, shared), false)
				c.loadsAsOf(next.Index)
			})
		})
	}
}

// backwards lists each page in reverse.
type backwards struct{ bucket.Store }

func (b backwards) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	page, more, err := b.Store.List(ctx, prefix, after)
	slices.Reverse(page)
	return page, more, err
}

func TestTheNewestCheckpointIsFoundInAnyOrder(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.elect()
		c.nextCheckpoint()
		want := c.nextCheckpoint().Index
		for _, epoch := range []uint64{checkpoint.AnyEpoch, 1} {
			manifest, err := checkpoint.Newest(c.ctx, backwards{c.store}, epoch)
			c.check(err)
			c.equal("the index", manifest.Position().Index, want)
		}
	})
}

func TestACheckpointCannotReviveOrCondemnWhatItShouldNot(t *testing.T) {
	scenario(t, func(c *cluster) {
		leader := c.elect()
		retired := c.nextCheckpoint().Keys[0]
		live := c.write("raw", point(0, "a", 1))
		for range 4 {
			c.nextCheckpoint()
		}
		leader.stop()
		time.Sleep(2 * settings.Horizon)
		job := &logpb.Job{Id: model.NewID().Bytes(), Kind: jobs.Checkpoint}
		_, err := c.apply(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Intent{Intent: &logpb.Intent{Term: leader.term, Jobs: []*logpb.Job{job}}}}))
		c.check(err)
		land := func(keys, orphans []string) error {
			end := &logpb.JobEnd{Id: job.Id, Result: &logpb.JobResult{Checkpoint: &logpb.Checkpoint{Keys: keys}, Orphans: orphans}}
			_, err := c.apply(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}}))
			return err
		}
		c.refused(land([]string{retired}, nil), model.Conflict, "neither its own")
		for _, key := range []string{c.view().Jobs().Checkpoint().Keys[0], live.Key, layout.HeadKey, checkpoint.PackKey(model.NewID())} {
			c.refused(land(nil, []string{key}), model.Invalid, "in use")
		}
	})
}

func TestARollupThatARestoreLostIsMadeAgain(t *testing.T) {
	scenario(t, func(c *cluster) {
		c.dueWindow()
		old := c.elect()
		c.await("sums", 3)
		c.nextCheckpoint()
		old.stop()
		<-old.done

		restored, err := checkpoint.Load(c.ctx, machine.System(), c.store, checkpoint.AnyEpoch)
		c.check(err)
		restored.BeginEpoch(state.Epoch{Number: 2, Position: model.Position{Index: 1e9, Term: 100}, Began: time.Now()}, c.files("sums"))
		c.locked(func() {
			c.term = 100
			c.replica.Restore(restored)
		})
		c.equal("rollup files", len(c.files("sums")), 0)
		c.elect()
		c.await("sums", 3)
	})
}
