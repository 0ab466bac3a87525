package plan

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxRewrites bounds the files that one job rewrites, and mostParts the outputs of each.
	MaxRewrites = 32
	mostParts   = jobs.MaxFiles / MaxRewrites
)

func rewrites(t *tables.Table) bool {
	for range t.FinalDeletes() {
		return true
	}
	return false
}

// rewriteTurn picks the files from which hidden rows are to be removed.
type rewriteTurn struct {
	*turn
	// busy holds the files that a job has, and backingOff those of a job that has failed.
	busy, backingOff map[model.ID]bool
}

// planRewrites lets the passes of a table take steps in turn, so that a long one holds up no other.
func planRewrites(turn *turn) {
	t, lane := &rewriteTurn{turn: turn}, turn.lane
	if t.startPasses(); len(lane.passes)+len(lane.wide) == 0 {
		return
	}
	t.noteFiles()
	t.offerTrims()
	for range lane.passes {
		if t.read >= roundCost {
			t.unfinished = true
			return
		}
		p := lane.passes[0]
		if !p.ended && !t.obstructs(p) && !p.step(t) {
			return
		}
		if until := max(p.restsUntil, p.idlesUntil); p.ended && t.now < until {
			t.dueAt(t.view.Clock().Wall + int64(until-t.now))
		}
		lane.passes = append(lane.passes[1:], p)
	}
}

// obstructs reports whether a pass must wait, because a job of its own would collide with the next. That is one
// which names no file, since it only drops.
func (t *rewriteTurn) obstructs(p *pass) bool {
	return slices.ContainsFunc(t.taken, func(job *logpb.Job) bool { return len(job.Inputs) == 0 && job.Cause == p.tallies[0].delete })
}

func (t *rewriteTurn) noteFiles() {
	t.busy, t.backingOff = map[model.ID]bool{}, map[model.ID]bool{}
	for _, job := range t.taken {
		files := t.backingOff
		if t.view.Jobs().Job(job.Id) != nil {
			files = t.busy
		}
		for _, id := range job.Inputs {
			files[model.ID(id)] = true
		}
	}
	for _, job := range t.lane.running {
		t.hold(job)
	}
}

func (t *rewriteTurn) hold(job *Job) {
	for _, files := range [][]model.File{job.Drop, job.Rewrite} {
		for i := range files {
			t.busy[files[i].ID] = true
		}
	}
}

// fate is what can be done now about a file with hidden rows.
type fate int

const (
	dropped fate = iota
	rewritten
	held    // by another job, or until a back-off has passed
	foreign // this node cannot read it
)

// fateOf is for a file that a delete touches.
func (t *rewriteTurn) fateOf(file *model.File) fate {
	switch {
	case t.busy[file.ID]:
		return held
	case t.table.HidesAll(file):
		return dropped
	case !t.owns(*file):
		return foreign
	case t.backingOff[file.ID]:
		return held
	}
	return rewritten
}

// trim passes on the files of a table from which retention wants the expired rows cut out.
func (p *Planner) trim(table string, wide []model.File) {
	if len(wide) > 0 {
		p.rewrites.lane(table).wide = wide
		p.rewrites.queue.wake(table)
	}
}

// offerTrims forgets what there is no room for, since retention will find it again.
func (t *rewriteTurn) offerTrims() {
	job := t.newJob(model.Span{}, 0)
	for _, file := range t.lane.wide {
		switch fate := t.fateOf(&file); {
		case fate == dropped:
			job.Drop = append(job.Drop, file)
		case fate == rewritten && job.hasRoomFor(file, t.memory):
			job.addRewrite(file, partsOf(t.view, &file, t.memory), t.memory)
		}
	}
	if t.lane.wide = nil; len(job.Drop)+len(job.Rewrite) > 0 {
		t.offerRewrite(job)
	}
}

