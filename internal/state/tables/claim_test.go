package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestALandingStaysInsideItsClaim(t *testing.T) {
	p := newPlanner(t)
	span := p.minuteAgo(time.Hour)
	inside, later, elsewhere := p.add("raw", span), p.add("raw", p.minuteAgo(0)), p.add("other", span)
	claim := p.job(jobs.Compaction, "raw", span)
	claim.Shard, claim.Outputs = inside.Shard, []string{p.ID().String()}
	p.must(p.send(p.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_Claim{Claim: claim}}))

	land := func(input model.File, edit func(*logpb.JobResult_Output)) error {
		output := &logpb.JobResult_Output{Key: claim.Outputs[0], Shard: claim.Shard, MinTime: span.Min, MaxTime: span.Max}
		edit(output)
		result := dropping(later) // which only the leader's jobs can do
		result.ReadIndex = p.index()
		result.Rewritten, result.Outputs = []*logpb.JobResult_Input{jobs.InputOf(input)}, []*logpb.JobResult_Output{output}
		return p.send(p.ID(), &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: &logpb.JobEnd{Id: claim.Id, Result: result}}})
	}
	asClaimed := func(*logpb.JobResult_Output) {}
	p.refused(land(elsewhere, asClaimed), model.Conflict, "no longer live")
	p.refused(land(later, func(o *logpb.JobResult_Output) { o.MinTime, o.MaxTime = later.Span.Min, later.Span.Max }), model.Invalid, "replaces a file outside")
	p.refused(land(inside, func(o *logpb.JobResult_Output) { o.MaxTime++ }), model.Invalid, "rows outside")
	p.refused(land(inside, func(o *logpb.JobResult_Output) { o.Key = later.Key }), model.Invalid, "did not reserve")
	p.refused(land(inside, func(o *logpb.JobResult_Output) { o.Shard = model.RollupShard }), model.Invalid, "adds a file outside")
	p.must(land(inside, asClaimed))
	if live := p.State.View().Catalog().Len(); live != 3 {
		t.Errorf("%d files are live, want 3", live)
	}
}
