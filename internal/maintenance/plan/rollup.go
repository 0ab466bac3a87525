package plan

import (
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// rollupRest keeps a trickle of late data from revising a window more often than this.
	rollupRest = 100 * time.Millisecond
	// fewWindows is how many windows may each read a file that they share. If there are more, one job
	// takes them all. A window that has a file to itself is cheaper to revise.
	fewWindows = 4
	// sizedFiles is how many inputs are listed to size a job. With more, it counts as the largest.
	sizedFiles = 4096
	// A rollup may have an output for each jobBytes of its inputs, up to maxOutputs.
	maxOutputs = 16

	// MaxNamed bounds a lane's stretches of unreadable windows that get a job, which fails and so names
	// them. No lane adds one once there are maxNamedInAll setbacks: more would push the others out of the
	// state, and then none would ever back off.
	MaxNamed      = 8
	maxNamedInAll = 512
	// maxSkipped bounds the other such stretches that one turn passes over.
	maxSkipped = 256
)

// rollupLane is what a rollup remembers while it has windows due.
type rollupLane struct {
	// resumes is set if the last turn ran out of room, at cursor. If it had room for the newest window
	// alone, owesBacklog is set too.
	cursor               int64
	resumes, owesBacklog bool
	// cuts holds the instants at which a job must end, since one that went across was too large or failed.
	cuts []int64
	// roomy is set once a job has needed more memory than the size of its inputs suggested.
	roomy bool
}

func (r *rollupLane) blank() bool { return !r.resumes && len(r.cuts) == 0 && !r.roomy }

func rollsUp(t *jobs.Table) bool { return Active(t.Rollup) }

// rollupTurn picks the spans of a table's next rollups.
type rollupTurn struct {
	*turn
	*rollupLane
	policy *logpb.Policy
	// named holds the spans that have a setback, and nameRoom counts those that may still get one.
	named             []model.Span
	nameRoom, skipped int
}

// planRollups picks the newest due window, so that a backlog never delays fresh data. It then goes round
// the others from a cursor, so that none starves behind windows which keep changing.
func planRollups(t *turn) {
	r, wall := &rollupTurn{turn: t, rollupLane: &t.lane.rollup, policy: t.table.Rollup}, t.view.Clock().Wall
	for waiting := range t.table.Due(wall-r.policy.Delay, math.MaxInt64) {
		if end := r.window(waiting.Min).Max; end < math.MaxInt64-r.policy.Delay {
			t.dueAt(end + 1 + r.policy.Delay)
		}
		break
	}
	latest, due := t.table.LatestDue(wall)
	if !due {
		*r.rollupLane = rollupLane{}
		return
	}
	r.countNamed()
	if !r.owesBacklog {
		r.walk(latest)
	}
	newest := len(t.offered)
	stopped := r.resumes && !r.walkFrom(r.cursor, wall) || !r.walkFrom(math.MinInt64, wall)
	r.resumes, r.owesBacklog = stopped, stopped && len(t.offered) == newest && (newest > 0 || r.owesBacklog)
	switch {
	case r.skipped > 0:
		t.rest, t.unfinished = rollupRest+time.Duration(t.read)*filePause, r.skipped >= maxSkipped
	case !stopped && len(t.offered) > 0:
		t.rest = rollupRest
	}
}

// walkFrom reports whether it has reached the last due window.
func (r *rollupTurn) walkFrom(from, wall int64) bool {
	for due := range r.table.Due(from, wall) {
		if stop, stopped := r.walk(due); stopped {
			r.cursor = stop
			return false
		}
	}
	return true
}

// walk offers jobs that cover a due span, and says where it stopped if there was no room for them all.
func (r *rollupTurn) walk(due model.Span) (stop int64, stopped bool) {
	for ; due.Min <= due.Max; due.Min++ {
		free, found := r.freeStart(due)
		if !found {
			due.Min = min(free.Max, due.Max)
			continue
		}
		s := r.firstStretch(free)
		if r.skipped >= maxSkipped || !r.skips(s) && !r.offer(r.jobFor(s)) {
			return due.Min, true
		}
		due.Min = s.span.Max
	}
	return 0, false
}

// freeStart returns as much of the start of a span as one job may take. If its first window is taken,
// it returns what that is taken by.
func (r *rollupTurn) freeStart(due model.Span) (free model.Span, found bool) {
	free = due
	for _, job := range r.taken {
		switch taken := jobs.Hull(r.window(job.MinTime), r.window(job.MaxTime)); {
		case taken.Holds(due.Min):
			return taken, false
		case taken.Overlaps(free):
			free.Max = taken.Min - 1
		}
	}
	for _, cut := range r.cuts {
		if cut = r.window(cut).Max; free.Holds(cut) {
			free.Max = cut
		}
	}
	return free, true
}

