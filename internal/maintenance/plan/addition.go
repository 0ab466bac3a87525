package plan

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A late point in memory takes up to lateExpansion times what MemoryFor allows, since it may be all that its series has.
	lateExpansion = 8
	// maxDeclined bounds the additions of which a lane remembers that they did not land.
	maxDeclined = 64
)

// addition names one by its first window, and the index on which it builds.
type addition struct {
	start   int64
	counted uint64
}

// additionTo returns a job that sums only the late files of some due windows, or nil if those are to be made again. Small
// windows are, so that they keep one row for each series.
func (r *rollupTurn) additionTo(span model.Span) *Job {
	own := addition{span.Min, r.view.Jobs().Counted(r.rollup, span)}
	if own.counted == 0 || slices.Contains(r.declined, own) || r.isTaken(span) || !hasFiles(r.view, r.name, span) {
		return nil
	}
	if _, adds := guard.As[model.Adder](r.executor); !adds {
		return nil
	}
	// The newer files may be merges of earlier ones. Those that no job has made are certainly late.
	var all, newer, lateRows uint64
	for file := range r.files(r.rollup.Source, span) {
		if all += bytesWithin(&file, span); file.Index > own.counted {
			newer += bytesWithin(&file, span)
		}
		if file.Index > own.counted && file.AsOf == 0 {
			lateRows += file.Rows
		}
	}
	mostLate := r.mostLate(span)
	if all < costlyInputs*windowsIn(span, r.rollup.Window) && !r.folds.folding.All || mostLate > 0 && lateRows > mostLate {
		return nil
	}
	job := &Job{Record: r.view.Jobs().NewRollupJob(r.rollup, span, model.Striping{}), AddsTo: own.counted, MostLate: mostLate}
	job.setBudget(r.rollup.Into, r.memory.MemoryFor(lateExpansion*newer+costlyInputs), int(min(1+newer/outputBytes, maxOutputs)))
	job.Budget.Splittable = true
	if r.executor.Abilities().Grows && !slices.Contains(r.cramped, own) {
		job.Budget.AsUsed, job.Budget.Provisional, job.charged = true, true, r.memory.leastFor(all)
	}
	lane := r.rollupLane
	job.ended = func(outcome Outcome, _ time.Duration) {
		if outcome == TooLarge && job.Budget.AsUsed {
			lane.cramped = own.joins(lane.cramped)
		} else if outcome != Landed {
			lane.declined = own.joins(lane.declined)
		}
	}
	return job
}

func (a addition) joins(others []addition) []addition {
	return append(others[max(len(others)+1-maxDeclined, 0):], a)
}

// mostLate is zero unless a window still has its fold. That has summed the late points already, and has only to encode its
// rows, which takes about as long as an addition of half as many. But new rows would make a fold above that has the old ones
// count all of its windows again, on every writer that folds.
func (r *rollupTurn) mostLate(span model.Span) (rows uint64) {
	isItsFold := func(f FoldedWindow) bool { return f.span == span && f.Fold != nil && f.Fold.Size() >= costlySums }
	if !slices.ContainsFunc(r.folds.of(r.view, r.rollup, r.wall()), isItsFold) || r.folds.haveSummed(r.table, span) {
		return 0
	}
	for file := range r.files(r.name, span) {
		rows += file.Rows
	}
	return 1 + rows/2
}
