package plan

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxRewrites bounds the files that one job rewrites.
	MaxRewrites = 32
	// stepFiles bounds the files that one step of a pass lists.
	stepFiles = 2 * jobs.MaxFiles
	// revisitRest is the least time between two passes for a delete that waits for foreign files.
	revisitRest = 2 * time.Second
)

// pass is one walk over the files that a delete may touch. It waits for none of its jobs, and trusts
// none: only a walk that finds all that is left in one job, or nothing, finishes the delete.
type pass struct {
	delete uint64
	cursor catalog.Cursor
	// spread is set once the walk has left files to an earlier job. foreign counts those that no job can take.
	spread  bool
	foreign uint64
	// A pass that has ended keeps the next from starting before restsUntil.
	ended      bool
	read       int
	restsUntil time.Duration
}

func rewrites(t *jobs.Table) bool { return len(t.Deletes) > 0 }

// planRewrites lets the passes of a table take steps in turn, so that a long one holds up no other.
func planRewrites(t *turn) {
	lane, pending := t.lane, map[uint64]*jobs.PendingDelete{}
	for i := range t.table.Deletes {
		pending[t.table.Deletes[i].Index] = &t.table.Deletes[i]
	}
	served := map[uint64]bool{}
	lane.passes = slices.DeleteFunc(lane.passes, func(p *pass) bool {
		served[p.delete] = pending[p.delete] != nil && (!p.ended || t.now < p.restsUntil)
		return !served[p.delete]
	})
	for _, d := range t.table.Deletes {
		if !served[d.Index] {
			lane.passes = append(lane.passes, &pass{delete: d.Index})
		}
	}
	for range lane.passes {
		if t.unfinished = t.unfinished || t.read >= roundCost; t.read >= roundCost {
			return
		}
		p := lane.passes[0]
		obstructed := slices.ContainsFunc(t.taken, func(job *logpb.Job) bool { return job.Cause == p.delete })
		if !p.ended && !obstructed && !p.step(t, pending[p.delete]) {
			return
		}
		if p.ended && t.now < p.restsUntil {
			t.dueAt(t.view.Clock().Wall + int64(p.restsUntil-t.now))
		}
		lane.passes = append(lane.passes[1:], p)
	}
}

// step offers the next job of the pass. If there is no room for it, the pass stays where it was.
func (p *pass) step(t *turn, d *jobs.PendingDelete) (room bool) {
	job, next := t.newJob(d.Span, d.Index), *p
	next.ended = true
	for file := range t.counted(t.view.FilesAfter(model.Selection{Table: t.table.Name, Shard: d.Record.Shard, Span: d.Span}, p.cursor)) {
		if next.read-p.read == stepFiles || d.Touches(&file) && !job.hasRoomFor(file) {
			next.ended = false
			break
		}
		next.cursor, next.read = catalog.CursorAt(file), next.read+1
		switch {
		case !d.Touches(&file):
		case d.Covers(&file):
			job.Drop = append(job.Drop, file)
		case t.owns(file):
			job.addRewrite(file)
		default:
			next.foreign++
		}
	}
	idle := len(job.Drop)+len(job.Rewrite) == 0
	if next.ended && !p.spread && (!idle || next.foreign == 0 || next.foreign != d.Record.Foreign) {
		job.Foreign = new(next.foreign)
	}
	if len(job.Drop) == jobs.MaxFiles {
		job.rest = batchRest
	}
	switch {
	case !idle || job.Foreign != nil:
		if next.spread = true; !t.offer(job) {
			return false
		}
	case next.ended && !p.spread:
		next.restsUntil = t.now + revisitRest + time.Duration(next.read)*filePause
	default:
		t.unfinished = true
	}
	if *p = next; p.ended {
		t.kind.setBlocked(RecordOf(t.table.Name, d), p.foreign > 0)
	}
	return true
}

func (j *Job) hasRoomFor(file model.File) bool {
	return len(j.Drop)+len(j.Rewrite) < jobs.MaxFiles && len(j.Rewrite) < MaxRewrites && j.Budget.Memory+MemoryFor(file.Bytes) <= jobMemory
}

func (j *Job) addRewrite(file model.File) {
	j.Rewrite, j.Outputs = append(j.Rewrite, file), append(j.Outputs, Place{file.Table, file.Shard})
	j.Budget.Memory += MemoryFor(file.Bytes)
}

// setBlocked records whether a pass met files that this node cannot read. The state's count of them
// will not do: it may be an earlier leader's, while this one is rewriting them.
func (k *kind) setBlocked(record *logpb.Job, blocked bool) {
	i := slices.IndexFunc(k.blocked, func(other *logpb.Job) bool { return jobs.Collide(record, other) })
	switch {
	case blocked && i < 0:
		k.blocked = append(k.blocked, record)
	case !blocked && i >= 0:
		k.blocked = slices.Delete(k.blocked, i, i+1)
	}
}

// Blocked returns the record of a pending delete that this node cannot finish, or nil.
func (p *Planner) Blocked(view *state.View) *logpb.Job {
	for _, k := range p.kinds {
		for ; len(k.blocked) > 0; k.blocked = k.blocked[1:] {
			if DeleteOf(view, k.blocked[0]) != nil {
				return k.blocked[0]
			}
		}
	}
	return nil
}

// RecordOf stands for the work of a pending delete. It collides with each of its jobs.
func RecordOf(table string, d *jobs.PendingDelete) *logpb.Job {
	return &logpb.Job{Kind: jobs.Delete, Table: table, MinTime: d.Span.Min, MaxTime: d.Span.Max, Cause: d.Index}
}

// DeleteOf returns the delete that a job carries out, or nil if it is no longer pending.
func DeleteOf(view *state.View, job *logpb.Job) *jobs.PendingDelete {
	deletes := view.Jobs().Table(job.Table).Deletes
	if i := slices.IndexFunc(deletes, func(d jobs.PendingDelete) bool { return d.Index == job.Cause }); i >= 0 {
		return &deletes[i]
	}
	return nil
}
