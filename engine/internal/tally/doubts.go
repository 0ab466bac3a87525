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
	spans   spansByValue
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

// doubt keeps a piece's cells for settling. It spoils the slot instead if there is no room, or no way to settle it.
func (t *Tally) doubt(g *group, in *partition, c *Cells, p Piece) {
	if in.stateOf(p.Slot) != sound || g.doubted > max(g.doubtRoom, 0) {
		in.spoil(p.Slot)
		return
	}
	if g.doubted == 0 {
		g.doubtRoom = t.doubtRoom() - t.doubted.Load()
	}
	if in.doubts == nil {
		in.doubts = &doubts{byField: map[string]*[]cell{}, spans: spansByValue{}}
	}
	cells := in.doubts.byField[c.Field]
	if cells == nil {
		cells = new([]cell)
		in.doubts.byField[c.Field] = cells
	}
	for i := p.From; i < p.To; i++ {
		*cells = append(*cells, cell{c.Times[i], c.Bits[i], 1, p.Slot, c.Kind})
	}
	at, span := &g.doubtful, model.Span{Min: c.Times[p.From], Max: c.Times[p.To-1]}
	if t.Striping.Tag != "" {
		in.doubts.spans.include(hashOf(in.index.seriesOf(p.Slot).Tag(t.Striping.Tag)), span)
	}
	if at.stripes != 0 {
		span = hull(at.span, span)
	}
	at.cohorts.add(in.index.cohortOf(p.Slot))
	at.stripes, at.span, g.doubted = at.stripes|in.stripes, span, g.doubted+int64(p.To-p.From)
}

// noteDoubts records where the sections that a visit has counted had some.
func (t *Tally) noteDoubts(g *group) {
	if g.doubtful.stripes != 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.doubtful = append(t.doubtful, g.doubtful)
	}
}

// settle reads every counted copy of the doubted points again, the doubts themselves included. A point
// with no more copies than doubts has never been in the totals. Partitions are compared side by side.
func (t *Tally) settle(ctx context.Context, reader reading.Reader) (err error) {
	places := t.doubtful
	t.doubtful = nil
	if t.doubted.Store(0); len(places) == 0 {
		return nil
	}
	unread := t.reread(ctx, reader, places, (*group).compare)
	for p := range t.partitions() {
		if p.doubts == nil {
			continue
		}
		for field, cells := range p.doubts.byField {
			late := slices.DeleteFunc(*cells, func(c cell) bool {
				if unread != nil {
					p.spoil(c.slot)
				}
				return c.rank != 0 || p.stateOf(c.slot) == spoiled
			})
			err = cmp.Or(err, p.total(field, late))
		}
		p.doubts = nil
	}
	return cmp.Or(err, unread)
}

// reread visits the counted sections that may overlap one of the places, in any order. A recounted stripe may have its
// rows from other files than the rest, so a group is visited only in the stripes in which it was counted.
func (t *Tally) reread(ctx context.Context, reader reading.Reader, places []place, visit func(*group, *section)) error {
	var stripes StripeSet
	for i := range places {
		stripes |= places[i].stripes
	}
	doubted := spansByValue{}
	for p := range t.partitions() {
		if p.doubts != nil {
			for value, span := range p.doubts.spans {
				doubted.include(value, span)
			}
		}
	}
	var sources []*Source
	counted := map[*Source]map[int]StripeSet{}
	for i := range t.counted {
		if g := &t.counted[i]; slices.ContainsFunc(places, func(p place) bool { return p.overlaps(&g.place) }) && g.sightings.mayHave(doubted) {
			if counted[g.source] == nil {
				sources, counted[g.source] = append(sources, g.source), map[int]StripeSet{}
			}
			counted[g.source][g.number] |= g.stripes
		}
	}
	request := reading.Request{Selection: t.Selection, Wants: func(file, group int) bool { return counted[sources[file]][group] != 0 }}
	return t.read(ctx, reader, request, sources, stripes&t.Kept(), func(g *group) error {
		for i := range g.sections {
			if s := &g.sections[i]; counted[sources[g.File]][g.Number]&s.stripes != 0 {
				visit(g, s)
			}
		}
		return nil
	})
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
	for _, p := range c.Pieces {
		// Slots mostly come in order, so the search mostly ends where the last piece did.
		first := cell{slot: p.Slot, time: c.Times[p.From]}
		if at > 0 && byPoint(doubted[at-1], first) >= 0 || at < len(doubted) && byPoint(doubted[at], first) < 0 {
			at, _ = slices.BinarySearchFunc(doubted, first, byPoint)
		}
		for i := p.From; i < p.To && at < len(doubted) && doubted[at].slot == p.Slot; {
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
