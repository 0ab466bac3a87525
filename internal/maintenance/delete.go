package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxRewrites bounds the files that one job of a delete rewrites.
	maxRewrites = 8
	// revisitRest is the least time between two looks at the deletes that wait for foreign files.
	revisitRest = 2 * time.Second
)

// waitsForForeign reports whether all that is left of a delete is files that cannot be rewritten
// here. It ends when their owner replaces them, or when they expire.
func waitsForForeign(d *jobs.PendingDelete) bool { return d.Record.Foreign > 0 }

// jobOfDelete stands for the work of a pending delete. It collides with each of its jobs.
func jobOfDelete(table string, d *jobs.PendingDelete) *logpb.Job {
	return &logpb.Job{Kind: jobs.Delete, Table: table, MinTime: d.Span.Min, MaxTime: d.Span.Max, Cause: d.Index}
}

// findDelete returns the delete that a job carries out, or nil if it is no longer pending.
func findDelete(view *state.View, job *logpb.Job) *jobs.PendingDelete {
	deletes := view.Jobs().Table(job.Table).Deletes
	if i := slices.IndexFunc(deletes, func(d jobs.PendingDelete) bool { return d.Index == job.Cause }); i >= 0 {
		return &deletes[i]
	}
	return nil
}

// setBlocked records whether a pass met files that this node cannot read. The state's count of them
// will not do: it may be an earlier leader's, while this one is rewriting them.
func (l *leader) setBlocked(job *logpb.Job, blocked bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocked = slices.DeleteFunc(l.blocked, func(other *logpb.Job) bool { return jobs.Collide(job, other) })
	if blocked {
		l.blocked = append(l.blocked, job)
	}
}

// blockedDelete returns a pending delete that this node cannot finish, or nil.
func (l *leader) blockedDelete(view *state.View) *logpb.Job {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; len(l.blocked) > 0; l.blocked = l.blocked[1:] {
		if findDelete(view, l.blocked[0]) != nil {
			return l.blocked[0]
		}
	}
	return nil
}

func (l *leader) deleteHasStalled(view *state.View, table string) bool {
	return slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
		return job.Kind == jobs.Delete && job.Table == table && l.hasStalled(job.Id)
	})
}

// deleteRows makes a pass for the oldest of a table's deletes that can go on.
func (l *leader) deleteRows(ctx context.Context, table string, _ *lane) time.Duration {
	view := l.Replica.View()
	for _, d := range l.unobstructedDeletes(view, table) {
		if waitsForForeign(&d) {
			continue
		}
		if err := l.deletePass(ctx, &meter{view: view}, table, d); err != nil {
			return idleRest
		}
		return 0
	}
	return obstacleRest
}

func (l *leader) revisitDeletes(ctx context.Context, table string, _ *lane) time.Duration {
	files := &meter{view: l.Replica.View()}
	for _, d := range l.unobstructedDeletes(files.view, table) {
		if waitsForForeign(&d) {
			_ = l.deletePass(ctx, files, table, d) // the next turn tries again
		}
	}
	return files.rest(revisitRest)
}

func (l *leader) unobstructedDeletes(view *state.View, table string) []jobs.PendingDelete {
	obstacles := l.obstacles(view, jobs.Delete, table)
	return slices.DeleteFunc(slices.Clone(view.Jobs().Table(table).Deletes), func(d jobs.PendingDelete) bool {
		return slices.ContainsFunc(obstacles, func(job *logpb.Job) bool { return job.Cause == d.Index })
	})
}

// deleteBatch is the work of one job of a pass.
type deleteBatch struct {
	dropped   []*logpb.JobResult_Input
	rewritten []model.File
	// foreign is set in the last batch, to the files that the pass could not rewrite.
	foreign *uint64
}

// deletePass goes once over the files that a delete touches in one view. Later views hold no others.
// A small delete is a single job, so its files and its run change together.
func (l *leader) deletePass(ctx context.Context, files *meter, table string, d jobs.PendingDelete) error {
	pass := deletePass{leader: l, table: table, delete: d, readIndex: files.view.Position().Index}
	var batch deleteBatch
	var foreign uint64
	for file := range files.Files(model.Selection{Table: table, Shard: d.Record.Shard, Span: d.Span}) {
		if !d.Touches(&file) {
			continue
		}
		if len(batch.dropped) == jobs.MaxFiles || len(batch.rewritten) == maxRewrites {
			if err := errors.Join(pass.land(ctx, batch), l.Runtime.Sleep(ctx, batchRest)); err != nil {
				return err
			}
			batch = deleteBatch{}
		}
		switch {
		case d.Covers(&file):
			batch.dropped = append(batch.dropped, jobs.InputOf(file))
		case l.owns(file):
			batch.rewritten = append(batch.rewritten, file)
		default:
			foreign++
		}
	}
	l.setBlocked(jobOfDelete(table, &d), foreign > 0)
	if foreign > 0 && foreign == d.Record.Foreign && len(batch.dropped)+len(batch.rewritten) == 0 {
		return nil
	}
	batch.foreign = &foreign
	return pass.land(ctx, batch)
}

type deletePass struct {
	*leader
	table     string
	delete    jobs.PendingDelete
	readIndex uint64
	// failure is the first file that could not be rewritten. The pass goes on, but cannot end.
	failure error
}

func (p *deletePass) land(ctx context.Context, batch deleteBatch) error {
	job := p.newJob(jobs.Delete, p.table, p.delete.Span, p.delete.Index)
	for _, file := range batch.rewritten {
		p.reserve(job, p.table, file.Shard)
	}
	return p.do(ctx, job, func(ctx context.Context, _ *state.View, job *logpb.Job) effects { return p.prepare(ctx, job, batch) })
}

func (p *deletePass) prepare(ctx context.Context, job *logpb.Job, batch deleteBatch) effects {
	outputs := make([]*model.Output, len(batch.rewritten))
	err := machine.Each(p.Runtime, batch.rewritten, func(i int, file model.File) error {
		output, err := p.rewrite(ctx, job, executeLimit, file)
		if err == nil {
			outputs[i] = &output
		}
		return err
	})
	e := effects{result: &logpb.JobResult{ReadIndex: p.readIndex, Dropped: batch.dropped}}
	for i, file := range batch.rewritten {
		if outputs[i] != nil {
			e.result.Rewritten = append(e.result.Rewritten, jobs.InputOf(file))
			e.addOutput(job.Outputs[i], file.Shard, *outputs[i])
		}
	}
	if p.failure == nil {
		p.failure = err
	}
	switch e.failure = p.failure; {
	case e.failure == nil:
		e.result.Foreign = batch.foreign
	case len(e.result.Dropped)+len(e.result.Rewritten) == 0:
		e.result = nil
	}
	return e
}
