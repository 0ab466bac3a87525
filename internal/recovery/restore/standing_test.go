package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Only a delete from below level 7 stands.

// deletedBeside repeats a delete from one rollup, on a backup in which another has yet to count the same rows.
func deletedBeside(t *testing.T) ruin { return deletedBesideAt(t, level.Six) }

func deletedBesideAt(t *testing.T, at level.Level) ruin {
	r := newRuinAt(t, at)
	raw := r.save(t, firstHour)
	r.setRollup(t, "beside")
	backup := r.backUp(t)
	r.rollUp(t, "beside", firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	return r.restore(t, from(backup))
}

func TestARepeatedDeleteSparesAnotherRollup(t *testing.T) {
	for _, at := range []level.Level{level.Three, level.Four, level.Five} {
		sparesAnotherRollup(t, deletedBesideAt(t, at))
	}
}

func sparesAnotherRollup(t *testing.T, h ruin) {
	if until, _ := h.State.View().Jobs().WholeUntil("beside", firstHour, h.Now.UnixNano()); until > firstHour.Max {
		t.Error("the other rollup is called whole")
	}
	if len(h.shown()) == 0 {
		t.Fatal("the other rollup has no rows left to be made from")
	}
	h.State = h.backUp(t)
	h.land(t, "beside", firstHour)
	h.rollUp(t, "hours", firstHour)
	if h.counted("beside") != 1 || h.counted("hours") != 0 {
		t.Errorf("the other rollup counts the hour %d times, and the delete's %d", h.counted("beside"), h.counted("hours"))
	}
}

func TestAStandingDeleteTakesNoLaterPoint(t *testing.T) {
	for name, end := range map[string]func(ruin){
		"a reopen": func(h ruin) { h.reopen(t) },
		"a drop": func(h ruin) {
			h.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: h.ID().Bytes()}})
		},
	} {
		h := deletedBeside(t)
		if h.order(t, &logpb.Order{Action: &logpb.Order_HoldSweep{}}); h.trySave(t, firstHour) == nil {
			t.Fatal("a point was saved that the delete would take")
		}
		end(h)
		h.save(t, firstHour)
		if h.rollUp(t, "hours", firstHour); h.counted("hours") != 1 {
			t.Errorf("after %s the hour is counted %d times", name, h.counted("hours"))
		}
	}
}

// Listings, swaps and folds tell pending deletes apart by their ids.
func TestAStandingDeleteHidesEachWindowUnderAnIDOfItsOwn(t *testing.T) {
	r, both := newRuinAt(t, level.Six), model.Span{Min: 0, Max: 2*hour - 1}
	raw := r.save(t, both)
	r.setRollup(t, "beside")
	backup := r.backUp(t)
	r.rollUp(t, "beside", both)
	r.rollUp(t, "hours", both)
	r.expire(t, raw)
	r.erase(t, "hours", both)
	r.checkpoint(t)
	h, ids := r.restore(t, from(backup)), map[model.ID]bool{}
	for _, window := range []model.Span{firstHour, {Min: hour, Max: both.Max}} {
		sums := h.rollUp(t, "hours", window)
		pending := h.State.View().Jobs().Table("hours").Deletes
		if len(pending) != 1 {
			t.Fatalf("%d deletes are pending", len(pending))
		}
		d := pending[0]
		ids[d.ID] = true
		job := &logpb.Job{Kind: jobs.Delete, Table: "hours", MinTime: window.Min, MaxTime: window.Max}
		h.run(t, job, &logpb.JobResult{Dropped: []*logpb.JobResult_Input{jobs.InputOf(sums)}, Passes: []*logpb.JobResult_Pass{{Delete: d.Index}}})
	}
	if len(ids) != 2 {
		t.Errorf("the two windows were hidden under %v", ids)
	}
}

func TestARepeatedDeleteFromARollupTakesNoRawRows(t *testing.T) {
	for _, deletes := range []int{1, 300} {
		r := newRuinAt(t, level.Six)
		raw := r.save(t, firstHour)
		backup := r.backUp(t)
		r.rollUp(t, "hours", firstHour)
		r.expire(t, raw)
		for range deletes {
			r.erase(t, "hours", firstHour)
		}
		r.checkpoint(t)
		h := r.restore(t, from(backup))
		h.shows(t, firstHour.Min, firstHour.Max)
		h.rollUp(t, "hours", firstHour)
		if h.counted("hours") != 0 {
			t.Error("the deleted window is back")
		}
	}
}
