package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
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
	for i := range garbage.MaxHolds + 1 {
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
			if named := len(h.report.Staying); len(h.report.Unheld) > 0 || named != map[string]int{"before": 2}[from] {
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

// collectable returns the keys that any release would delete now, if no hold kept them.
func (r ruin) collectable() (keys []string) {
	view := r.State.View()
	for tombstone, held := range view.Jobs().Queued(&logpb.Collection{Now: view.Clock().Now}) {
		if !tombstone.Due(jobs.Clock(view.Clock())) {
			break
		}
		if !held {
			keys = append(keys, tombstone.Key)
		}
	}
	return keys
}

// wayBack has a file in a backup from after the finish, and returns one from before it. That has some tombstones.
func wayBack(t *testing.T, at level.Level, tombstones int) (r ruin, backup *state.State, file model.File, hold []byte) {
	r = newRuinAt(t, at)
	file = r.save(t, firstHour)
	for range tombstones {
		r.Commit(nil, []model.File{r.save(t, firstHour)})
	}
	backup = r.backUp(t)
	r.finish(t)
	hold, _ = r.hold(t, "after-finish")
	r.checkpoint(t)
	return r, backup, file, hold
}

func (r ruin) passGrace() {
	for range 3 {
		r.Pass(r.State.View().Settings().Grace)
	}
}

func TestTheWayBackKeepsALaterBackupsHold(t *testing.T) {
	for _, at := range []level.Level{level.One, level.Two} {
		for _, restores := range []int{1, 2} {
			r, backup, file, id := wayBack(t, at, restores-1)
			h := r.restore(t, backup)
			if restores == 2 {
				h.checkpoint(t)
				h = h.restore(t, nil)
			}
			h.Log.Commit(nil, []model.File{file})
			if h.passGrace(); len(h.collectable()) > 0 {
				t.Fatalf("at level %d, after %d restores, %q may be deleted", at, restores, h.collectable())
			}

			later := h.save(t, firstHour)
			h.Log.Commit(nil, []model.File{later})
			h.finish(t)
			h.passGrace()
			if hold := h.State.View().Jobs().Hold(id); !isHeld(h.State, id) || hold.Late || !slices.Equal(h.collectable(), []string{later.Key}) {
				t.Errorf("after the finish the hold is %v, and %q may be deleted", hold, h.collectable())
			}
		}
	}
}

func TestDeletionGoesOnAfterTheWayBackOnceNoBackupIsToBeKept(t *testing.T) {
	for _, how := range []string{"ended", "released", "given up"} {
		r, backup, file, id := wayBack(t, level.Two, 0)
		if how == "released" {
			r.leaveReceipt(t, r.order(t, &logpb.Order{Action: &logpb.Order_ReleaseHold{ReleaseHold: id}}))
		}
		restore := must(recovery.Survey(t.Context(), r.store, backup, recovery.Watch{}))
		if how == "given up" {
			restore.EndHolds()
		}
		check(t, restore.Apply(t.Context(), 0))
		r.State, r.Term, r.Now = r.restored(t), restore.Start.Term+1, time.Now().Add(time.Second)
		r.Pass(0)
		r.Commit(nil, []model.File{file})
		if how == "ended" {
			r.Pass(7 * 24 * time.Hour)
		}
		if r.passGrace(); !slices.Contains(r.collectable(), file.Key) || (len(restore.Unheld) > 0) != (how == "given up") {
			t.Errorf("the hold is %s, %q may be deleted, and the report names %v", how, r.collectable(), restore.Unheld)
		}
	}
}

func TestAWeekOfHourlyBackupsOutlastsTheWayBack(t *testing.T) {
	for _, forward := range []string{"the finish", "a restore"} {
		r, backup, _, first := wayBack(t, level.Two, 0)
		later, ids := r.backUp(t), [][]byte{first}
		for range 167 {
			r.Pass(time.Millisecond)
			id, _ := r.hold(t, "hourly")
			ids = append(ids, id)
		}
		r.checkpoint(t)
		h := r.restore(t, backup)
		for range garbage.MaxHolds / 2 {
			h.noteHold(t, "never held")
		}
		h.passGrace()
		if forward == "the finish" {
			h.finish(t)
		} else {
			h.checkpoint(t)
			h = h.restore(t, later)
		}
		if lost := slices.DeleteFunc(ids, func(id []byte) bool { return isHeld(h.State, id) }); len(lost) > 0 {
			t.Errorf("after %s, %d backups are not held", forward, len(lost))
		}
	}
}
