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

func TestAtLevel3ARepeatedDeleteOfEverySeriesSparesAnotherRollup(t *testing.T) {
	r := newRuinAt(t, level.Three)
	earlier := model.Span{Min: -hour, Max: -1}
	r.save(t, earlier)
	r.rollUp(t, "beside", earlier)
	r.rollUp(t, "hours", earlier)
	raw := r.save(t, firstHour)
	backup := r.backUp(t)
	r.land(t, "beside", firstHour)
	r.land(t, "hours", firstHour)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	h := r.restore(t, backup)
	if h.takeBack(t); !slices.Contains(h.shown(), firstHour.Max) {
		t.Fatal("the other rollup has no rows left to be made from")
	}
	h.State = h.backUp(t)
	h.land(t, "beside", firstHour)
	if hours := h.State.View().Jobs().Table("hours").Rollup; hours.InputIndex(firstHour) != 0 || !hours.IsFrozen(firstHour) || h.trySave(t, firstHour) == nil {
		t.Error("the deleted window can be made again")
	}
}

// emptiedAndCleared clears a rollup that a repeated delete has emptied, and whose raw rows are back.
func emptiedAndCleared(t *testing.T, at level.Level) *host {
	r := newRuinAt(t, at)
	raw, sums := r.save(t, firstHour), r.rollUp(t, "hours", firstHour)
	backup := r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	h := r.restore(t, backup)
	h.purge(t, h.State.View().Jobs().Table("hours").Deletes[0].Index, sums)
	h.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Clear{Clear: jobs.Rollup}})
	return h
}

// emptiedAndSetAgain reports whether that rollup is then made from the restored rows.
func emptiedAndSetAgain(t *testing.T, at level.Level) (remade bool) {
	h := emptiedAndCleared(t, at)
	h.setRollup(t, "hours")
	return h.State.View().Jobs().Table("hours").Rollup.InputIndex(firstHour) != 0
}

func TestARepeatedDeleteOutlastsAClearOfTheRollupThatItEmptied(t *testing.T) {
	if emptiedAndSetAgain(t, level.Four) {
		t.Error("the deleted window is made again")
	}
}

func TestARollupThatARepeatedDeleteEmptiedTakesNoOtherWindow(t *testing.T) {
	h := emptiedAndCleared(t, level.Four)
	set := &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: 2 * hour}}}
	if _, err := h.Propose(t.Context(), must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: set}}))); err == nil {
		t.Error("it would count the deleted rows")
	}
	h.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: h.ID().Bytes()}})
	h.order(t, set)
}
