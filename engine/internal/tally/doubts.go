package tally

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// doubts holds a partition's cells that may be copies of counted ones. None of them is in the totals.
type doubts struct {
	// mu is for settling, when row groups come in any order.
	mu      sync.Mutex
	byField map[string]*[]cell
	sorted  bool
	// suspects may have copies of them, and so may a group in the span whose record is forgotten. last has added to both.
	suspects map[*countedGroup]bool
	span     model.Span
	last     *countedGroup
}

// doubtRoom returns how many cells may be in doubt. They have a quarter of the memory, and what the totals leave of it.
func (t *Tally) doubtRoom() int64 {
	const mostCells = 16 << 20 // More would save few reads, and make slices that take long to grow.
	return min(t.Memory/4/cellBytes+max(t.Memory-t.size(), 0)/cellBytes, mostCells)
}

// crowded leaves half of the room to the row groups that are being counted.
func (t *Tally) crowded() bool {
	doubted := t.doubted.Load()
	return doubted > 0 && (doubted > t.doubtRoom()/2 || !t.affords(doubted))
}

// checkOverflow gives up early what a provisional repair would: it holds a quarter of the memory in each pass.
func (t *Tally) checkOverflow() error {
	if t.Provisional && t.overflowed.Load()*cellBytes > fewPasses*(t.Memory/4) {
		return model.ErrTooLarge
	}
	return nil
}

// doubt keeps a piece's cells for settling. It spoils the slot instead if there is no room, or no way to settle it.
func (t *Tally) doubt(g *group, s *section, c *Cells, p Piece) {
	if s.doubts == nil {
		s.doubts = &doubts{byField: map[string]*[]cell{}, suspects: map[*countedGroup]bool{}, span: noSpan}
	}
	d := s.doubts
	if d.last != g.counted {
		d.last, d.suspects[g.counted], g.doubtRoom = g.counted, true, t.doubtRoom()
		for _, other := range g.suspect.groups {
			d.suspects[other] = true
		}
	}
	if s.stateOf(p.Slot) != sound || t.doubted.Load() > g.doubtRoom {
		s.spoil(p.Slot)
		t.overflowed.Add(int64(p.To - p.From))
		return
	}
	cells := d.byField[c.Field]
	if cells == nil {
		cells = new([]cell)
		d.byField[c.Field] = cells
	}
	for i := p.From; i < p.To; i++ {
		*cells = append(*cells, cell{c.Times[i], c.Bits[i], 1, s.base() + p.Slot, c.Kind})
	}
	if span := (model.Span{Min: c.Times[p.From], Max: c.Times[p.To-1]}); meet(span, s.ledger.forgotten) {
		d.span = hull(d.span, span)
	}
	t.doubted.Add(int64(p.To - p.From))
}

// settle reads every counted copy of the doubted points again, the doubts themselves included. A point
// with no more copies than doubts has never been in the totals. Partitions are compared side by side.
func (t *Tally) settle(ctx context.Context, reader reading.Reader) (err error) {
	t.doubted.Store(0)
	unread := t.reread(ctx, reader)
	for p := range t.partitions() {
		if p.doubts == nil {
			continue
		}
		for field, cells := range p.doubts.byField {
			late := slices.DeleteFunc(*cells, func(c cell) bool {
				if unread != nil {
					p.spoil(c.slot - p.base())
				}
				return c.rank != 0 || p.stateOf(c.slot-p.base()) == spoiled
			})
			err = cmp.Or(err, t.totalIn(p, field, late, nil))
		}
		p.doubts = nil
	}
	return cmp.Or(err, unread)
}

// reread compares the doubts with the sections that may have copies of them, in any order. A recounted stripe may have its
// rows from other files than the rest, so a group is visited only in the stripes in which it was counted.
func (t *Tally) reread(ctx context.Context, reader reading.Reader) error {
	var stripes StripeSet
	var sources []*Source
	counted := map[*Source]map[int]StripeSet{}
	for p := range t.partitions() {
		if p.doubts == nil || len(p.doubts.byField) == 0 {
			continue
		}
		for _, g := range t.countedIn(p, p.doubts.span) {
			p.doubts.suspects[g] = true
		}
		for g := range p.doubts.suspects {
			if counted[g.source] == nil {
				sources, counted[g.source] = append(sources, g.source), map[int]StripeSet{}
			}
			counted[g.source][g.number] |= p.stripes
		}
		stripes |= p.stripes
	}
	slices.SortFunc(sources, func(a, b *Source) int { return a.File.ID.Compare(b.File.ID) })
	request := reading.Request{Selection: t.Selection, Wants: func(file, group int) bool { return counted[sources[file]][group] != 0 }}
	return t.read(ctx, reader, request, sources, stripes, func(g *group) error {
		for i := range g.sections {
			if s := &g.sections[i]; counted[sources[g.File]][g.Number]&s.stripes != 0 {
				g.compare(s)
			}
		}
		return nil
	})
}

// countedIn returns the groups that may have rows of a partition in a span.
func (t *Tally) countedIn(p *partition, span model.Span) (groups []*countedGroup) {
	for i := 0; i < len(t.counted) && span != noSpan; i++ {
		if g := t.counted[i]; g.stripes&p.stripes != 0 && g.span.Overlaps(span) {
			groups = append(groups, g)
		}
	}
	return groups
}

// compare shows a section's cells to the doubts of its partition.
func (g *group) compare(s *section) {
	d := s.doubts
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.sorted {
		d.sorted = true
		for _, cells := range d.byField {
			*cells = distinct(*cells, func(into *cell, _ cell) { into.rank++ })
		}
	}
	for i := range g.Columns {
		if doubted := d.byField[g.Columns[i].Field]; doubted != nil && !g.Columns[i].Kind.Summarises() {
			s.compare(*doubted, g.cells(s, i))
		}
	}
}

// compare takes one from the rank of a doubt for each copy of it, which may wrap it around.
func (s *section) compare(doubted []cell, c *Cells) {
	at := 0
	for p := range c.Pieces() {
		// Slots mostly come in order, so the search mostly ends where the last piece did.
		first := cell{slot: s.base() + p.Slot, time: c.Times[p.From]}
		if at > 0 && byPoint(doubted[at-1], first) >= 0 || at < len(doubted) && byPoint(doubted[at], first) < 0 {
			at, _ = slices.BinarySearchFunc(doubted, first, byPoint)
		}
		for i := p.From; i < p.To && at < len(doubted) && doubted[at].slot == first.slot; {
			switch d := &doubted[at]; {
			case d.time < c.Times[i]:
				at++
			case d.time > c.Times[i]:
				i++
			default:
				if d.rank--; d.kind != c.Kind || d.bits != c.Bits[i] {
					s.spoil(p.Slot)
				}
				i++
			}
		}
	}
}