// offerRewrite names a job's files in its record, so that a failure is held against them alone.
func (t *rewriteTurn) offerRewrite(job *Job) bool {
	if len(job.Drop) == jobs.MaxFiles {
		job.rest = batchRest
	}
	if len(job.Rewrite) > 0 {
		for _, file := range job.Rewrite {
			job.Record.Inputs = append(job.Record.Inputs, file.ID.Bytes())
		}
		hull := jobs.HullOf(job.Rewrite)
		job.Record.MinTime, job.Record.MaxTime = hull.Min, hull.Max
	}
	lane := t.lane
	job.ended = func(Outcome, time.Duration) {
		for _, p := range lane.passes {
			p.idlesUntil = 0
		}
	}
	if !t.offer(job) {
		return false
	}
	t.hold(job)
	return true
}

func (j *Job) hasRoomFor(file model.File, memory Pool) bool {
	return len(j.Drop)+len(j.Rewrite) < jobs.MaxFiles && len(j.Rewrite) < MaxRewrites && j.Budget.Memory+memory.MemoryFor(file.Bytes) <= memory.jobMemory()
}

// outputsFor returns how many outputs the copy of a file may have. Each is held in memory until it is whole. An adopted
// file may have gigabytes, and a merged one follows the memory of its compactor.
func (p Pool) outputsFor(file *model.File) int {
	const leastBytes, adoptedBytes = 4 << 20, 64 << 20
	each := max(p.windowMemory(), leastBytes)
	if model.IsAlias(file.Key) {
		each = min(each, adoptedBytes)
	}
	return int(min(file.Bytes/uint64(each)+1, mostParts))
}

// partsOf is outputsFor, unless the last attempt has shown that too few. Only a read tells how large the copy of an
// adopted file is, which may hold once in a dictionary what the copy spells out for every row.
func partsOf(view *state.View, file *model.File, memory Pool) int {
	for setback := range view.Jobs().Setbacks(jobs.Clock(view.Clock())) {
		named := slices.ContainsFunc(setback.Job.Inputs, func(id []byte) bool { return bytes.Equal(id, file.ID[:]) })
		if named && strings.Contains(setback.Failure, model.ErrCopyTooLarge.Error()) {
			return mostParts
		}
	}
	return memory.outputsFor(file)
}

func (j *Job) addRewrite(file model.File, parts int, memory Pool) {
	j.Rewrite, j.Parts = append(j.Rewrite, file), append(j.Parts, parts)
	j.Outputs = append(j.Outputs, slices.Repeat([]Place{{file.Table, file.Shard}}, parts)...)
	j.Budget.Memory += memory.MemoryFor(file.Bytes)
}

// setBlocked records whether a pass met files that this node cannot read. The state's count of them
// will not do: it may be an earlier leader's, while this one is rewriting them.
func (k *kind) setBlocked(record *logpb.Job, blocked bool) {
	i := slices.IndexFunc(k.blocked, func(other *logpb.Job) bool { return other.Cause == record.Cause && other.Table == record.Table })
	switch {
	case blocked && i < 0:
		k.blocked = append(k.blocked, record)
	case !blocked && i >= 0:
		k.blocked = slices.Delete(k.blocked, i, i+1)
	}
}

// Blocked returns the record of a pending delete that this node cannot finish, or nil.
func (p *Planner) Blocked(view *state.View) *logpb.Job {
	for k := p.rewrites; len(k.blocked) > 0; k.blocked = k.blocked[1:] {
		if record := k.blocked[0]; pending(view.Jobs().Table(record.Table), record.Cause) != nil {
			return record
		}
	}
	return nil
}

// RecordOf stands for all the work of a pending delete.
func RecordOf(table string, d *tables.PendingDelete) *logpb.Job {
	return &logpb.Job{Kind: jobs.Delete, Table: table, MinTime: d.Span.Min, MaxTime: d.Span.Max, Cause: d.Index}
}

// pending returns the delete that was saved at an index, or nil if it is no longer pending.
func pending(t *tables.Table, index uint64) *tables.PendingDelete {
	i, found := slices.BinarySearchFunc(t.Deletes, index, func(d tables.PendingDelete, index uint64) int { return cmp.Compare(d.Index, index) })
	if !found {
		return nil
	}
	return &t.Deletes[i]
}
