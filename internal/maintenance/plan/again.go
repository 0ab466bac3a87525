package plan

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// StillDue reports whether the work of a table's job that has failed is still to be done. A setback outlives
// the policy or the delete that caused it.
func StillDue(view *state.View, failed *logpb.Job) bool {
	switch t := view.Jobs().Table(failed.Table); {
	case failed.Kind == jobs.Retention:
		return expires(t) && t.Retention.Index == failed.Cause
	case failed.Kind == jobs.Rollup:
		r := view.Jobs().RollupOf(failed)
		return r.Active() && r.InputIndex(jobs.SpanOf(failed)) != 0
	case len(failed.Inputs) == 0:
		return pending(t, failed.Cause) != nil
	}
	for range leftOf(view, failed) {
		return true
	}
	return false
}

// leftOf yields the files that a rewrite was for and that still have hidden rows. If it names none, they are
// all those of its delete.
func leftOf(view *state.View, job *logpb.Job) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range view.Files(model.Selection{Table: job.Table, Span: jobs.SpanOf(job)}) {
			left := slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return d.Index == job.Cause })
			if len(job.Inputs) > 0 {
				left = len(file.PendingDeletes)+len(file.Expired) > 0 &&
					slices.ContainsFunc(job.Inputs, func(id []byte) bool { return model.ID(id) == file.ID })
			}
			if left && !yield(file) {
				return
			}
		}
	}
}

// Again returns a job for the work of a rollup or a rewrite that has failed, for a trial. It returns nil
// if the work needs no executor, and an error if this one cannot read its files.
func Again(view *state.View, failed *logpb.Job, executor model.Streamer) (*Job, error) {
	job := &Job{Record: proto.CloneOf(failed)}
	if failed.Kind == jobs.Rollup {
		r := view.Jobs().RollupOf(failed)
		if r == nil {
			return nil, nil
		}
		job.setBudget(r.Into, jobMemory, maxOutputs)
		return job, nil
	}
	// A pass goes in this order and lands what it can, so the first files are those that it has failed at.
	var unreadable error
	for file := range leftOf(view, failed) {
		switch {
		case view.Jobs().Table(failed.Table).HidesAll(&file):
		case !executor.Owns(file):
			unreadable = fmt.Errorf("this node cannot read file %s", file.Key)
		case !job.hasRoomFor(file):
			return job, nil
		default:
			job.addRewrite(file)
		}
	}
	if len(job.Rewrite) == 0 {
		return nil, unreadable
	}
	return job, nil
}
