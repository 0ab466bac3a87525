package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/recovery"
)

func TestOldNotesCrowdOutNeitherTheNewestNorANewBackup(t *testing.T) {
	l, store := statetest.New(t), bucket.NewMemory(time.Now)
	holdNow := func(name string) *logpb.Hold {
		l.Pass(time.Second)
		view := l.State.View()
		return view.Jobs().HoldOf(l.ID(), name, 7*24*time.Hour, view.Position().Index, jobs.Clock(view.Clock()))
	}
	note := func(hold *logpb.Hold) {
		if err := recovery.NoteHold(t.Context(), store, l.State.View(), hold); err != nil {
			t.Fatal(err)
		}
	}
	place := func(hold *logpb.Hold) error {
		data, err := state.EncodeJobs(l.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}}}})
		if err != nil {
			return err
		}
		return l.Apply(data).Err()
	}
	for i := range jobs.MaxHolds + 1 {
		note(holdNow(fmt.Sprint("timer-", i)))
	}
	l.Pass(l.State.View().Clock().Grace + time.Second)
	wayBack := holdNow("way back")
	note(wayBack)

	if err := recovery.TakeNotedHolds(t.Context(), store, l.State.View, place); err != nil {
		t.Fatal(err)
	}
	if l.State.View().Jobs().Hold(wayBack.Id) == nil {
		t.Error("the newest backup is not held")
	}
	if err := place(holdNow("new")); err != nil {
		t.Errorf("a new backup: %v", err)
	}
	for left, err := range bucket.Objects(t.Context(), store, "") {
		check(t, err)
		t.Fatalf("%s is left", left.Key)
	}
}

func TestTheFinishAfterTheWayBackHoldsALaterBackupAgain(t *testing.T) {
	r := newRuinAt(t, level.Two)
	backup := r.backUp(t)
	check(t, r.Apply(state.EncodeRaise(level.Newest)).Err())
	id, _ := r.hold(t, "after-finish")
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.finish(t)
	if hold := h.State.View().Jobs().Hold(id); !isHeld(h.State, id) || !hold.Lost || hold.Late {
		t.Errorf("the hold is %v", hold)
	}
}

// finish raises the level, and places the noted holds.
func (r ruin) finish(t *testing.T) {
	check(t, r.Apply(state.EncodeRaise(level.Newest)).Err())
	check(t, recovery.TakeNotedHolds(t.Context(), r.store, r.State.View, func(hold *logpb.Hold) error {
		r.order(t, &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}})
		return nil
	}))
}

// noteHold does for a backup of the present state what a node does below level 3.
func (r ruin) noteHold(t *testing.T, name string) []byte {
	view := r.State.View()
	hold := view.Jobs().HoldOf(r.ID(), name, 7*24*time.Hour, view.Position().Index, jobs.Clock(view.Clock()))
	check(t, recovery.NoteHold(t.Context(), r.store, view, hold))
	return hold.Id
}

func TestARestoreBeforeTheFinishKeepsTheNotedHolds(t *testing.T) {
	r := newRuinAt(t, level.Two)
	backup, id := r.backUp(t), r.noteHold(t, "before-finish")
	h := r.restore(t, backup)
	if h.finish(t); !isHeld(h.State, id) || h.State.View().Jobs().Hold(id).Lost {
		t.Errorf("the hold is %v", h.State.View().Jobs().Hold(id))
	}
}

func TestARestoreAfterTheWayBackKeepsEveryHold(t *testing.T) {
	for _, from := range []string{"before", "after"} {
		for _, checkpointed := range []bool{false, true} {
			r := newRuinAt(t, level.Two)
			wayBack, backups := r.backUp(t), map[string]*state.State{"before": r.backUp(t)}
			ids := map[string][]byte{"before": r.noteHold(t, "before")}
			r.finish(t)
			backups["after"] = r.backUp(t)
			ids["after"], _ = r.hold(t, "after")
			r.checkpoint(t)
			h := r.restore(t, wayBack)
			if checkpointed {
				h.checkpoint(t)
			}
			h = h.restore(t, backups[from])
			if named := len(h.report.Unheld); named != map[string]int{"before": 2}[from] {
				t.Errorf("from %s, the report names %d holds", from, named)
			}
			if from == "before" {
				h.finish(t)
			}
			h.Pass(time.Second)
			for name, id := range ids {
				if hold := h.State.View().Jobs().Hold(id); !isHeld(h.State, id) || name == from && hold.Lost {
					t.Errorf("from %s, with a checkpoint: %v, the hold of %s is %v", from, checkpointed, name, hold)
				}
			}
		}
	}
}
