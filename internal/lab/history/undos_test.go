package history

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// These are the histories of TestManyRestores with an undo in most restores, which go back and forth between the backups.
func TestManyUndos(t *testing.T) {
	need.Long(t)
	searchLives(t, *first, *restoreSeeds/4, func(r *rand.Rand) (*operator, func() error) {
		c := drawConditions(r)
		c.grace = longGrace
		o := newOperator(r, c)
		return o, o.liveWithUndos
	})
}

func (o *operator) liveWithUndos() error {
	steps := []func() error{o.setPolicies, o.backUp}
	work := func(most int) {
		for range o.rand.IntN(most) {
			steps = append(steps, oneOf(o.rand, o.write, o.write, o.write, o.write, o.pause, o.pause, o.erase, o.backUp))
		}
	}
	work(16)
	steps = append(steps, o.write, o.erase, o.erase)
	for round := range 2 + o.rand.IntN(3) {
		work(6)
		steps = append(steps, o.backUp, func() error {
			from := o.rand.IntN(len(o.backups))
			if round == 0 {
				from /= 2
			}
			return o.restoreFrom(from, o.rand.IntN(12), o.rand.IntN(3), o.rand.Int64N(12))
		})
		steps = append(steps, oneOf(o.rand, nil, nil, nil, []func() error{o.takeBack}, []func() error{o.takeBack, o.release})...)
	}
	return inTurn(append(steps, o.takeBack, o.release, o.judge)...)
}

// The second backup has the object as a tombstone, and no hold keeps it.
func TestAnUndoneDeletesObjectsOutlastTheirGraceUntilTheSweepIsReleased(t *testing.T) {
	for _, at := range []level.Level{level.Four, level.Newest} {
		synctest.Test(t, func(t *testing.T) {
			o := newOperator(rand.New(rand.NewPCG(1, 0)), conditions{level: at, grace: time.Minute, compacts: true})
			var index uint64
			var old []string
			erase := func() (err error) {
				files, _ := o.node.files(wind)
				old = append(old, files[0].Key)
				index, err = o.node.change("MaintenanceService/Delete", o.over(wind, meaning.Span{From: origin, To: 0}))
				return err
			}
			restore := func(from int) func() error {
				return func() error {
					o.node.stop()
					defer o.startNode()
					defer o.refound()
					r := must(recovery.Survey(context.Background(), o.cluster.store, must(snapshot.Read(bytes.NewReader(o.backups[from]))), recovery.Watch{}))
					if from == 0 {
						_ = r.Undo(index)
					}
					return r.Apply(context.Background(), 1)
				}
			}
			wait := func(d time.Duration) func() error { return func() error { time.Sleep(d); return nil } }
			confirm := func() error { return o.order("ConfirmClock", fields{"time": o.instant(o.now())}) }
			err := inTurn(o.backUp, o.write, erase, wait(5*time.Second), o.backUp, wait(5*time.Second), restore(0), wait(5*time.Second), restore(1),
				confirm, wait(5*time.Minute), o.takeAllBack, o.release, o.judge, wait(30*time.Minute))
			if err != nil {
				t.Errorf("%v\n%s", err, strings.Join(o.Trace, "\n"))
			} else if slices.ContainsFunc(old, func(key string) bool { _, _, err := o.cluster.store.Get(t.Context(), key); return err == nil }) {
				t.Errorf("at level %d the old object stays for good", at)
			}
			o.node.stop()
			time.Sleep(time.Hour) // The bubble must outlast every timer.
		})
	}
}
