package maintenance

import (
	"context"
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
)

// rollUp opens a table's due rollups, and leaves each to a task of its own.
func (l *leader) rollUp(ctx context.Context, table string, lane *lane) time.Duration {
	view := l.Replica.View()
	t := view.Jobs().Table(table)
	if !active(t.Rollup) {
		return idleRest
	}
	plan := newRollupPlan(t, view, l.owns, view.Jobs().Open(), l.obstacles(view, jobs.Rollup, table))
	lane.cursor = plan.fill(view.Clock().Wall, lane.cursor)
	if len(plan.picked) == 0 {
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
func (l *leader) prepareRollup(ctx context.Context, view *state.View, job *logpb.Job) effects {
	t, span := view.Jobs().Table(job.Table), jobs.SpanOf(job)
	if t.Rollup.GetIndex() != job.Cause {
		return effects{}
	}
	task := model.RollupTask{Table: job.Table, Into: t.Rollup.Into, Window: time.Duration(t.Rollup.Window), Span: span}
	e := effects{result: &logpb.JobResult{InputIndex: t.InputIndex(span)}}
	for file := range view.Files(model.Selection{Table: job.Table, Span: span}) {
		if e.result.Inputs++; l.owns(file) {
			task.Inputs = append(task.Inputs, file)
		}
	}
	switch {
	case len(task.Inputs) == 0:
		return e
	case len(job.Outputs) == 0: // the first readable file arrived after the plan
		return effects{}
	}
	output, err := l.executeInTurn(ctx, func(ctx context.Context, objects model.Objects) (model.Output, error) {
		return l.Executor.Rollup(ctx, objects, task)
	})
	if err != nil {
		return effects{failure: err}
	}
	e.addOutput(job.Outputs[0], model.RollupShard, output)
	return e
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
}

type rollupPick struct {
	span     model.Span
	computed bool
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
		if p.full() {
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
		p.picked, p.taken = append(p.picked, pick), append(p.taken, pick.span)
		if p.room--; pick.computed {
			p.computeRoom--
		}
		due.Min = pick.span.Max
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
		empty, pick.computed = false, pick.computed || p.owns(file)
		pick.span.Max = min(pick.span.Max, p.window(file.Span.Max).Max)
	}
	if windows := uint64(pick.span.Max-free.Min) / uint64(p.table.Rollup.Window); !empty && windows < longStretch {
		pick.span = window
	}
	return pick
}
