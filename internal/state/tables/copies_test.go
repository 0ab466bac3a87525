package tables_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func (p *planner) reserveCopy(id []byte, key string) error {
	return p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Copy_{Copy: &logpb.JobsCommand_Copy{Job: id, Key: key}}})
}

// openWithOneKey opens the rollup of a window.
func (p *planner) openWithOneKey() *logpb.Job {
	window := p.minuteAgo(time.Hour)
	p.must(p.rollUp("raw", "sums", time.Minute))
	p.add("raw", window)
	job := p.job(jobs.Rollup, "raw", window)
	job.Outputs = []string{p.ID().String()}
	return p.open(job)
}

func TestACopyGetsOnlyAFreshKeyAndOnlyInItsJobsTerm(t *testing.T) {
	p := newPlanner(t)
	job, key := p.openWithOneKey(), p.ID().String()
	before := p.jobs()
	p.must(p.reserveCopy(job.Id, key))
	if !p.jobs().Reserved(key) || before.Reserved(key) {
		t.Error("the key must be reserved from that entry on, and in no earlier view")
	}
	p.refused(p.reserveCopy(job.Id, key), model.Conflict, "cannot be reserved")
	p.refused(p.reserveCopy(p.ID().Bytes(), p.ID().String()), model.Fenced, "not open")
	p.Term++
	p.refused(p.reserveCopy(job.Id, p.ID().String()), model.Fenced, "term 2")
}

func TestTheCopiesOfAJobAreBounded(t *testing.T) {
	p := newPlanner(t)
	job := p.openWithOneKey()
	for range 19 {
		p.must(p.reserveCopy(job.Id, p.ID().String()))
	}
	p.refused(p.reserveCopy(job.Id, p.ID().String()), model.Overloaded, "19 times")
}

func TestNoCopyIsReservedAtLevelSix(t *testing.T) {
	p := plannerAt(t, level.Six)
	job, key := p.openWithOneKey(), p.ID().String()
	if p.reserveCopy(job.Id, key) == nil || p.jobs().Reserved(key) {
		t.Error("the release of that level would reach another state")
	}
}

// A remainder's keys can be condemned, so it must never have that of a live file.
func TestARemainderHasOnlyItsJobsUnusedKeysAndCannotLand(t *testing.T) {
	p := newPlanner(t)
	job, key := p.openWithOneKey(), p.ID().String()
	p.must(p.reserveCopy(job.Id, key))
	result := func(key string) *logpb.JobResult {
		output := &logpb.JobResult_Output{Key: key, Shard: model.RollupShard, MinTime: job.MinTime, MaxTime: job.MinTime, Rows: 1, Bytes: 1}
		return &logpb.JobResult{ReadIndex: p.index(), InputIndex: p.jobs().RollupOf(job).InputIndex(p.minuteAgo(time.Hour)), Inputs: 1, Outputs: []*logpb.JobResult_Output{output}}
	}
	end := &logpb.JobEnd{Id: job.Id, Result: result(key), Unsettled: []string{job.Outputs[0], key, p.ID().String()}}
	p.must(p.send(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_End{End: end}}))

	remainder := p.jobs().Job(jobs.RemainderID(job))
	if len(p.jobs().Open()) != 1 || !slices.Equal(remainder.GetOutputs(), job.Outputs) {
		t.Fatalf("these are open: %v", p.jobs().Open())
	}
	p.refused(p.end(remainder, result(job.Outputs[0])), model.Conflict, "")
	p.refused(p.reserveCopy(remainder.Id, p.ID().String()), model.Invalid, "can land no file")
}
