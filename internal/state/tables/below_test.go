package tables_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// acrossTheCutoff returns a live raw file, and its first window, which has been rolled up and has expired.
func (p *planner) acrossTheCutoff() (model.File, model.Span) {
	p.must(p.rollUp("raw", "sums", time.Minute))
	window := p.minuteAgo(3 * time.Hour)
	file := p.add("raw", spans.Hull(window, p.minuteAgo(time.Hour)))
	job, output := p.job(jobs.Rollup, "raw", file.Span), p.File("sums", model.RollupShard, window)
	job.Outputs = []string{output.Key}
	p.open(job)
	sums := &logpb.JobResult_Output{Key: output.Key, Shard: model.RollupShard, MinTime: window.Min, MaxTime: window.Min, Rows: 1}
	p.must(p.end(job, &logpb.JobResult{InputIndex: file.Index, ReadIndex: p.index(), Outputs: []*logpb.JobResult_Output{sums}}))
	p.must(p.retain("raw", 2*time.Hour))
	p.must(p.end(p.open(p.job(jobs.Retention, "raw", spans.Hull(window, p.minuteAgo(150*time.Minute)))), &logpb.JobResult{}))
	return file, window
}

func TestADeleteFromARollupTakesItsExpiredPointsOutOfALiveFile(t *testing.T) {
	p := plannerAt(t, level.Six)
	file, window := p.acrossTheCutoff()
	order := &logpb.Order{Table: "sums", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: p.ID().Bytes(), MinTime: window.Min, MaxTime: window.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "a"}},
	}}}
	view := p.State.View()
	reaches, err := p.jobs().Check(order, view, jobs.Clock(view.Clock()))
	p.must(err)
	p.equal("the tables whose answers change", len(reaches), 1)

	p.must(p.order(order))
	p.jobs().Table("raw").Annotate(&file)
	if d := file.PendingDeletes; len(d) != 1 || d[0].Span != window || d[0].Tags["turbine"] != "a" {
		t.Fatalf("the raw file is subject to %v", d)
	}
	p.equal("the tables that it waits for", len(p.jobs().OpenErasures()[0].Parts), 2)
	held := []model.File{p.File("raw", "0", window)}
	p.refused(p.jobs().Backdate(held, view.Position().Index), model.Conflict, "leave those out")
}

func TestADeleteFromARollupTakesItsExpiredPointsOutOfALiveFileAtLevel5(t *testing.T) {
	p := plannerAt(t, level.Five)
	_, window := p.acrossTheCutoff()
	p.must(p.delete("sums", window))
	var wrong error
	if len(p.jobs().Table("raw").Deletes) == 0 {
		wrong = errors.New("they stay in the raw file")
	}
	known.Bug(t, wrong)
}
