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
	// While its points keep coming, a window rests for revisionRest times as long as its revision took, or for mostRest.
	revisionRest = 8
	mostRest     = 30 * time.Second
)

// revision is a costly job that makes windows again. If they change once more before it has been over for as long as it
// took, they are left alone until they have been quiet for that long.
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
	took, quietFrom := v.ended-v.began, v.ended
	if v.outdated {
		quietFrom = v.changed
	}
	return min(quietFrom+took, v.ended+min(revisionRest*took, mostRest))
}

// offerPaced is offer, and remembers the job if it is a costly revision.
func (r *rollupTurn) offerPaced(job *Job, costly bool) bool {
	if !r.offer(job) {
		return false
	}
	if span := spans.Of(job.Record); costly && hasFiles(r.view, r.name, span) {
		v, ended := &revision{span: span, input: r.rollup.InputIndex(span), running: true, began: r.now}, job.ended
		r.revisions = append(r.revisions, v)
		job.ended = func(outcome Outcome, now time.Duration) {
			if v.running, v.ended = false, now; outcome != Landed {
				v.began = now // Only work that has landed earns a rest.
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
