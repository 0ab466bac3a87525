package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// rollupRest keeps a trickle of late data from revising a window more often than this.
	rollupRest = 100 * time.Millisecond
	// A rollup may have an output for each outputBytes of its inputs, up to maxOutputs. The executor makes only those that it can fill.
	outputBytes, maxOutputs = 16 << 20, 16
	// A window is live until the next has been due for liveFor.
	liveFor = time.Minute
	// maxMissed bounds the dirty stretches that a turn searches for windows which have missed their turn.
	maxMissed = 1024

	// MaxNamed bounds a lane's stretches of unreadable windows that get a job, which fails and so names
	// them. No lane adds one once there are maxNamedInAll setbacks: more would push the others out of the
	// state, and then none would ever back off.
	MaxNamed      = 8
	maxNamedInAll = 512
	// maxSkipped bounds the other such stretches that one turn passes over.
	maxSkipped = 256
)

// rollupLane is what is remembered of one rollup. The lane's table is the rollup's target.
type rollupLane struct {
	// resumes is set if the last turn ran out of room, at cursor. If it had room for the newest window
	// alone, owesBacklog is set too.
	cursor               int64
	resumes, owesBacklog bool
	// cuts holds the instants at which a job must end, since one that went across was too large or failed.
	cuts   []int64
	lesson lesson
	// revisions holds those that run, or whose windows rest.
	revisions []*revision
	// declined holds the additions that did not land. Their windows are made again. Those in cramped only found no
	// memory as they went, and have it set aside next.
	declined, cramped []addition
}

func (r *rollupLane) blank() bool {
	return !r.resumes && len(r.cuts)+len(r.revisions)+len(r.declined)+len(r.cramped) == 0 && r.lesson == lesson{}
}

func rollsUp(t *tables.Table) bool { return t.Rollup.Active() }

// rollupTurn picks the windows and series of a rollup's next jobs.
type rollupTurn struct {
	*turn
	*rollupLane
	rollup *tables.Tier
	// named holds the spans that have a setback, and nameRoom counts those that may still get one.
	named             []model.Span
	nameRoom, skipped int
}

// planRollups picks the live window first, so that a backlog never delays fresh data. It then goes round
// the others from a cursor, so that none starves behind windows which keep changing.
func planRollups(t *turn) {
	r := &rollupTurn{turn: t, rollupLane: &t.lane.rollup, rollup: t.table.Rollup}
	work, wall := t.view.Jobs(), t.wall()
	if next, found := work.NextDue(r.rollup, wall); found {
		t.dueAt(next)
	}
	if t.now >= r.lesson.until {
		r.lesson = lesson{}
	}
	r.holdOutdated()
	r.offerFolds()
	folded := len(t.offered)
	if !r.anyDue() {
		*r.rollupLane = rollupLane{lesson: r.lesson, revisions: r.revisions}
		return
	}
	r.countNamed()
	owed := r.owesBacklog
	if !owed {
		r.offerLive()
	}
	newest, stopped := len(t.offered), false
	if r.resumes {
		r.cursor, stopped = r.walkFrom(r.cursor)
	}
	if !stopped {
		r.cursor, stopped = r.walkFrom(math.MinInt64)
	}
	r.resumes, r.owesBacklog = stopped, stopped && len(t.offered) == newest && (newest > folded || owed)
	if owed {
		r.offerLive()
	}
	switch {
	case r.skipped > 0:
		t.rest, t.unfinished = rollupRest+time.Duration(t.read)*filePause, r.skipped >= maxSkipped
	case !stopped && len(t.offered) > 0:
		t.rest = rollupRest
	}
}

// offerLive offers jobs for the newest due window if it has closed lately, and then for those that have missed their
// turn as that. Any other is part of the backlog, and shares a job with its neighbours.
func (r *rollupTurn) offerLive() {
	latest, due := r.view.Jobs().LatestDue(r.rollup, r.wall())
	liveFrom := spans.Plus(spans.Plus(r.wall()-int64(liveFor), -r.rollup.Window), -r.rollup.Delay)
	r.live = true
	if due && latest.Max >= liveFrom {
		r.walkFrom(latest.Min)
	}
	first, missed := r.view.Jobs().FirstMissed(r.rollup, r.wall(), maxMissed)
	if missed {
		r.walkFrom(max(first, liveFrom))
	}
	r.live = false
	if missed && first < liveFrom { // These head the backlog, and leave the room of the live windows free.
		r.walkFrom(first)
	}
}

func (r *rollupTurn) anyDue() bool {
	for range r.view.Jobs().Due(r.rollup, math.MinInt64, r.wall()) {
		return true
	}
	return false
}

// walkFrom offers jobs for the due windows from an instant on, and says where it stopped if there was no
// room for them all.
func (r *rollupTurn) walkFrom(from int64) (stop int64, stopped bool) {
	for due, dirty := range r.dueRuns(from) {
		for len(due) > 0 {
			done, room := r.offerFirst(due, dirty)
			if !room {
				return due[0].Min, true
			}
			due = due.after(done)
		}
	}
	return 0, false
}

// offerFirst offers the jobs for the first windows of a run, and returns the end of those windows.
func (r *rollupTurn) offerFirst(due run, dirty model.Striping) (done int64, room bool) {
	for {
		if job := r.sparseJob(due, dirty); job != nil {
			if !r.offer(job) {
				return 0, false
			}
			continue
		}
		free, series, found := r.freeStart(due[0], dirty)
		if !found {
			return free.Max, true
		}
		s := r.firstStretch(free, due)
		if r.skipped >= maxSkipped {
			return 0, false
		}
		if r.skips(s) {
			return s.span.Max, true
		}
		job, costly := r.additionTo(s.span), true
		if job == nil {
			series = r.seriesFor(s, series)
			job, costly = r.jobFor(s, series), !s.unreadable && s.inputs.bytesOf(series) >= costlyInputs
		}
		if !r.offerPaced(job, costly) {
			return 0, false
		}
	}
}

