package maintenance

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A table has at most maxRollups open, and at most maxComputed of them call the executor.
	maxRollups  = 32
	maxComputed = 4
	// longStretch is the number of windows with the same inputs at which one job takes them all.
	longStretch = 1024

	// A window with a file that this node cannot read gets a job that fails, so that it is named.
	// That takes at most maxNamed setbacks for a table, and none once there are maxNamedInAll. With
	// one for each window, they would push out the others, and none would ever back off.
	maxNamed      = 8
	maxNamedInAll = 512
	// maxSkipped bounds the other such windows that one plan passes over.
	maxSkipped = 256
)

// rollUp opens a table's due rollups, and leaves each to a task of its own.
func (l *leader) rollUp(ctx context.Context, table string, lane *lane) time.Duration {
	view := l.Replica.View()
	t := view.Jobs().Table(table)
	if !active(t.Rollup) {
		return idleRest
	}
	files := &meter{view: view}
	plan := newRollupPlan(t, files, l.owns, view.Jobs().Open(), l.obstacles(view, jobs.Rollup, table))
	plan.countNamed(view)
	lane.cursor = plan.fill(view.Clock().Wall, lane.cursor)
	switch {
	case len(plan.picked) == 0 && plan.skipped > 0:
		return files.rest(idleRest)
	case len(plan.picked) == 0:
		return obstacleRest
	}
	var batch []*logpb.Job
	for _, pick := range plan.picked {
		job := l.newJob(jobs.Rollup, table, pick.span, t.Rollup.Index)
		if pick.computed {
			l.reserve(job, t.Rollup.Into, model.RollupShard)
		}
		batch = append(batch, job)
	}
	view, err := l.intend(ctx, batch...)
	if err != nil {
		return idleRest
	}
	for _, job := range batch {
		l.tasks.Go(func() { _ = l.carryOut(ctx, view, job.Id, l.prepareRollup) }) // a window stays due until it lands
	}
	if plan.full() {
		return obstacleRest
	}
	return idleRest
}

// prepareRollup reads the inputs and their input index from one view, so they agree.
func (w *worker) prepareRollup(ctx context.Context, view *state.View, job *logpb.Job) effects {
	t, span := view.Jobs().Table(job.Table), jobs.SpanOf(job)
	if t.Rollup.GetIndex() != job.Cause {
		return effects{}
	}
	inputs, err := w.rollupInputs(view, job)
	if err != nil {
		return effects{failure: err}
	}
	task := model.RollupTask{Table: job.Table, Into: t.Rollup.Into, Window: time.Duration(t.Rollup.Window), Span: span, Inputs: inputs}
	e := effects{result: &logpb.JobResult{InputIndex: t.InputIndex(span), Inputs: uint64(len(inputs))}}
	switch {
	case len(task.Inputs) == 0:
		return e
	case len(job.Outputs) == 0: // the files have changed since the plan
		return effects{}
	}
	output, err := w.execute(ctx, job, executeLimit, func(ctx context.Context, objects model.Objects) (model.Output, error) {
		return w.Executor.Rollup(ctx, objects, task)
	})
	if err != nil {
		return effects{failure: err}
	}
	e.addOutput(job.Outputs[0], model.RollupShard, output)
	return e
}

// rollupInputs fails unless this node can read every file of the job's windows. A rollup of fewer
// would replace one of them all, and let retention drop rows that no rollup has counted.
func (w *worker) rollupInputs(view *state.View, job *logpb.Job) (inputs []model.File, err error) {
	for file := range view.Files(model.Selection{Table: job.Table, Span: jobs.SpanOf(job)}) {
		if !w.owns(file) {
			return nil, fmt.Errorf("%s cannot read file %s", w.Node, file.Key)
		}
		inputs = append(inputs, file)
	}
	return inputs, nil
}

// rollupPlan chooses the spans of a table's next rollups.
type rollupPlan struct {
	table *jobs.Table
	files jobs.Lister
	owns  func(model.File) bool
	// taken holds the whole windows that are open, backing off or picked.
	taken []model.Span
	// room counts the jobs that may still be picked, and computeRoom those that need the executor.
	room, computeRoom int
	picked            []rollupPick

	// named holds the spans that have a setback. nameRoom counts the unreadable windows that may
	// still get one, and skipped those that got none.
	named             []model.Span
	nameRoom, skipped int
}

type rollupPick struct {
	span model.Span
	// computed is set if it has files, and unreadable instead if this node cannot read them all.
	computed, unreadable bool
}

