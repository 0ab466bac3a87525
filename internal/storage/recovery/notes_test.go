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
	check(t, h.Apply(state.EncodeRaise(level.Newest)).Err())
	check(t, recovery.TakeNotedHolds(t.Context(), h.store, h.State.View, func(hold *logpb.Hold) error {
		h.order(t, &logpb.Order{Action: &logpb.Order_Hold{Hold: hold}})
		return nil
	}))
	if hold := h.State.View().Jobs().Hold(id); !isHeld(h.State, id) || !hold.Lost || hold.Late {
		t.Errorf("the hold is %v", hold)
	}
}
