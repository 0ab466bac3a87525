package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxFolds = 256
	// maxAhead bounds the open windows of one rollup that are looked at.
	maxAhead = 8
	// A window with fewer files and bytes than these is read in about one round trip when it is due.
	foldFiles = 16
	foldBytes = 1 << 20
	// A fold is kept for late points for one more window, and at least for leastLinger.
	leastLinger = time.Minute
	// gateLead is how long before its window is due a fold's job is opened, so that it has passed the gate by then.
	gateLead = 500 * time.Millisecond
	// A fold's job has an output for each partMemory of its sums, so that they are uploaded side by side.
	partMemory = 32 << 20
)

// Fold is a window whose files are being summed as they land. No method blocks.
type Fold interface {
	// Size is its memory in bytes. It is of no more use once it is not sound.
	Size() (bytes int64, sound bool)
	End()
}

// Folding says how windows are folded. With the zero value, none is.
type Folding struct {
	Begin func(r *tables.Tier, window model.Span) Fold
	// Account has the memory of all folds.
	Account model.Cache
	// All has every window folded, however small.
	All bool
}

// folds holds the windows that have been chosen for folding.
type folds struct {
	Folding
	held   int64
	all    []*folded
	byLane map[string][]*folded
}

type folded struct {
	lane string
	// cause is the index of the rollup's policy.
	cause  uint64
	window model.Span
	due    int64
	// fold is nil once it has been given up. The window is then made like any other.
	fold Fold
}

func (f *folded) giveUp() {
	if f.fold != nil {
		f.fold.End()
		f.fold = nil
	}
}

// tend ends the folds that are of no more use, and then those that do not fit: first the ones that only wait
// for late points, and then those that are due last.
func (s *folds) tend(work *tables.View, wall int64) {
	s.all = slices.DeleteFunc(s.all, func(f *folded) bool {
		r := work.Table(f.lane).Rollup
		if r.Active() && r.Index == f.cause && wall-f.due <= max(r.Window, int64(leastLinger)) {
			return false
		}
		f.giveUp()
		if s.byLane[f.lane] = slices.DeleteFunc(s.byLane[f.lane], func(other *folded) bool { return other == f }); len(s.byLane[f.lane]) == 0 {
			delete(s.byLane, f.lane)
		}
		return true
	})
	rank := func(f *folded) (landed, distance int64) {
		if f.due <= wall && work.Table(f.lane).Rollup.InputIndex(f.window) == 0 {
			return 1, -f.due
		}
		return 0, f.due
	}
	slices.SortStableFunc(s.all, func(a, b *folded) int {
		aLanded, aDistance := rank(a)
		bLanded, bDistance := rank(b)
		return cmp.Or(cmp.Compare(aLanded, bLanded), cmp.Compare(aDistance, bDistance))
	})
	var memory int64
	allowed := s.hold(s.held)
	for _, f := range s.all {
		if f.fold == nil {
			continue
		}
		if size, sound := f.fold.Size(); sound && memory+size <= allowed {
			memory += size
		} else {
			f.giveUp()
		}
	}
	s.hold(memory)
}

func (s *folds) hold(bytes int64) (allowed int64) {
	if s.Account == nil {
		return 0
	}
	s.held = bytes
	return s.Account.Hold(bytes)
}

// beginFolds chooses among the windows that are still open, and the last that has closed: a new leader thus has
// the memory to make it in one pass. It takes none that has been made before, even in part, since a fold's job
// takes every stripe, and no stripe may land twice for the same inputs.
func (r *rollupTurn) beginFolds() {
	s, seen := &r.folds, 0
	if s.Begin == nil {
		return
	}
	for window, due := range r.view.Jobs().Filling(r.rollup, r.wall()) {
		if seen++; seen > maxAhead || len(s.all) == maxFolds {
			return
		}
		known := slices.ContainsFunc(s.byLane[r.name], func(f *folded) bool { return f.window == window })
		if known || !r.worthFolding(window) || r.isTaken(window) || r.hasRows(window) {
			continue
		}
		f := &folded{r.name, r.rollup.Index, window, due, s.Begin(r.rollup, window)}
		s.all, s.byLane[r.name] = append(s.all, f), append(s.byLane[r.name], f)
	}
}

func (r *rollupTurn) worthFolding(window model.Span) bool {
	var in inputs
	for file := range r.files(r.rollup.Source, window) {
		if in.add(file); r.folds.All || len(in.files) >= foldFiles || in.bytes >= foldBytes {
			return true
		}
	}
	return false
}

func (r *rollupTurn) hasRows(window model.Span) bool {
	for range r.files(r.name, window) {
		return true
	}
	return false
}

func (r *rollupTurn) isTaken(window model.Span) bool {
	return slices.ContainsFunc(r.taken, func(job *logpb.Job) bool { return spans.Of(job).Overlaps(window) })
}

// offerFolds offers a job for each folded window that is due, or about to be. Its memory is already held, so
// it waits for no backlog.
func (r *rollupTurn) offerFolds() {
	soon := r.wall() + int64(gateLead)
	for _, f := range r.folds.byLane[r.name] {
		switch {
		case f.fold == nil || f.cause != r.rollup.Index || r.rollup.InputIndex(f.window) == 0 || r.isTaken(f.window):
		case f.due > soon:
			r.dueAt(f.due - int64(gateLead))
		case r.isDue(f.window, soon):
			r.offer(r.jobOf(f))
		}
	}
}

func (r *rollupTurn) isDue(window model.Span, wall int64) bool {
	for due := range r.view.Jobs().Due(r.rollup, window.Min, wall) {
		return due.Min == window.Min
	}
	return false
}

func (r *rollupTurn) jobOf(f *folded) *Job {
	job := &Job{Record: r.view.Jobs().NewRollupJob(r.rollup, f.window, model.Striping{}), Fold: f.fold, NotBefore: r.now + time.Duration(f.due-r.wall())}
	parts := maxOutputs // until its size is known
	if size, _ := f.fold.Size(); size > 0 {
		parts = int(min(1+size/partMemory, maxOutputs))
	}
	job.setBudget(r.rollup.Into, 0, parts)
	job.Budget.Splittable = true
	job.ended = func(outcome Outcome, _ time.Duration) {
		if outcome == TooLarge || outcome == Failed {
			f.giveUp()
		}
	}
	return job
}
