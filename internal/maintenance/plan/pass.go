package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// stepFiles bounds the files that one step of a pass lists.
	stepFiles = 2 * jobs.MaxFiles
	// After a pass that could do nothing, the next waits heldRest for other jobs, or foreignRest for the owner
	// of foreign files.
	heldRest    = 250 * time.Millisecond
	foreignRest = 2 * time.Second
)

// pass is one walk over the files that some deletes may touch. It waits for none of its jobs, and trusts
// none: a delete is finished only by a walk that finds all that is left of it in its last job, or nothing.
// So a file that fails or hangs holds up only the deletes that touch it.
type pass struct {
	span    model.Span
	tallies []tally // by index
	// began is the index of the view in which the walk started.
	began  uint64
	cursor catalog.Cursor
	read   int

	// A pass that has ended keeps the next from starting before restsUntil, and before idlesUntil unless
	// one of the lane's jobs has ended. Neither is set if it has worked.
	ended, worked          bool
	restsUntil, idlesUntil time.Duration
}

// tally is what a walk has seen of one delete.
type tally struct {
	delete uint64
	// left is set if it touches a file that another job has, and taken if one that this step's job has.
	left, taken bool
	// foreign counts the files that no job of this node can take.
	foreign uint64
}

// startPasses gives a pass to each pending delete that has none. Deletes of about the same reach share one,
// and wait for such a pass to end if it is under way, since its copies serve them too. A narrow delete
// never waits for a wide one.
func (t *turn) startPasses() {
	lane, served := t.lane, map[uint64]bool{}
	lane.passes = slices.DeleteFunc(lane.passes, func(p *pass) bool {
		p.tallies = slices.DeleteFunc(p.tallies, func(n tally) bool { return pending(t.table, n.delete) == nil })
		if len(p.tallies) == 0 || p.ended && t.now >= max(p.restsUntil, p.idlesUntil) {
			return true
		}
		for _, n := range p.tallies {
			served[n.delete] = true
		}
		return false
	})
	extent, _ := t.view.Catalog().Extent(t.name)
	for at, final := range t.table.FinalDeletes() {
		d := *final
		if served[d.Index] {
			continue
		}
		served[d.Index] = true
		for _, twin := range t.table.Deletes[at+1:] { // one entry may make several revisions
			if twin.Index != d.Index {
				break
			}
			d.Span = spans.Hull(d.Span, twin.Span)
		}
		i := slices.IndexFunc(lane.passes, func(p *pass) bool { return !p.ended && alike(p.span, d.Span, extent) })
		switch {
		case i < 0:
			lane.passes = append(lane.passes, &pass{span: d.Span, tallies: []tally{{delete: d.Index}}})
		case lane.passes[i].began == 0:
			p := lane.passes[i]
			p.span, p.tallies = spans.Hull(p.span, d.Span), append(p.tallies, tally{delete: d.Index})
			slices.SortFunc(p.tallies, func(a, b tally) int { return cmp.Compare(a.delete, b.delete) })
		}
	}
}

// alike reports whether one walk over both spans is at most twice as long as a walk over either.
func alike(a, b, extent model.Span) bool {
	if !a.Overlaps(extent) || !b.Overlaps(extent) {
		return false
	}
	length := func(span model.Span) uint64 {
		span = spans.Clip(span, extent)
		return uint64(span.Max - span.Min)
	}
	return length(spans.Hull(a, b))/2 <= min(length(a), length(b))
}

// step offers the next job of the pass. If there is no room for it, the pass stays where it was.
func (p *pass) step(t *rewriteTurn) (room bool) {
	next := *p
	next.tallies, next.began, next.ended = slices.Clone(p.tallies), cmp.Or(p.began, t.view.Position().Index), true
	job := t.newJob(p.span, p.tallies[0].delete)
	for file := range t.counted(t.view.ForPlanning().FilesAfter(model.Selection{Table: t.name, Span: p.span}, p.cursor)) {
		if next.read-p.read == stepFiles || !next.visit(t, job, file) {
			next.ended = false
			break
		}
		next.cursor, next.read = catalog.CursorAt(file), next.read+1
	}
	next.conclude(t, job)
	idle := len(job.Drop)+len(job.Rewrite)+len(job.Passes) == 0
	if next.worked = p.worked || !idle; !idle && !t.offerRewrite(job) {
		return false
	}
	if next.ended && !next.worked {
		next.restsUntil = t.now + time.Duration(next.read)*filePause
		if next.idlesUntil = t.now + foreignRest; slices.ContainsFunc(next.tallies, func(n tally) bool { return n.left }) {
			next.idlesUntil = t.now + heldRest
		}
	}
	// A pass that has ended with a job is followed by another when that ends.
	t.unfinished = t.unfinished || !next.ended || idle
	*p = next
	return true
}

// visit adds a file to the job if it should and can, and reports false if the job is full.
func (p *pass) visit(t *rewriteTurn, job *Job, file model.File) bool {
	var touching []*tally
	for _, d := range file.PendingDeletes {
		if i, found := slices.BinarySearchFunc(p.tallies, d.Index, func(n tally, index uint64) int { return cmp.Compare(n.delete, index) }); found {
			touching = append(touching, &p.tallies[i])
		}
	}
	if len(touching) == 0 {
		return true
	}
	fate := t.fateOf(&file)
	if (fate == dropped || fate == rewritten) && !job.hasRoomFor(file, t.memory) {
		return false
	}
	switch fate {
	case dropped:
		job.Drop = append(job.Drop, file)
	case rewritten:
		job.addRewrite(file, partsOf(t.view, &file, t.memory), t.memory)
	default:
	}
	for _, n := range touching {
		n.left, n.taken = n.left || fate == held, n.taken || fate == dropped || fate == rewritten
		if fate == foreign {
			n.foreign++
		}
	}
	return true
}

// conclude ends a step. If the walk has ended too, the job reports on each delete that it leaves to no other.
func (p *pass) conclude(t *rewriteTurn, job *Job) {
	for i := range p.tallies {
		n := &p.tallies[i]
		if p.ended {
			d := pending(t.table, n.delete)
			n.left = n.left || n.foreign == 0 && t.view.Jobs().AwaitsRollup(t.name, d)
			t.kind.setBlocked(RecordOf(t.name, d), n.foreign > 0)
			if news := n.taken || n.foreign == 0 || n.foreign != d.Record.Foreign; news && !n.left {
				job.Passes = append(job.Passes, &logpb.JobResult_Pass{Delete: n.delete, Foreign: n.foreign})
			}
		}
		n.left, n.taken = n.left || n.taken, false
	}
	job.ListedAt = p.began
}
