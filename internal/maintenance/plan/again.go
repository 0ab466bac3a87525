package plan

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// StillDue reports whether the work of a table's job that has failed is still to be done. A setback outlives
// the policy or the delete that caused it.
func StillDue(view *state.View, failed *logpb.Job) bool {
	switch t := view.Jobs().Table(failed.Table); failed.Kind {
	case jobs.Retention:
		return expires(t) && t.Retention.Index == failed.Cause
	case jobs.Rollup:
		r := view.Jobs().RollupOf(failed)
		return r.Active() && r.InputIndex(spans.Of(failed)) != 0
	default:
		return t.NeedsRewrite(failed, view)
	}
}

// Again returns a job for the work of a rollup or a rewrite that has failed, for a trial. It returns nil
// if the work needs no executor, and an error if this one cannot read its files.
func Again(view *state.View, failed *logpb.Job, executor model.Streamer, memory Pool) (*Job, error) {
	job := &Job{Record: proto.CloneOf(failed)}
	if failed.Kind == jobs.Rollup {
		r := view.Jobs().RollupOf(failed)
		if r == nil {
			return nil, nil
		}
		var bytes uint64
		for file := range view.Files(model.Selection{Table: failed.Table, Span: spans.Of(failed)}) {
			bytes += bytesWithin(&file, spans.Of(failed))
		}
		job.setBudget(r.Into, memory.jobMemory(), memory.outputsInPasses(bytes))
		return job, nil
	}
	// A pass goes in this order and lands what it can, so the first files are those that it has failed at.
	var unreadable error
	for file := range view.Jobs().Table(failed.Table).LeftOf(failed, view) {
		switch {
		case view.Jobs().Table(failed.Table).HidesAll(&file):
		case !executor.Owns(file):
			unreadable = fmt.Errorf("this node cannot read file %s", file.Key)
		case !job.hasRoomFor(file, memory):
			return job, nil
		default:
			job.addRewrite(file, partsOf(view, &file, memory), memory)
		}
	}
	if len(job.Rewrite) == 0 {
		return nil, unreadable
	}
	return job, nil
}

// CopiesThatFit returns how many copies of a failed job may run at once, in the memory of two large ones.
func (p Pool) CopiesThatFit(view *state.View, failed *logpb.Job) int {
	if failed.GetKind() != jobs.Rollup && failed.GetKind() != jobs.Delete { // Nothing tells the size of the others.
		return 2
	}
	var bytes uint64
	for file := range view.Files(model.Selection{Table: failed.Table, Span: spans.Of(failed)}) {
		if bytes += file.Bytes; p.MemoryFor(bytes) == p.jobMemory() {
			break
		}
	}
	return int(2 * p.jobMemory() / p.MemoryFor(bytes))
}
