package recovery_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func (r ruin) sourceOf(tables ...string) recovery.CopySource {
	return recovery.CopySource{Index: r.State.Position().Index, Tables: tables, Earlier: recovery.DeletesFrom(r.State.View(), tables)}
}

func TestACopyAfterGoingBackRepeatsOnlyTheDeletesSinceItsBackup(t *testing.T) {
	r := newRuin(t)
	r.save(t, firstHour)
	r.checkpoint(t)
	back := r.State.Position().Index
	r.erase(t, "wind", at(1))
	source := r.sourceOf("wind")
	r.erase(t, "wind", at(2))
	r = r.restore(t, recovery.Request{To: back})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 || got[0].Span != at(2) {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyRepeatsADeleteThatStands(t *testing.T) {
	r := newRuin(t)
	r.save(t, at(1))
	source := r.sourceOf("sums", "wind")
	order := &logpb.Order{Table: "sums", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max}}}
	r.State.Repeat(func() { r.State.Stand(order, time.Hour, []string{"wind"}) })
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
		t.Errorf("it repeats %v", got)
	}
	r.order(t, &logpb.Order{Table: "wind", Action: &logpb.Order_Drop{Drop: r.ID().Bytes()}})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 1 {
		t.Errorf("after a drop it repeats %v", got)
	}
}

func TestADeleteOfAShardTakesNoOtherFromTheCopyOfARollup(t *testing.T) {
	r := newRuin(t)
	source := r.sourceOf("sums", "gear")
	index := r.order(t, &logpb.Order{Table: "gear", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: r.ID().Bytes(), MaxTime: firstHour.Max, Shard: new("north")}}})
	if _, err := source.LaterDeletes(r.State.View()); model.ReasonOf(err) != model.Precondition {
		t.Errorf("while it may take rows, got %v", err)
	}
	r.run(t, &logpb.Job{Kind: jobs.Delete, Table: "gear", Cause: index}, &logpb.JobResult{Passes: []*logpb.JobResult_Pass{{Delete: index}}})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("it repeats %v", got)
	}
}

func TestACopyRepeatsNoEarlierDeleteThatARestoreTookBelowItsRollup(t *testing.T) {
	r := newRuin(t)
	r.checkpoint(t)
	back := r.State.Position().Index
	r.setRollup(t, "hours")
	r.erase(t, "hours", firstHour)
	source := r.sourceOf("wind")
	r = r.restore(t, recovery.Request{To: back})
	if got := must(source.LaterDeletes(r.State.View())); len(got) != 0 {
		t.Errorf("it repeats %v", got)
	}
}
