package plan

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A revision is costly if it reads so many bytes, or is made from sums of so many. The time of a smaller one is that
	// of its round trips, which other work does not need.
	costlyInputs, costlySums = 1 << 20, 16 << 20
	// A gateway that catches up posts again within leastQuiet. While its points keep coming, a window rests for mostRest.
	// A job's own time is no measure of its cost, since it uses every core and each table has its own.
	leastQuiet, mostRest = 3 * time.Second, 30 * time.Second
)

// revision is a costly job that makes windows again. If they change once more during it or soon after, they are left
// alone until they have been quiet for leastQuiet, and for as long as it took.
//
// Gateways that have fallen behind send a window's points long after it is due. Making it again for each of their
// posts would take the cores that they need to catch up, for rows that are outdated before they land.
type revision struct {
	span model.Span
	// input is the index of the latest change to its windows. If that came after it began, it is outdated, as was seen at changed.
	input                 uint64
	running, outdated     bool
	began, changed, ended time.Duration
}

// lapses returns when a revision that has ended is forgotten.
func (v *revision) lapses() time.Duration {
	quietFrom := v.ended
	if v.outdated {
		quietFrom = v.changed
	}
	return min(quietFrom+max(v.ended-v.began, leastQuiet), v.ended+mostRest)
}

// offerPaced is offer, and remembers the job if it is a costly revision.
func (r *rollupTurn) offerPaced(job *Job, costly bool) bool {
	if !r.offer(job) {
		return false
	}
	if span := spans.Of(job.Record); costly && hasFiles(r.view, r.name, span) {
		v, ended := &revision{span: span, input: r.rollup.InputIndex(span), running: true, began: r.now}, job.ended
		lane := r.rollupLane
		lane.revisions = append(lane.revisions, v)
		job.ended = func(outcome Outcome, now time.Duration) {
			if v.running, v.ended = false, now; outcome != Landed { // Only work that has landed earns a rest.
				lane.revisions = slices.DeleteFunc(lane.revisions, func(other *revision) bool { return other == v })
			}
			ended(outcome, now)
		}
	}
	return true
}

// holdOutdated counts the windows of each outdated revision as taken, in all of their series.
func (r *rollupTurn) holdOutdated() {
	r.revisions = slices.DeleteFunc(r.revisions, func(v *revision) bool { return !v.running && r.now >= v.lapses() })
	for _, v := range r.revisions {
		if input := r.rollup.InputIndex(v.span); input > v.input {
			v.input, v.changed, v.outdated = input, r.now, true
		}
		if v.outdated {
			r.taken = append(r.taken, r.view.Jobs().NewRollupJob(r.rollup, v.span, model.Striping{}))
		}
		if !v.running {
			r.dueAt(r.wall() + int64(v.lapses()-r.now))
		}
	}
}
