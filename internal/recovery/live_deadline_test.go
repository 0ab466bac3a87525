package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// isInGrace fails unless the offer of an undo agrees with the tombstones.
func (r ruin) isInGrace(t *testing.T, mistake uint64) bool {
	t.Helper()
	view, due := r.State.View(), false
	for tombstone := range view.Jobs().Tombstones() {
		due = due || tombstone.Due(jobs.Clock(view.Clock()))
	}
	if offered := view.OldestUndoable() == mistake; offered == due {
		t.Errorf("the undo is offered: %v, and its objects are due: %v", offered, due)
	}
	return !due
}

// keepsObjectsOf is isInGrace for a time beyond the grace.
func (r ruin) keepsObjectsOf(t *testing.T, mistake uint64) bool {
	t.Helper()
	view := r.State.View()
	kept := true
	for tombstone := range view.Jobs().Tombstones() {
		kept = kept && (tombstone.Burial.GetIndex() < mistake || tombstone.At >= view.PromisedSince())
	}
	if offered := view.OldestUndoable() == mistake; offered != kept {
		t.Errorf("the undo is offered: %v, and its objects are kept: %v", offered, kept)
	}
	return kept
}

// nearDeadline lets all but some of the grace pass.
func (r ruin) nearDeadline(left time.Duration) {
	for range (r.State.View().Settings().Grace - left) / time.Second {
		r.Pass(time.Second)
	}
}

func TestTheGraceStandsStillWhileTheBucketIsDown(t *testing.T) {
	r, mistake := mistaken(t)
	r.nearDeadline(time.Minute)
	r.Now = r.Now.Add(time.Hour)
	r.Apply(state.Tick{Wall: r.Now, Elapsed: time.Hour, BucketDown: true}.Encode(r.State.Level()))
	r.Pass(50 * time.Second)
	if !r.isInGrace(t, mistake) {
		t.Error("the outage has counted")
	}
	r.Pass(time.Minute)
	if r.isInGrace(t, mistake) {
		t.Error("the grace has not gone on")
	}
}

func TestAnUndoThatDiesAtItsDeadlineLeavesTimeForAnother(t *testing.T) {
	r, mistake := mistaken(t)
	r.nearDeadline(time.Second)
	r.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_Undo{Undo: &logpb.UndoStep{Step: &logpb.UndoStep_Begin{Begin: true}}}})
	r.outlastUndo()
	r.Pass(50 * time.Second)
	if !r.isInGrace(t, mistake) {
		t.Error("it is too late")
	}
}

func TestNoUndoIsOfferedOfADeleteThatARestoreHasRepeated(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	r.checkpoint(t)
	back := r.State.Position().Index
	r.erase(t, "wind", at(1))
	r = r.restore(t, recovery.Request{To: back})
	r.checkpoint(t)
	r.refusesUndo(t, "restore --undo", r.report.Deletes[0].RepeatedAt)
	if offered := r.State.View().OldestUndoable(); offered != 0 {
		t.Errorf("the history offers to undo index %d", offered)
	}
}

func TestADeadlineStandsAfterTheGraceIsShortened(t *testing.T) {
	r, mistake := mistaken(t)
	r.nearDeadline(5 * time.Minute)
	var shown time.Time
	for r.isInGrace(t, mistake) {
		r.Now = r.Now.Add(time.Second)
		r.Apply(state.Tick{Wall: r.Now, Elapsed: time.Second, Settings: roster.Settings{Grace: time.Second}}.Encode(r.State.Level()))
		for order, standing := range r.State.View().Standings() {
			if order.Index == mistake && shown.IsZero() {
				shown = time.Unix(0, standing.Until)
			}
		}
	}
	if early := r.Now.Sub(shown); early < 0 || early > time.Minute {
		t.Errorf("the history has shown a deadline that is %v too early", early)
	}
}

func runWithoutMemory(t *testing.T, undo recovery.Undo) error {
	memory := newMeteredMemory()
	undo.Memory, memory.full = memory, true
	_, err := undo.Run(t.Context())
	return err
}

func TestTheDayThatAFailedUndoPromisesOutlastsARestore(t *testing.T) {
	r, mistake := mistaken(t)
	r.archive(t)
	if err := runWithoutMemory(t, r.undoOf(t, nil, mistake)); !strings.Contains(fmt.Sprint(err), "are kept until") {
		t.Fatalf("got %v", err)
	}
	r = r.apply(t, must(recovery.Plan(t.Context(), on(r.store), recovery.Request{})), recovery.Options{}) // r.restore would archive first.
	if r.State.View().DescribeExtension(mistake) == "" {
		t.Error("the restore has forgotten the day")
	}
}

func TestAFailedUndoPromisesNoDayThatTheArchiveLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mistake := mistaken(t)
		undo := r.undoOf(t, nil, mistake)
		undo.Writer = outage{undo.Writer, time.Now().Add(time.Hour)}
		if err := runWithoutMemory(t, undo); model.ReasonOf(err) == "" || strings.Contains(err.Error(), "are kept until") || !strings.Contains(err.Error(), "not yet in the archive") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFailedUndoOfTwoOrdersNamesTheEarlier(t *testing.T) {
	r, mistake := mistaken(t)
	later := r.erase(t, "wind", at(9))
	if err := runWithoutMemory(t, r.undoOf(t, nil, mistake, later)); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("since index %d ", mistake)) {
		t.Errorf("an undo of %d and %d gives %v", mistake, later, err)
	}
}
