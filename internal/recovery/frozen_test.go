package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// In each case the hour's raw object has gone by the restore, which therefore freezes its window.
func TestBelowLevel3ARepeatedDeleteReachesOnlyTheWindowsThatItDid(t *testing.T) {
	clearRollup := &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}}
	for name, c := range map[string]struct {
		lose         func(r ruin, raw model.File)
		stays, named bool
	}{
		"a delete": {lose: func(r ruin, _ model.File) { r.erase(t, "wind", firstHour) }},
		"a retention that has yet to take it, and a delete": {lose: func(r ruin, _ model.File) {
			r.retain(t, "wind", hour)
			r.erase(t, "wind", firstHour)
		}},
		"a delete that cuts it": {stays: true, named: true, lose: func(r ruin, _ model.File) { r.erase(t, "wind", model.Span{Max: 1}) }},
		"a clear and then a delete": {stays: true, lose: func(r ruin, _ model.File) {
			r.order(t, clearRollup)
			r.erase(t, "wind", firstHour)
		}},
		"an expiry and then a delete": {stays: true, named: true, lose: func(r ruin, raw model.File) {
			r.expire(t, raw)
			r.erase(t, "wind", firstHour)
		}},
	} {
		r := newRuinAt(t, level.Two)
		raw := r.save(t, firstHour)
		r.rollUp(t, "hours", firstHour)
		backup := r.backUp(t)
		c.lose(r, raw)
		check(t, r.store.Delete(t.Context(), []string{raw.Key}))
		r.checkpoint(t)
		h := r.restore(t, backup)
		if shortfall := h.report.Deletes[0].NotApplied; (h.counted("hours") > 0) != c.stays || (shortfall != "") != c.named {
			t.Errorf("after %s the rollup has %d rows, and the report says %q", name, h.counted("hours"), shortfall)
		}
	}
}

func TestBelowLevel3ARepeatedDeleteSparesAWindowThatAnEarlierRestoreFroze(t *testing.T) {
	r := newRuinAt(t, level.Two)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	first, second := r.backUp(t), r.backUp(t)
	check(t, r.store.Delete(t.Context(), []string{raw.Key}))
	h := r.restore(t, first)
	h.erase(t, "wind", firstHour)
	h.checkpoint(t)
	if h = h.restore(t, second); h.counted("hours") == 0 {
		t.Error("the only record of the hour is deleted")
	}
}

func TestBelowLevel3ADeleteJustBeforeTheBackupReachesAWindowThatTheRestoreFroze(t *testing.T) {
	for _, madeAgain := range []bool{false, true} {
		r := newRuinAt(t, level.Two)
		raw := r.save(t, firstHour)
		r.rollUp(t, "hours", firstHour)
		if r.erase(t, "wind", firstHour); madeAgain {
			r.save(t, firstHour)
			r.land(t, "hours", firstHour)
		}
		backup := r.backUp(t)
		check(t, r.store.Delete(t.Context(), []string{raw.Key}))
		r.Pass(5 * time.Minute)
		r.save(t, model.Span{Min: 1, Max: 2})
		h := r.restore(t, backup)
		if (h.counted("hours") > 0) != madeAgain {
			t.Errorf("made again: %v; the rollup has %d rows", madeAgain, h.counted("hours"))
		}
		check(t, h.Apply(state.EncodeRaise(level.Newest)).Err())
		if taken := h.takeBack(t); !slices.Contains(h.shown(), 1) {
			t.Errorf("made again: %v; the later write is lost after %+v", madeAgain, taken)
		}
	}
}

func TestTheWayBackTakesADeleteThatOnlyAReceiptHasToAFrozenWindow(t *testing.T) {
	r := newRuinAt(t, level.Two)
	raw := r.save(t, firstHour)
	r.rollUp(t, "hours", firstHour)
	r.expire(t, raw)
	backup := r.backUp(t)
	check(t, r.Apply(state.EncodeRaise(level.Newest)).Err())
	r.checkpoint(t)
	r.leaveReceipt(t, r.erase(t, "wind", firstHour))
	if h := r.restore(t, backup); h.counted("hours") > 0 {
		t.Errorf("the rollup counts the rows of %+v", h.report.Deletes)
	}
}
