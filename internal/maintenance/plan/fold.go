package plan

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// gateLead is how long before its window is due a fold's job is opened, so that it has passed the gate by then.
	gateLead = 500 * time.Millisecond
	// A fold's job has an output for each partMemory of its sums, so that they are uploaded side by side.
	partMemory = 16 << 20
	maxParts   = 32
	// mostSettling is far less than the grace, so a file that is merged while it waits can still be read.
	mostSettling = 30 * time.Second
	// A fold waits for no merge from mergeSlack before its window is due.
	mergeSlack = 4 * time.Second
	// MergePatience is the longest that it leaves a file unread for that.
	MergePatience = 20 * time.Second
)

func (r *rollupTurn) isTaken(window model.Span) bool {
	return slices.ContainsFunc(r.taken, func(job *logpb.Job) bool { return spans.Of(job).Overlaps(window) })
}

// offerFolds offers a job for each folded window that is due, or about to be. Its memory is already held, so
// it waits for no backlog.
func (r *rollupTurn) offerFolds() {
	soon := r.wall() + int64(gateLead)
	for _, f := range r.folds.of(r.view, r.rollup, r.wall()) {
		switch {
		case f.Fold == nil || f.cause != r.rollup.Index || r.rollup.InputIndex(f.span) == 0 || r.isTaken(f.span):
		case f.due > soon:
			r.dueAt(f.due - int64(gateLead))
		default:
			r.offerFold(f, soon)
		}
	}
}

func (r *rollupTurn) offerFold(f FoldedWindow, soon int64) {
	dirty, due := DueSeries(r.view, r.rollup, f.span, soon)
	if due && r.additionTo(f.span) == nil { // An addition is left to the walk over the due windows.
		r.offerFolded(r.jobOf(f, dirty))
	}
	if below := r.jobBelow(f.span); !due && below != nil {
		job := r.jobOf(f, model.Striping{})
		job.Follows = below
		r.offerFolded(job)
	}
}

// IsDueSoon reports whether a window is due by the time that its job may be opened for.
func IsDueSoon(view *state.View, r *tables.Tier, window model.Span) bool {
	_, due := DueSeries(view, r, window, spans.Plus(view.Clock().Wall, int64(gateLead)))
	return due
}

// DueSeries returns the series of a window that are to be made at a time, if it is due then.
func DueSeries(view *state.View, r *tables.Tier, window model.Span, wall int64) (dirty model.Striping, due bool) {
	for span, dirty := range view.Jobs().Due(r, window.Min, wall) {
		return dirty, span.Min == window.Min
	}
	return model.Striping{}, false
}

// jobOf returns one for every stripe, unless it revises a window. A late point then costs the upload of one stripe.
func (r *rollupTurn) jobOf(f FoldedWindow, dirty model.Striping) *Job {
	tag, divisible := f.Fold.Striping()
	first := !hasFiles(r.view, r.name, f.span)
	if !divisible || dirty.Tag != tag || first {
		dirty = model.Striping{Tag: tag}
	}
	job := &Job{Record: r.view.Jobs().NewRollupJob(r.rollup, f.span, dirty), Fold: f.Fold, NotBefore: r.now + time.Duration(f.due-r.wall())}
	job.setBudget(r.rollup.Into, 0, PartsOf(f.Fold, dirty))
	job.Budget.Splittable, job.first, job.Late = true, first, first && f.due <= r.wall()
	job.ended = func(outcome Outcome, _ time.Duration) {
		if outcome == TooLarge || outcome == Failed {
			r.folds.giveUp(f.Fold)
		}
	}
	return job
}

// PartsOf returns how many outputs the job of a fold may have, for some series.
func PartsOf(fold Fold, series model.Striping) int {
	size, kept := fold.Size(), int64(fold.Stripes())
	if size == 0 || kept == 0 { // Its size is not known.
		return maxParts
	}
	return int(min(1+size*int64(bits.OnesCount64(series.Stripes.Bits()))/kept/partMemory, maxParts))
}

// IsFirstDueWithin reports whether a fold's window has never been made, and waits for nothing but so much time.
func IsFirstDueWithin(view *state.View, task model.RollupTask, lead time.Duration) bool {
	r := view.Jobs().Table(task.Into).Rollup
	if !r.Active() {
		return false
	}
	_, due := DueSeries(view, r, task.Span, spans.Plus(view.Clock().Wall, int64(lead)))
	return due && !hasFiles(view, task.Into, task.Span)
}

// FallsDueWith reports whether a window has closed together with the last one below it, and neither has been made.
func FallsDueWith(view *state.View, above, below model.RollupTask) bool {
	r, soon := view.Jobs().Table(above.Into).Rollup, spans.Plus(view.Clock().Wall, int64(gateLead))
	if !r.Active() || above.Span.Max != below.Span.Max || spans.Plus(above.Span.Max, r.Delay) >= soon {
		return false
	}
	return !hasFiles(view, above.Into, above.Span) && !hasFiles(view, below.Into, below.Span)
}

// AwaitsMerges reports whether the fold of a window has the time to leave new files unread until they have been merged. A flush
// has one point of each series, and a merged file many, which are summed together for a fraction of the time.
func AwaitsMerges(view *state.View, task model.RollupTask) bool {
	source, own := view.Jobs().Table(task.Table), view.Jobs().Table(task.Into).Rollup
	if source.Rollup != nil || source.StripeTag == "" || !own.Active() { // Without a tag it has had no large merge.
		return false
	}
	return spans.Plus(view.Clock().Wall, int64(mergeSlack)) < spans.Plus(task.Span.Max, own.Delay)
}

// Patience returns how long the fold of a window may leave a file unread. It shrinks as the window nears, so the fold
// catches up at three times the pace of the writes, and not all at once.
func Patience(view *state.View, task model.RollupTask) time.Duration {
	due := spans.Plus(task.Span.Max, view.Jobs().Table(task.Into).Rollup.Delay)
	return 2 * min(MergePatience/2, time.Duration(due-view.Clock().Wall)-mergeSlack)
}

// Settling reports whether the fold of a window should leave its files unread for now, because its source is a rollup
// that has only just made a window. Most late posts come within seconds. One that revised a minute which an
// hour had already summed would make it count most stripes again, from all of its minutes.
func Settling(view *state.View, task model.RollupTask) bool {
	below, own, wall := view.Jobs().Table(task.Table).Rollup, view.Jobs().Table(task.Into).Rollup, view.Clock().Wall
	if !below.Active() || !own.Active() {
		return false
	}
	rest := min(below.Window/2, int64(mostSettling))
	if spare := own.Delay - below.Delay; spare > 0 && wall > task.Span.Max { // Its last files can still be summed before it is due.
		rest = min(rest, spare/2)
	}
	closed := spans.Plus(wall, -below.Delay)
	return closed-spans.Window(closed, below.Window).Min < rest
}

// AwaitsRevision reports whether a file is a rollup's, and is likely to be replaced soon: its windows have changed, or it
// has only just been made for late points. A fold that summed it now might have to count all of its windows again, since a value
// cannot be taken out of a minimum.
func AwaitsRevision(view *state.View, file model.File) bool {
	r := view.Jobs().Table(file.Table).Rollup
	if !r.Active() {
		return false
	}
	made, due := file.ID.Timestamp(), spans.Plus(spans.Window(file.Span.Max, r.Window).Max, r.Delay)
	late := made.Add(-leastQuiet).UnixNano() > due
	return r.InputIndex(file.Span) != 0 || late && view.Clock().Present().Sub(made) < 2*leastQuiet
}
