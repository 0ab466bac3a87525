package plan

import (
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// jobBelow returns the running job whose landing is all that a folded window still waits for, or nil. The window's own job may
// then be opened, gated and uploaded beside that one.
func (r *rollupTurn) jobBelow(span model.Span) *Job {
	lane := r.kind.lanes[r.rollup.Source]
	if lane == nil || hasFiles(r.view, r.name, span) {
		return nil
	}
	for _, job := range lane.running {
		if last := spans.Of(job.Record); job.first && last.Max == span.Max && r.awaitsOnly(span, last) {
			return job
		}
	}
	return nil
}

// awaitsOnly reports whether the rollups below are current in all of a span but its last part.
func (r *rollupTurn) awaitsOnly(span, last model.Span) bool {
	earlier := model.Span{Min: span.Min, Max: last.Min - 1}
	for below := r.view.Jobs().Table(r.rollup.Source).Rollup; below.Active(); below = r.view.Jobs().Table(below.Source).Rollup {
		if earlier.Min <= earlier.Max && below.InputIndex(earlier) != 0 {
			return false
		}
	}
	return true
}

// offerFolded gives the rollups above a turn too, since their windows may follow this one.
func (r *rollupTurn) offerFolded(job *Job) {
	if r.offerPaced(job, job.Fold.Size() >= costlySums) && job.first {
		for _, target := range r.table.Targets {
			r.kind.queue.wake(target)
		}
	}
}
