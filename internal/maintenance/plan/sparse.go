package plan

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// A backfill of a sparse table makes thousands of separate windows due, which share a few wide files. A job for each
// would read those files each time. The windows between them must not land again, but in a sparse table they have
// no row. Only the executor can tell that, so one job takes them all, and gives up if it finds a row there.
const (
	// A job across clean windows may be wasted, so it must take at least minSparse due stretches.
	minSparse = 16
	maxSparse = 1024
	// Such a job that gives up is halved if it had over splitSparse. Otherwise its stretches are made apart.
	splitSparse = 64
	// maxApart bounds the gaps that a lane remembers for that. To forget them costs some more wasted jobs.
	maxApart = 16 * maxSparse
)

// run is due stretches of the same series, in order, between which every window is current.
type run []model.Span

// after returns what is left of a run behind an instant. It may change the run.
func (due run) after(done int64) run {
	for len(due) > 0 && due[0].Max <= done {
		due = due[1:]
	}
	if len(due) > 0 {
		due[0].Min = max(due[0].Min, done+1)
	}
	return due
}

// dueRuns yields the due windows from an instant on.
func (r *rollupTurn) dueRuns(from int64) iter.Seq2[run, model.Striping] {
	most := 1
	if r.executor != nil && r.executor.Abilities().Spares {
		most = maxSparse
	}
	return func(yield func(run, model.Striping) bool) {
		var due run
		var series model.Striping
		for next, dirty := range r.view.Jobs().Due(r.rollup, from, r.wall()) {
			if len(due) > 0 && (len(due) == most || dirty != series || !r.mayCross(between(due[len(due)-1], next))) {
				if !yield(due, series) {
					return
				}
				due = nil
			}
			due, series = append(due, next), dirty
		}
		if len(due) > 0 {
			yield(due, series)
		}
	}
}

func between(earlier, later model.Span) model.Span {
	return model.Span{Min: earlier.Max + 1, Max: later.Min - 1}
}

func (r *rollupTurn) mayCross(gap model.Span) bool {
	return !r.apart[gap] && (gap.Min > gap.Max || r.rollup.IsCurrent(gap))
}

// sparseJob returns one for many of a run's first stretches, or nil if too few of them share files.
func (r *rollupTurn) sparseJob(due run, dirty model.Striping) *Job {
	if len(due) < minSparse {
		return nil
	}
	free, series, found := r.freeStart(model.Span{Min: due[0].Min, Max: due[len(due)-1].Max}, dirty)
	if !found || free.Max < due[minSparse-1].Min {
		return nil
	}
	s := r.firstStretch(r.rollup.Source, free, r.rollup.Window)
	taken := slices.IndexFunc(due, func(span model.Span) bool { return span.Min > s.span.Max })
	if taken < 0 {
		taken = len(due)
	}
	if taken < minSparse || s.unreadable || len(s.inputs.files) == 0 {
		return nil
	}
	job := r.jobFor(s, r.seriesFor(s, series))
	job.Budget.Memory = r.memory.jobMemory() // Want of memory would look like a row between the stretches.
	lane, stretches, ended := r.rollupLane, slices.Clone(due[:taken]), job.ended
	job.ended = func(outcome Outcome, now time.Duration) {
		switch {
		case outcome == Failed, outcome == TooLarge && taken <= splitSparse:
			lane.keepApart(stretches)
		case outcome == TooLarge:
			lane.cuts = append(lane.cuts, stretches[taken/2].Min-1)
		default:
			ended(outcome, now)
		}
	}
	return job
}

// keepApart remembers the very gaps, and not their span, which a later backfill may fill with other stretches.
func (r *rollupLane) keepApart(stretches run) {
	if r.apart == nil || len(r.apart) > maxApart {
		r.apart = map[model.Span]bool{}
	}
	for i := 1; i < len(stretches); i++ {
		r.apart[between(stretches[i-1], stretches[i])] = true
	}
}
