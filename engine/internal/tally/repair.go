package tally

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// fewPasses is how often a provisional repair may read its files.
const fewPasses = 8

// Repair counts the spoiled slots afresh. Sums forget them first, and other totals must hold nothing of them. The sources are the files
// as they are now listed.
//
// Only cells of the same time can overwrite each other. So it sweeps through time, and the cells before
// a row group's horizon are final. If too many overlap to hold, it leaves half to another pass.
func (t *Tally) Repair(ctx context.Context, reader reading.Reader, sources []*Source) error {
	slots := t.Spoiled()
	if len(slots) == 0 {
		return nil
	}
	t.forgetSpoiled()
	t.overflowed.Store(0)
	sources = slices.SortedFunc(slices.Values(sources), func(a, b *Source) int { return cmp.Compare(a.File.Span.Min, b.File.Span.Min) })
	r := repair{Tally: t, passes: []pass{{slots, t.Span}}, limit: max(t.Memory/4/cellBytes, 2)}
	for made := 0; len(r.passes) > 0; made++ {
		if t.Provisional && made+len(r.passes) > fewPasses {
			return model.ErrTooLarge
		}
		r.pass, r.passes = r.passes[0], r.passes[1:]
		if err := r.sweep(ctx, reader, sources); err != nil {
			return err
		}
	}
	for _, slot := range slots {
		if p := t.partitionOf(slot); p != nil {
			p.states[slot-p.base()] = repaired
		}
	}
	return nil
}

// SparingWindow returns a Window with which a new tally of the files would be done sooner than this one's repair, or zero.
// A repair sorts all cells of a spoiled slot, which takes fifty times as long as counting them.
func (t *Tally) SparingWindow(files []*model.File) time.Duration {
	const spoiledFraction, rowsPerSlot, fewestWindows = 8, 32, 4
	var slots, rows, longest uint64
	for p := range t.partitions() {
		slots += uint64(p.index.len())
	}
	if t.Window != 0 || uint64(len(t.Spoiled())) <= slots/spoiledFraction {
		return 0
	}
	first := files[0].Span.Min
	for _, file := range files {
		first = min(first, file.Span.Min)
	}
	for _, file := range files {
		rows, longest = rows+file.Rows, max(longest, uint64(file.Span.Max-first))
	}
	windows := min(rows/slots/rowsPerSlot, uint64(t.Memory/t.Size()/2))
	if windows < fewestWindows {
		return 0
	}
	return time.Duration(longest / windows)
}

func (t *Tally) forgetSpoiled() {
	for p := range t.partitions() {
		if sums, forgets := p.totals.(*Sums); forgets && slices.Contains(p.states, spoiled) {
			sums.Forget(p.spoiled())
			p.result = nil
		}
	}
}

// holders returns the counted files that may have one of the slots, which are in order, and the stripes of those.
func (t *Tally) holders(slots []uint32) (files map[model.ID]bool, stripes StripeSet) {
	files = map[model.ID]bool{}
	own := make([][]uint32, len(t.parts))
	for _, slot := range slots {
		number := t.numberOf(slot)
		own[number] = append(own[number], slot-number<<stripeShift)
	}
	for p := range t.partitions() {
		if len(own[p.number]) == 0 {
			continue
		}
		stripes |= p.stripes
		for _, g := range t.countedIn(p, p.ledger.forgotten) {
			files[g.source.File.ID] = true
		}
		for _, r := range p.ledger.records {
			if id := r.group.source.File.ID; !files[id] && r.hasAny(own[p.number]) {
				files[id] = true
			}
		}
	}
	return files, stripes
}

// pass is some of the spoiled slots, which are neighbours among those, within a span.
type pass struct {
	slots []uint32
	span  model.Span
}

func (p *pass) hasSlot(slot uint32) bool {
	return p.slots[0] <= slot && slot <= p.slots[len(p.slots)-1]
}

type repair struct {
	*Tally
	pass
	passes []pass
	// held has so many cells that are not yet final.
	held         map[string][]cell
	cells, limit int64
	asides       []aside
	// Every cell before final has been counted.
	final int64
}

