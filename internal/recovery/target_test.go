package recovery_test

import (
	"slices"
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Take-back keeps such a delete from being undone by leaving out the raw rows.
func TestADeleteOnARollupBeforeTakeBackTakesNoRawRowUnnamed(t *testing.T) {
	for name, c := range map[string]struct {
		at               level.Level
		expires, refused bool
	}{"kept": {level.Four, false, true}, "past the retention": {level.Four, true, true}, "at level 3": {level.Three, false, false}} {
		r := newRuinAt(t, c.at)
		r.setRollup(t, "hours")
		backup := r.backUp(t)
		r.save(t, model.Span{Min: 1, Max: 1})
		r.checkpoint(t)
		h := r.restore(t, backup)
		if c.expires {
			h.retain(t, "wind", hour)
		}
		err := h.tryErase("hours", firstHour)
		taken := h.takeBack(t)
		if back, named := len(h.shown()) > 0, len(taken.Doubts)+len(taken.Left) > 0; (err != nil) != c.refused || back != c.refused || named == back {
			t.Errorf("%s: the delete got %v, and the table shows %v after %+v", name, err, h.shown(), taken)
		}
	}
}

func TestTakeBackUndoesNoDeleteThatCutsARollupsWindow(t *testing.T) {
	r, point := newRuin(t), model.Span{Min: 1, Max: 1}
	r.setRollup(t, "hours")
	backup := r.backUp(t)
	r.save(t, point)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.retain(t, "wind", hour)
	err := h.tryErase("hours", point)
	if taken := h.takeBack(t); (err == nil) == (len(h.shown()) > 0) {
		t.Errorf("the delete got %v, and the table shows %v after %+v", err, h.shown(), taken)
	}
}

// The delete is accepted wherever the state does not know that take-back is due.
func TestADeleteThatCutsARollupsWindowOutlivesAnUnawaitedTakeBack(t *testing.T) {
	for _, at := range []level.Level{level.Three, level.Four} {
		r := newRuinAt(t, at)
		r.setRollup(t, "hours")
		backup := r.backUp(t)
		r.save(t, model.Span{Min: 1, Max: 2})
		r.checkpoint(t)
		h := r.restore(t, backup)
		if at == level.Four {
			h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MaxTime: firstHour.Max}}})
		}
		check(t, h.tryErase("hours", model.Span{Min: 1, Max: 1}))
		if taken := h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) || len(taken.Doubts) != 1 {
			t.Errorf("at level %d the rollup will count %v after %+v", at, h.shown(), taken)
		}
	}
}

// The lost history accepted the delete since the window and its raw rows had expired.
func TestALostDeleteThatCutsARollupsWindowOutlivesTakeBack(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	backup := r.backUp(t)
	raw := r.save(t, model.Span{Min: 1, Max: 2})
	sums := r.land(t, "hours", firstHour)
	r.expire(t, raw)
	r.expire(t, sums)
	r.erase(t, "hours", model.Span{Min: 1, Max: 1})
	r.checkpoint(t)
	h := r.restore(t, backup)
	if taken := h.takeBack(t); !slices.Equal(h.shown(), []int64{2}) {
		t.Errorf("the rollup will count %v after %+v", h.shown(), taken)
	}
}

func TestADeleteThatCutsATopRollupsWindowOutlivesTheMiddleOnesTakeBack(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "upper", Window: 2 * hour}}})
	backup := r.backUp(t)
	r.outlive(t)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Vouch{Vouch: &logpb.Span{MaxTime: 2*hour - 1}}})
	check(t, h.tryErase("upper", firstHour))
	if taken := h.takeBack(t); h.counted("hours") != 0 {
		t.Errorf("the upper rollup will count the deleted hour after %+v", taken)
	}
}

func TestADeleteOnATopRollupBeforeTakeBackSparesTheMiddleOne(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	r.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "upper", Window: 2 * hour}}})
	backup := r.backUp(t)
	r.outlive(t)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.retain(t, "wind", hour)
	if h.tryErase("upper", model.Span{Max: 2*hour - 1}) == nil {
		t.Error("the delete was accepted")
	}
	h.tookBack(t, "hours")
}

func TestAMergeOfRowsThatARestoreLeftBelowADeleteHeedsIt(t *testing.T) {
	r := newRuin(t)
	r.setRollup(t, "hours")
	empty := r.backUp(t)
	raw := r.save(t, model.Span{Min: 1, Max: 2})
	r.land(t, "hours", firstHour)
	made := r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)

	h := r.restore(t, made)
	merge := h.upload(t, "wind", model.Span{Min: 1, Max: 2})
	claim := &logpb.Job{Id: h.ID().Bytes(), Kind: jobs.Compaction, Table: "wind", MaxTime: 2, Outputs: []string{merge.Key}}
	check(t, h.Apply(must(state.EncodeJobs(h.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}}))).Err())
	h.command(t, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: claim.Id, Result: &logpb.JobResult{
		ReadIndex: h.State.Position().Index, Rewritten: []*logpb.JobResult_Input{jobs.InputOf(raw)},
		Outputs: []*logpb.JobResult_Output{{Key: merge.Key, MinTime: 1, MaxTime: 2, Rows: 2, Bytes: 4}},
	}}}})
	merge.Index = 1
	h.uploaded[merge.Key] = merge
	h.checkpoint(t)

	h = h.restore(t, empty)
	if taken := h.takeBack(t); len(h.shown()) > 0 {
		t.Errorf("the rollup will count %v after %+v", h.shown(), taken)
	}
}

func TestARollupIsNotWholeWithoutTheRowsThatADeleteOnAnotherKeepsOut(t *testing.T) {
	r := newRuin(t)
	backup := r.backUp(t)
	raw := r.save(t, model.Span{Min: 1, Max: 2})
	r.rollUp(t, "other", firstHour)
	r.expire(t, raw)
	r.setRollup(t, "hours")
	r.erase(t, "other", firstHour)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.setRollup(t, "hours")
	if taken := h.takeBack(t); len(h.shown()) == 0 && !slices.ContainsFunc(h.orders, func(o *logpb.Order) bool {
		return o.Table == "wind" && o.GetLeftBehind().GetMinTime() == 1
	}) {
		t.Errorf("the log is not told of the rows that are left out by %+v", taken)
	}
}

// tryErase orders a delete that may be refused.
func (h *host) tryErase(table string, span model.Span) error {
	rows := &logpb.RowDelete{Id: h.ID().Bytes(), MinTime: span.Min, MaxTime: span.Max}
	order := &logpb.Order{Table: table, Action: &logpb.Order_Delete{Delete: rows}}
	return h.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}}))).Err()
}
