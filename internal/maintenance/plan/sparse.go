package plan

import (
	"iter"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A backfill can make thousands of separate windows due. A job for each would cost its round trips, read the files that
// they share each time, and cut its window out of a wide file of the rollup. So one job takes many of them, and
// carries over the rows of the current windows in between.
const (
	// Such a job takes from minSparse to maxSparse due stretches.
	minSparse, maxSparse = 16, 1024
	// It copies a file that holds no due window only if that is small, and lies in a gap of at most nearWindows.
	nearWindows = 256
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

// dueRuns yields the due windows from an instant on. It joins stretches that touch.
func (r *rollupTurn) dueRuns(from int64) iter.Seq2[run, model.Striping] {
	return func(yield func(run, model.Striping) bool) {
		var due run
		var series model.Striping
		count := 0
		for next, dirty := range r.view.Jobs().Due(r.rollup, from, r.wall()) {
			if len(due) > 0 && (count == maxSparse || dirty != series || !r.mayCross(between(due[len(due)-1], next))) {
				if !yield(due, series) {
					return
				}
				due, count = nil, 0
			}
			if last := len(due) - 1; last >= 0 && due[last].Max+1 == next.Min {
				due[last].Max = next.Max
			} else {
				due = append(due, next)
			}
			series, count = dirty, count+1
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
	return gap.Min > gap.Max || r.executor != nil && r.executor.Abilities().Carries && r.rollup.MayCarry(gap)
}

// sparseJob returns one for many of a run's first stretches, or nil if too few of them belong together.
func (r *rollupTurn) sparseJob(due run, dirty model.Striping) *Job {
	if len(due) < minSparse {
		return nil
	}
	free, series, found := r.freeStart(model.Span{Min: due[0].Min, Max: due[len(due)-1].Max}, dirty)
	if !found || free.Max < due[minSparse-1].Min {
		return nil
	}
	free, carried := r.carriable(free, due)
	if free.Max < due[minSparse-1].Min {
		return nil
	}
	s := r.firstStretch(free, due)
	taken := spans.Overlapping(due, s.span)
	if len(taken) < minSparse || s.unreadable || len(s.inputs.files) == 0 {
		return nil
	}
	s.span.Max = min(s.span.Max, taken[len(taken)-1].Max)
	for i := range carried {
		if file := &carried[i]; file.Span.Overlaps(s.span) {
			s.inputs.add(file.Striping, bytesWithin(file, s.span))
		}
	}
	job := r.jobFor(s, r.seriesFor(s, series))
	lane, middle, ended := r.rollupLane, taken[len(taken)/2].Min-1, job.ended
	job.ended = func(outcome Outcome, now time.Duration) {
		if outcome == Failed { // A file that it carries may be to blame, which no due window needs.
			lane.cuts = append(lane.cuts, middle)
		} else {
			ended(outcome, now)
		}
	}
	return job
}

// carriable returns as much of the start of a span as a job may go across, and the rollup's files that it would copy from.
func (r *rollupTurn) carriable(free model.Span, due run) (model.Span, []model.File) {
	var carried []model.File
	var bytes uint64
	for file := range r.files(r.name, free) {
		// The file may have rows in the gap before this stretch, and in no earlier one.
		next := len(spans.Overlapping(due, spans.Through(max(file.Span.Min, free.Min))))
		if next == len(due) || file.Span.Max <= due[next-1].Max {
			continue
		}
		gap := between(due[next-1], due[next])
		needless := gap.Covers(file.Span) && (file.Bytes > smallBytes || windowsIn(gap, r.rollup.Window) > nearWindows)
		if bytes += bytesWithin(&file, free); needless || bytes > jobBytes || len(carried) == maxSparse || !r.owns(file) {
			free.Max = min(free.Max, gap.Min-1)
			break
		}
		carried = append(carried, file)
	}
	return free, carried
}
