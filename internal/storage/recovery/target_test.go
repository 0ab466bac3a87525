package recovery_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Take-back keeps such a delete from being undone by leaving out the raw rows. Where those would expire, that loses nothing.
func TestADeleteOnARollupBeforeTakeBackTakesNoRawRowUnnamed(t *testing.T) {
	for name, c := range map[string]struct {
		at               level.Level
		expires, refused bool
	}{"kept": {level.Four, false, true}, "past the retention": {level.Four, true, false}, "at level 3": {level.Three, false, false}} {
		r := newRuinAt(t, c.at)
		r.setRollup(t, "hours")
		backup := r.backUp(t)
		r.save(t, model.Span{Min: 1, Max: 1})
		r.checkpoint(t)
		h := r.restore(t, backup)
		if c.expires {
			h.retain(t, "wind", hour)
		}
		rows := &logpb.RowDelete{Id: h.ID().Bytes(), MaxTime: firstHour.Max}
		order := &logpb.Order{Table: "hours", Action: &logpb.Order_Delete{Delete: rows}}
		err := h.Apply(must(state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}}))).Err()
		taken := h.takeBack(t)
		if back, named := len(h.shown()) > 0, len(taken.Doubts)+len(taken.Left) > 0; (err != nil) != c.refused || back != c.refused || named == back {
			t.Errorf("%s: the delete got %v, and the table shows %v after %+v", name, err, h.shown(), taken)
		}
	}
}
