package restore_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestARestoredRetentionTakesNoRowThatTheLostHistoryKept(t *testing.T) {
	keep := func(keep int64) *logpb.Order {
		return &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: keep}}}
	}
	pause := func(kind jobs.Kind) *logpb.Order {
		return &logpb.Order{Table: "wind", Action: &logpb.Order_Pause{Pause: kind}}
	}
	cleared := &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Retention}}
	resumed := &logpb.Order{Table: "wind", Action: &logpb.Order_Resume{Resume: jobs.Retention}}
	rollup := &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "later", Window: hour}}}
	for name, c := range map[string]struct {
		later  []*logpb.Order
		keep   int64
		paused bool
	}{
		"as it was":       {keep: 2 * hour},
		"longer":          {later: []*logpb.Order{keep(3 * hour)}, keep: 3 * hour},
		"shorter":         {later: []*logpb.Order{keep(hour)}, keep: 2 * hour},
		"longer at first": {later: []*logpb.Order{keep(3 * hour), keep(hour)}, keep: 3 * hour},
		"cleared":         {later: []*logpb.Order{cleared}},
		"set anew":        {later: []*logpb.Order{cleared, keep(3 * hour)}},
		"paused":          {later: []*logpb.Order{pause(jobs.Retention)}, keep: 2 * hour, paused: true},
		"resumed":         {later: []*logpb.Order{pause(jobs.Retention), resumed}, keep: 2 * hour, paused: true},
		"a later rollup":  {later: []*logpb.Order{rollup}, keep: 2 * hour, paused: true},
		"a paused rollup": {later: []*logpb.Order{pause(jobs.Rollup)}, keep: 2 * hour, paused: true},
	} {
		for _, at := range []level.Level{level.Four, level.Newest} {
			for _, checkpointed := range []bool{false, true} {
				r := newRuinAt(t, at)
				r.setRollup(t, "hours")
				r.retain(t, "wind", 2*hour)
				r.checkpoint(t)
				r.Pass(time.Second)
				first, second := r.backUp(t), r.backUp(t)
				for _, order := range c.later {
					r.leaveReceipt(t, r.order(t, order))
				}
				if checkpointed {
					r.checkpoint(t)
				}
				r.Pass(time.Second)
				for i, backup := range []*state.State{first, second} {
					h := r.restore(t, from(backup))
					if got := h.State.View().Jobs().Table("wind").Retention; got.GetKeep() != c.keep || got.GetPaused() != c.paused {
						t.Errorf("%s, at level %d, with a checkpoint: %v: restore %d gives %v", name, at, checkpointed, i+1, got)
					}
				}
			}
		}
	}
}

func TestAnUndoneDropHasItsRetention(t *testing.T) {
	r := newRuin(t)
	r.retain(t, "wind", hour)
	backup := r.backUp(t)
	r.retain(t, "wind", 2*hour)
	drop := r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
	r.checkpoint(t)
	request := from(backup)
	request.Undo = []uint64{drop}
	if got := r.restore(t, request).State.View().Jobs().Table("wind").Retention; got.GetKeep() != 2*hour {
		t.Errorf("the retention is %v", got)
	}
}

func TestARetentionWaitsForARollupThatLaterKeptMore(t *testing.T) {
	for name, later := range map[string]func(ruin){
		"it was dropped, and set again": func(r ruin) {
			r.drop(t, "hours")
			r.setRollup(t, "hours")
		},
		"it was given a detail": func(r ruin) {
			policy := &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: hour, Details: &logpb.Details{Percentiles: []string{"kw"}}}
			r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: policy}})
		},
		"another was made, and then cleared": func(r ruin) {
			r.rollUp(t, "other", firstHour)
			r.order(t, &logpb.Order{Table: "wind", Into: "other", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
		},
	} {
		r, _ := withAnHour(t)
		r.retain(t, "wind", 2*hour)
		backup := r.backUp(t)
		later(r)
		if got := r.restore(t, from(backup)).State.View().Jobs().Table("wind").Retention; !got.GetPaused() {
			t.Errorf("if %s, the retention is %v", name, got)
		}
	}
}

func TestARetentionStaysAsLongAsItWasAroundAnUndo(t *testing.T) {
	for name, history := range map[string]func(ruin) *state.State{
		"a longer one is undone": func(r ruin) *state.State {
			r.retain(t, "wind", hour)
			backup := r.backUp(t)
			r.undo(t, r.byMistake().retain(t, "wind", 3*hour))
			return backup
		},
		"a shorter one is undone, and then set again": func(r ruin) *state.State {
			r.retain(t, "wind", 3*hour)
			mistake := r.byMistake().retain(t, "wind", hour)
			backup := r.backUp(t)
			r.undo(t, mistake).retain(t, "wind", hour)
			return backup
		},
	} {
		r := newRuin(t)
		r.checkpoint(t)
		if got := r.restore(t, from(history(r))).State.View().Jobs().Table("wind").Retention; got.GetKeep() != 3*hour {
			t.Errorf("if %s, the retention is %v", name, got)
		}
	}
}

func TestEasingARetentionMakesNoEarlierChangeFinal(t *testing.T) {
	r := newRuin(t)
	r.save(t, model.Span{Min: 1, Max: 2})
	r.checkpoint(t)
	mistake := r.veil(t, "wind")
	backup := r.backUp(t)
	r.byMistake().retain(t, "wind", 2*hour)
	r = r.restore(t, from(backup))
	r.undo(t, mistake, r.State.View().Jobs().Table("wind").Retention.GetIndex()).shows(t, 1, 2)
}

func TestGoingBackGivesNoLaterTableToAPatternThatKeepsLess(t *testing.T) {
	r := newRuin(t)
	setPattern := func(name string, keep int64) {
		r.order(t, &logpb.Order{Table: name, Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Retention, Keep: keep, Pattern: true}}})
	}
	setPattern("*", hour)
	r.checkpoint(t)
	backup := r.backUp(t)
	r.retain(t, "ledger", 9*hour)
	r.retain(t, "scratch", hour/2)
	setPattern("audit*", 5*hour)
	view := r.restore(t, from(backup)).State.View()
	for table, keep := range map[string]int64{"ledger": 9 * hour, "audit_log": 5 * hour, "scratch": hour, "other": hour} {
		if got := view.Clock().Now - view.Jobs().Policy(table, view, jobs.Clock(view.Clock())).Cutoff; got != keep {
			t.Errorf("%s keeps %v", table, time.Duration(got))
		}
	}
}
