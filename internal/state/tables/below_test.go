package tables_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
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
	for _, at := range []level.Level{level.Six, level.Newest} {
		takesExpiredPointsOutOfALiveFile(t, plannerAt(t, at))
	}
}

func takesExpiredPointsOutOfALiveFile(t *testing.T, p *planner) {
	file, window := p.acrossTheCutoff()
	order := &logpb.Order{Table: "sums", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{
		Id: p.ID().Bytes(), MinTime: window.Min, MaxTime: window.Max, Tags: []*logpb.RowDelete_Tag{{Name: "turbine", Value: "a"}},
	}}}
	view := p.State.View()
	reaches, err := p.jobs().Check(p.AsProposed(order), view, jobs.Clock(view.Clock()))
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

// expectPendingBelow fails unless a raw file is subject to one delete, over a span, and an erasure waits for that.
func (p *planner) expectPendingBelow(file model.File, span model.Span) {
	p.jobs().Table("raw").Annotate(&file)
	p.equal("the raw file's deletes", len(file.PendingDeletes), 1)
	p.equal("their span", file.PendingDeletes[0].Span, span)
	erasures := slices.Collect(p.jobs().Erasures())
	p.equal("the erasures", len(erasures), 1)
	p.equal("it waits for the raw table", erasures[0].Finished == 0 && garbage.PartOf(erasures[0], "raw") >= 0, true)
	p.must(p.State.View().CheckAllTables())
}

// passOver lands a job that has found no file left for a delete in a table.
func (p *planner) passOver(table string, index uint64) {
	job := &logpb.Job{Id: p.ID().Bytes(), Kind: jobs.Delete, Table: table, Cause: index}
	p.open(job)
	p.must(p.end(job, &logpb.JobResult{ReadIndex: p.index(), Passes: []*logpb.JobResult_Pass{{Delete: index}}}))
}

func TestTheRaiseHasAnOldDeleteTakeItsExpiredPointsOutOfALiveFile(t *testing.T) {
	for _, finished := range []bool{false, true} {
		p := plannerAt(t, level.Five)
		file, window := p.acrossTheCutoff()
		p.must(p.delete("sums", window))
		index := p.index()
		if finished {
			p.passOver("sums", index)
		}
		p.Upgrade()
		p.expectPendingBelow(file, window)
		p.passOver("sums", index)
		p.passOver("raw", index)
		p.equal("the open erasures", len(p.jobs().OpenErasures()), 0)
	}
}

func TestADeleteTakesTheExpiredPointsOfACutWindowInWhichItsRollupHasNoFile(t *testing.T) {
	for _, at := range []level.Level{level.Six, level.Newest} {
		p := plannerAt(t, at)
		file, window := p.acrossTheCutoff()
		part := model.Span{Min: window.Max + 2, Max: window.Max + 9}
		p.must(p.delete("sums", part))
		p.Upgrade()
		p.expectPendingBelow(file, part)
	}
}

func TestTheRaiseTakesNoRawRowsThatARestoreLeftBelowADelete(t *testing.T) {
	p := plannerAt(t, level.Six)
	p.must(p.rollUp("raw", "sums", time.Minute))
	window := p.minuteAgo(time.Hour)
	p.add("raw", window)
	order := &logpb.Order{Table: "sums", Action: &logpb.Order_Delete{Delete: &logpb.RowDelete{Id: p.ID().Bytes(), MinTime: window.Min, MaxTime: window.Max}}}
	p.State.Repeat(func() { p.equal("it stands", p.State.Stand(order, time.Minute, []string{"raw"}), true) })
	p.Upgrade()
	p.equal("the raw table's deletes", len(p.jobs().Table("raw").Deletes), 0)
}