func (r *repair) sweep(ctx context.Context, reader reading.Reader, sources []*Source) error {
	holders, stripes := r.holders(r.slots)
	sources = slices.DeleteFunc(slices.Clone(sources), func(s *Source) bool {
		return !holders[s.File.ID] && !slices.ContainsFunc(s.CopyOf, func(id model.ID) bool { return holders[id] })
	})
	request := reading.Request{Selection: r.Selection}
	request.Span, request.NoVersions = r.span, false
	if r.final = r.span.Min; len(r.held) != 1 { // A lone field keeps its room, which the last pass has emptied.
		r.held = map[string][]cell{}
	}
	err := r.read(ctx, reader, request, sources, stripes, func(g *group) error {
		if err := g.AwaitTurn(); err != nil {
			return err
		}
		for s := range g.sections {
			for i := range g.Columns {
				r.take(g, &g.sections[s], i, sources[g.File].File.Index)
			}
		}
		if !r.affords(r.cells) {
			r.limit = min(r.limit, max(r.cells, 2))
		}
		if r.cells < r.limit {
			return nil
		}
		r.final = max(r.final, g.Horizon)
		if err := r.flush(func(c cell) bool { return c.time < r.final }); err != nil {
			return err
		}
		for r.cells > r.limit/2 && r.split() {
			r.keep(func(c cell) bool { return r.hasSlot(c.slot) && c.time <= r.span.Max })
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.flush(func(cell) bool { return true })
}

// take holds a column's cells of this pass. A summary goes the same way, so that a split divides both
// alike, but it is never merged with another.
func (r *repair) take(g *group, s *section, column int, version uint64) {
	c := g.cells(s, column)
	held := r.held[c.Field]
	r.cells -= int64(len(held))
	for p := range c.Pieces() {
		if s.stateOf(p.Slot) != spoiled || !r.hasSlot(s.base()+p.Slot) {
			continue
		}
		for i := p.From; i < p.To && c.Times[i] <= r.span.Max; i++ {
			rank := version
			if len(c.offsets) > 0 {
				rank = c.offsets[i]
			} else if len(g.Versions) > 0 {
				rank = g.Versions[g.Columns[column].Row(int(i))]
			}
			held = append(held, cell{c.Times[i], c.Bits[i], rank, s.base() + p.Slot, c.Kind})
			if c.scatters != nil {
				r.setAside(&held[len(held)-1], aside{scatter: c.scatters[i]})
			} else if c.details != nil {
				r.setAside(&held[len(held)-1], aside{detail: c.details[i]})
			}
		}
	}
	r.held[c.Field], r.cells = held, r.cells+int64(len(held))
}

func (r *repair) setAside(c *cell, a aside) {
	c.rank, r.asides = uint64(len(r.asides)), append(r.asides, a)
}

// flush counts the held cells that are final, and lets go of them.
func (r *repair) flush(final func(cell) bool) error {
	for field, held := range r.held {
		values, summaries := make([]cell, 0, len(held)), []cell(nil)
		for _, c := range held {
			switch {
			case !final(c):
			case c.kind.Summarises():
				summaries = append(summaries, c)
			default:
				values = append(values, c)
			}
		}
		slices.SortFunc(summaries, func(a, b cell) int { return cmp.Or(byPoint(a, b), cmp.Compare(a.rank, b.rank)) })
		values = distinct(values, func(into *cell, other cell) {
			if other.rank > into.rank {
				*into = other
			}
		})
		if err := cmp.Or(r.total(field, values, nil), r.total(field, summaries, r.asides)); err != nil {
			return err
		}
	}
	r.keep(func(c cell) bool { return !final(c) })
	return nil
}

func (r *repair) keep(wanted func(cell) bool) {
	asides := r.asides
	r.cells, r.asides = 0, nil
	for field, held := range r.held {
		r.held[field] = slices.DeleteFunc(held, func(c cell) bool { return !wanted(c) })
		r.cells += int64(len(r.held[field]))
		for i, c := range r.held[field] {
			if r.hasAside(c.kind) {
				r.setAside(&r.held[field][i], asides[c.rank])
			}
		}
	}
}

// split leaves half of the slots to a later pass, or half of the last one's time. It fails at a single point.
func (r *repair) split() bool {
	rest := pass{r.slots, model.Span{Min: r.final, Max: r.span.Max}}
	if half := len(r.slots) / 2; half > 0 {
		r.slots, rest.slots = r.slots[:half], r.slots[half:]
		r.passes = append(r.passes, rest)
		return true
	}
	first, last := r.span.Max, r.final
	for _, held := range r.held {
		for _, c := range held {
			first, last = min(first, c.time), max(last, c.time)
		}
	}
	if first >= last {
		return false
	}
	r.span.Max = first + int64(uint64(last-first)/2)
	rest.span.Min = r.span.Max + 1
	r.passes = append(r.passes, rest)
	return true
}