// stretch is windows that are worth one job.
type stretch struct {
	span model.Span
	// files and bytes are those of its inputs.
	files int
	bytes uint64
	// unreadable is set if each window has a file that this node cannot read.
	unreadable bool
}

// firstStretch returns the windows that begin a span and belong together: those with no data, those that
// cannot be read, or those that share files, as far as their size allows.
func (r *rollupTurn) firstStretch(free model.Span) stretch {
	first := r.window(free.Min)
	s, inFirst := stretch{span: free}, stretch{span: first}
	// reach is the end of the last window that the files so far belong to.
	reach := first.Max
	for file := range r.Files(model.Selection{Table: r.table.Name, Span: free}) {
		start, readable := r.window(max(file.Span.Min, free.Min)), r.owns(file)
		if s.files == sizedFiles && start == first {
			inFirst.bytes = math.MaxUint64
			return inFirst
		}
		if start != first && !s.takes(start, reach, readable, max(jobBytes, 2*inFirst.bytes)) {
			s.span.Max = start.Min - 1
			break
		}
		if !readable && !s.unreadable {
			s.unreadable, reach = true, first.Max
		}
		if readable != s.unreadable {
			reach = max(reach, r.window(file.Span.Max).Max)
		}
		if s.files, s.bytes = s.files+1, s.bytes+min(file.Bytes, poolMemory); start == first {
			inFirst.files, inFirst.bytes, inFirst.unreadable = s.files, s.bytes, s.unreadable
		}
	}
	if s.files == 0 {
		return s
	}
	if s.span.Max = min(s.span.Max, reach); !s.unreadable && r.windowsIn(s.span) <= fewWindows {
		return inFirst
	}
	return s
}

// takes reports whether a stretch whose files end at reach goes on with one that starts in a later window.
func (s *stretch) takes(start model.Span, reach int64, readable bool, maxBytes uint64) bool {
	switch {
	case s.files == 0 || s.files == sizedFiles:
		return false
	case s.unreadable:
		return start.Min-1 <= reach
	}
	return readable && start.Min <= reach && s.bytes <= maxBytes
}

func (r *rollupTurn) jobFor(s stretch) *Job {
	job := r.newJob(s.span, r.policy.Index)
	windows, lane, mayName := r.windowsIn(s.span), r.rollupLane, r.nameRoom > 0
	if s.files == 0 || s.unreadable {
		return job
	}
	if r.roomy {
		job.setBudget(r.policy.Into, jobMemory, maxOutputs)
	} else {
		job.setBudget(r.policy.Into, MemoryFor(s.bytes), int(min(1+s.bytes/jobBytes, maxOutputs)))
	}
	job.Budget.Splittable = windows > 1 || job.Budget.Memory < jobMemory
	job.ended = func(outcome Outcome) {
		switch {
		case outcome == Landed:
			lane.cuts = slices.DeleteFunc(lane.cuts, s.span.Holds)
		case outcome == TooLarge && job.Budget.Memory < jobMemory:
			lane.roomy = true
		case windows > 1 && (outcome == TooLarge || outcome == Failed && mayName):
			// After a failure, halving finds the windows that are not to blame.
			lane.cuts = append(lane.cuts, s.span.Min+int64(uint64(s.span.Max-s.span.Min)/2))
		}
	}
	return job
}

func (j *Job) setBudget(into string, memory int64, files int) {
	j.Budget, j.Outputs = model.Budget{Memory: memory, Files: files}, slices.Repeat([]Place{{into, model.RollupShard}}, files)
}

func (r *rollupTurn) countNamed() {
	inAll := 0
	for setback := range r.view.Jobs().Setbacks(jobs.Clock(r.view.Clock())) {
		job := setback.Job
		if inAll++; job.Kind == jobs.Rollup && job.Table == r.table.Name && job.Cause == r.policy.Index && r.table.InputIndex(jobs.SpanOf(job)) != 0 {
			r.named = append(r.named, jobs.SpanOf(job))
		}
	}
	r.nameRoom = min(MaxNamed-len(r.named), maxNamedInAll-inAll)
	for _, job := range r.lane.running {
		if len(job.Outputs) == 0 {
			r.nameRoom-- // it may be about to fail
		}
	}
}

// skips reports whether windows are passed over, and stay due without a job.
func (r *rollupTurn) skips(s stretch) bool {
	if !s.unreadable || slices.ContainsFunc(r.named, s.span.Overlaps) {
		return false
	}
	if r.nameRoom--; r.nameRoom >= 0 {
		return false
	}
	r.skipped++
	return true
}

func (r *rollupTurn) window(instant int64) model.Span { return jobs.Window(instant, r.policy.Window) }

func (r *rollupTurn) windowsIn(span model.Span) uint64 {
	return uint64(span.Max-span.Min)/uint64(r.policy.Window) + 1
}