func newRollupPlan(t *jobs.Table, files jobs.Lister, owns func(model.File) bool, open, obstacles []*logpb.Job) *rollupPlan {
	p := &rollupPlan{table: t, files: files, owns: owns, room: maxRollups, computeRoom: maxComputed}
	shared := jobs.MaxOpen
	for _, job := range open {
		if job.Kind != jobs.Rollup {
			continue
		}
		if shared--; job.Table == t.Name {
			p.room--
			p.computeRoom -= len(job.Outputs)
		}
	}
	p.room = min(p.room, (shared+1)/2) // leaves room for other tables
	for _, job := range obstacles {
		p.taken = append(p.taken, jobs.Hull(p.window(job.MinTime), p.window(job.MaxTime)))
	}
	return p
}

func (p *rollupPlan) countNamed(view *state.View) {
	inAll := 0
	for setback := range view.Jobs().Setbacks(clockOf(view)) {
		if inAll++; setback.Job.Kind == jobs.Rollup && setback.Job.Table == p.table.Name && stillDue(view, setback.Job) {
			p.named = append(p.named, jobs.SpanOf(setback.Job))
		}
	}
	p.nameRoom = min(maxNamed-len(p.named), maxNamedInAll-inAll)
	for _, job := range view.Jobs().Open() {
		if job.Kind == jobs.Rollup && job.Table == p.table.Name && len(job.Outputs) == 0 {
			p.nameRoom-- // it may be about to fail
		}
	}
}

// skips reports whether a window is passed over, and stays due without a job.
func (p *rollupPlan) skips(pick rollupPick) bool {
	if !pick.unreadable || slices.ContainsFunc(p.named, pick.span.Overlaps) {
		return false
	}
	if p.nameRoom--; p.nameRoom >= 0 {
		return false
	}
	p.skipped++
	return true
}

func (p *rollupPlan) window(instant int64) model.Span {
	return jobs.Window(instant, p.table.Rollup.Window)
}

func (p *rollupPlan) full() bool { return p.room <= 0 || p.computeRoom <= 0 }

// fill picks the newest due window, so that a backlog never delays fresh data. It then goes round
// the others from a cursor, so that none starves behind windows which keep changing, and returns
// the cursor for the next plan.
func (p *rollupPlan) fill(wall, cursor int64) int64 {
	if latest, due := p.table.LatestDue(wall); due {
		p.walk(latest)
	}
	for _, from := range []int64{cursor, math.MinInt64} {
		for due := range p.table.Due(from, wall) {
			if next, stopped := p.walk(due); stopped {
				return next
			}
		}
	}
	return math.MinInt64
}

// walk picks jobs that cover a due span. If the plan fills up, it returns where it stopped.
func (p *rollupPlan) walk(due model.Span) (next int64, stopped bool) {
	for ; due.Min <= due.Max; due.Min++ {
		if p.full() || p.skipped >= maxSkipped {
			return due.Min, true
		}
		if i := slices.IndexFunc(p.taken, p.window(due.Min).Overlaps); i >= 0 {
			due.Min = min(p.taken[i].Max, due.Max)
			continue
		}
		free := due
		for _, taken := range p.taken {
			if taken.Overlaps(free) {
				free.Max = taken.Min - 1
			}
		}
		pick := p.first(free)
		if due.Min = pick.span.Max; p.skips(pick) {
			continue
		}
		p.picked, p.taken = append(p.picked, pick), append(p.taken, pick.span)
		if p.room--; pick.computed {
			p.computeRoom--
		}
	}
	return 0, false
}

// first returns the job that begins a span: its first window, or all the windows up to the next
// file if they hold no data, or a long stretch in which no file begins or ends.
func (p *rollupPlan) first(free model.Span) rollupPick {
	window := p.window(free.Min)
	pick, empty := rollupPick{span: free}, true
	for file := range p.files.Files(model.Selection{Table: p.table.Name, Span: free}) {
		if file.Span.Min > window.Max {
			pick.span.Max = min(pick.span.Max, p.window(file.Span.Min).Min-1)
			break
		}
		empty, pick.unreadable = false, pick.unreadable || !p.owns(file)
		pick.span.Max = min(pick.span.Max, p.window(file.Span.Max).Max)
	}
	pick.computed = !empty && !pick.unreadable
	if windows := uint64(pick.span.Max-free.Min) / uint64(p.table.Rollup.Window); !empty && windows < longStretch {
		pick.span = window
	}
	return pick
}
