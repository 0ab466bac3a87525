package restore_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// emptiedAndCleared clears a rollup that a repeated delete has emptied, and whose raw rows are back.
func emptiedAndCleared(t *testing.T, at level.Level) ruin {
	r := newRuinAt(t, at)
	raw, sums := r.save(t, firstHour), r.rollUp(t, "hours", firstHour)
	backup := r.backUp(t)
	r.expire(t, raw)
	r.erase(t, "hours", firstHour)
	r.checkpoint(t)
	h := r.restore(t, from(backup))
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
	for _, at := range []level.Level{level.Three, level.Four, level.Five} {
		if emptiedAndSetAgain(t, at) {
			t.Errorf("from level %d the deleted window is made again", at)
		}
	}
}

func TestARollupThatARepeatedDeleteEmptiedTakesNoOtherWindow(t *testing.T) {
	h := emptiedAndCleared(t, level.Four)
	set := &logpb.Order{Table: "wind", Action: &logpb.Order_Set{Set: &logpb.Policy{Kind: jobs.Rollup, Into: "hours", Window: 2 * hour}}}
	if h.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: set}}))).Err() == nil {
		t.Error("it would count the deleted rows")
	}
	h.order(t, &logpb.Order{Table: "hours", Action: &logpb.Order_Drop{Drop: h.ID().Bytes()}})
	h.order(t, set)
}