// freeStart returns as much of the start of a span as one job may take, and which of the dirty series.
// If other jobs have all of them in the first window, none is found, and the span is one in which that is so.
func (r *rollupTurn) freeStart(due model.Span, dirty model.Striping) (free model.Span, series model.Striping, found bool) {
	free, series, found = due, dirty, true
	var held []model.Striping
	for _, job := range r.taken {
		switch span := spans.Hull(r.window(job.MinTime), r.window(job.MaxTime)); {
		case span.Holds(due.Min):
			free.Max, held = min(free.Max, span.Max), append(held, spans.StripingOf(job))
			if found {
				series, found = series.Without(held[len(held)-1])
			}
		case span.Overlaps(free):
			free.Max = span.Min - 1
		}
	}
	if !found || len(held) > 0 && (!r.byStripes() || slices.ContainsFunc(held, series.Overlaps)) {
		return free, series, false
	}
	for _, cut := range r.cuts {
		if cut = r.window(cut).Max; free.Holds(cut) {
			free.Max = cut
		}
	}
	return free, series, true
}

// seriesFor returns which of a stretch's free series its next job takes. It takes no others: they may have
// landed for these inputs already.
func (r *rollupTurn) seriesFor(s stretch, free model.Striping) model.Striping {
	switch {
	case !r.byStripes():
		return model.Striping{}
	case s.unreadable:
		return free
	}
	if free.All() {
		free = model.Striping{Tag: r.view.Jobs().Table(r.rollup.Source).StripeTag}
	}
	return s.inputs.narrow(free, cmp.Or(r.lesson.stripes, model.StripeCount))
}

// byStripes needs the tags too, since a revision hides the old rows of its stripes by them.
func (r *rollupTurn) byStripes() bool {
	return r.executor != nil && r.executor.Abilities().Stripes && r.executor.Abilities().KeepsTags
}

// jobFor returns a job that, if it proves too large, teaches the lane to give the next more memory, or
// half of the windows, or half of the stripes. The executor must manage a job for which none of that is left.
func (r *rollupTurn) jobFor(s stretch, series model.Striping) *Job {
	job := &Job{Record: r.view.Jobs().NewRollupJob(r.rollup, s.span, series)}
	if len(s.inputs.files) == 0 || s.unreadable {
		return job
	}
	bytes, long := s.inputs.bytesOf(series), windowsIn(s.span, r.rollup.Window) > 1
	files := int(min(1+bytes/outputBytes, maxOutputs))
	if r.lesson.memory >= largeMemory {
		files = maxOutputs
	}
	memory := r.lesson.memoryFor(bytes, r.memory)
	if memory >= r.memory.windowMemory() && !long {
		files = r.memory.outputsInPasses(bytes)
	}
	// A backlog takes memory as it uses it, until one of its jobs has found too little.
	can := r.executor.Abilities()
	asUsed := !r.live && r.lesson == lesson{} && can.Grows
	if asUsed {
		memory, job.charged = r.memory.jobMemory(), r.memory.leastFor(bytes)
	}
	// An executor that cannot grow is first tried with little, since its small jobs mostly wait for the bucket. One with no
	// abilities may heed no budget.
	tried, frugal := r.lesson.doubled, r.memory.frugalFor(bytes)<<r.lesson.doubled
	trimmed := !r.live && !can.Grows && can != model.Abilities{} && r.lesson.memory == 0 && bytes <= firstReads && frugal < memory
	if trimmed {
		memory = frugal
	}
	job.setBudget(r.rollup.Into, memory, files)
	most := r.memory.windowMemory()
	if long {
		most = r.memory.jobMemory()
	}
	cramped := asUsed || job.Budget.Memory < most
	job.Budget.AsUsed, job.Budget.Provisional, job.Budget.Splittable = asUsed, cramped, cramped || long || stripesIn(series) > 1
	lane, mayName := r.rollupLane, r.nameRoom > 0
	job.ended = func(outcome Outcome, now time.Duration) {
		if outcome == TooLarge {
			lane.lesson.until = now + lessonLife
		}
		if outcome == TooLarge && trimmed {
			lane.lesson.doubled = max(lane.lesson.doubled, tried+1)
		} else if outcome == TooLarge && !asUsed {
			lane.lesson.outgrew(job.Budget.Memory, most)
		}
		switch tooLarge := outcome == TooLarge && !cramped; {
		case outcome == Landed && series.All():
			lane.cuts = slices.DeleteFunc(lane.cuts, s.span.Holds)
		case long && (tooLarge || outcome == Failed && mayName):
			// After a failure, halving finds the windows that are not to blame.
			lane.cuts = append(lane.cuts, s.span.Min+int64(uint64(s.span.Max-s.span.Min)/2))
		case tooLarge:
			lane.lesson.stripes = max(1, stripesIn(series)/2)
		}
	}
	return job
}

func (j *Job) setBudget(into string, memory int64, files int) {
	j.Budget, j.Outputs = model.Budget{Memory: memory, Files: files}, slices.Repeat([]Place{{into, model.RollupShard}}, files)
}

func (r *rollupTurn) countNamed() {
	work, inAll := r.view.Jobs(), 0
	for setback := range work.Setbacks(jobs.Clock(r.view.Clock())) {
		job := setback.Job
		if inAll++; job.Kind == jobs.Rollup && jobs.Written(job) == r.name && StillDue(r.view, job) {
			r.named = append(r.named, spans.Of(job))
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

func (r *rollupTurn) window(instant int64) model.Span { return spans.Window(instant, r.rollup.Window) }
