package recovery_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// pass lets some time go by, for the cluster and for the undo's own timers alike.
func pass(undo recovery.Undo, d time.Duration) {
	w := undo.Writer.(*runningWriter)
	for range d / time.Second {
		time.Sleep(time.Second)
		synctest.Wait()
		w.mu.Lock()
		w.Pass(time.Second)
		w.mu.Unlock()
	}
}

// slow makes the first listing of an undo take five minutes.
func slow(undo recovery.Undo) recovery.Undo {
	first := make(chan bool, 1)
	first <- true
	close(first)
	undo.Store = bucket.Methods{Client: hinderedListings{bucket.ClientOf(undo.Store), func(context.Context) error {
		if <-first {
			pass(undo, 5*time.Minute)
		}
		return nil
	}}}
	return undo
}

func rehearseWithGraceStopped(t *testing.T, undo recovery.Undo) *logpb.Undone {
	defer undo.StopGrace(t.Context())()
	return must(undo.Rehearse(t.Context()))
}

func TestTheGraceStandsStillDuringADryRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		r.nearDeadline(30 * time.Second)
		undo := r.undoOf(t, nil, mistake)
		want := must(undo.Rehearse(t.Context()))
		if got := rehearseWithGraceStopped(t, slow(undo)); !proto.Equal(got, want) {
			t.Errorf("it shows %v, and a dry run by itself %v", got, want)
		}
		if pass(undo, time.Minute); !r.isInGrace(t, mistake) {
			t.Fatal("it is too late after a dry run that was begun in time")
		}
		if pass(undo, time.Minute); r.isInGrace(t, mistake) {
			t.Error("the grace has not gone on, though the undo was not confirmed")
		}
	})
}

func TestAnUndoKeepsTheGraceStillWheneverItIsConfirmed(t *testing.T) {
	need.Long(t)
	for wait := time.Duration(0); wait <= tables.UndoLease+2*time.Second; wait += time.Second {
		synctest.Test(t, func(t *testing.T) {
			r, mistake := mistaken(t)
			r.nearDeadline(30 * time.Second)
			undo := r.undoOf(t, func(step *logpb.UndoStep) error {
				if step.GetFreeze() != nil && !r.isInGrace(t, mistake) {
					t.Errorf("confirmed after %v, it has let the grace run out", wait)
				}
				return nil
			}, mistake)
			rehearseWithGraceStopped(t, undo)
			pass(undo, wait)
			must(slow(undo).Run(t.Context()))
			r.shows(t, 1, 2, 3)
		})
	}
}

func TestADryRunThatStopsTheGraceHoldsUpNoUndo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo, began := r.undoOf(t, nil, mistake), time.Now()
		defer undo.StopGrace(t.Context())()
		must(undo.Run(t.Context()))
		if r.shows(t, 1, 2, 3); time.Since(began) > 0 {
			t.Errorf("it took %v", time.Since(began))
		}
		if pass(undo, time.Minute); r.State.View().Jobs().Undo() != nil {
			t.Error("deletion is held for an order that has been undone")
		}
	})
}

func TestADryRunKeepsNoTableFrozenForAnUndoThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo := r.undoOf(t, nil, mistake)
		defer undo.StopGrace(t.Context())()
		freeze := &logpb.UndoStep{Undo: r.State.View().Jobs().Undo().Index, Step: &logpb.UndoStep_Freeze_{Freeze: &logpb.UndoStep_Freeze{Tables: []string{"wind"}}}}
		r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Undo{Undo: freeze}})
		pass(undo, 2*tables.UndoLease)
		if work := r.State.View().Jobs(); work.FrozenForUndo("wind") || !work.PreparesUndo() {
			t.Errorf("the undo under way is %v", work.Undo())
		}
	})
}
