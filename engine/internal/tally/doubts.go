package tally

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// doubts holds the cells that were behind their fronts. None of them is in the totals.
type doubts struct {
	byField map[string][]cell
	// places has one for each row group that had some.
	places []place
}

// doubt adds to those of one row group. It spoils the slot instead if there is no room, or no way to settle it.
func (t *Tally) doubt(d *doubts, in *partition, c *Cells, p Piece) {
	if in.stateOf(p.Slot) != sound || t.doubted.Load()*cellBytes > t.Memory/4 {
		in.spoil(p.Slot)
		return
	}
	span := model.Span{Min: c.Times[p.From], Max: c.Times[p.To-1]}
	if d.byField == nil {
		*d = doubts{map[string][]cell{}, []place{{span: span}}}
	}
	cells := d.byField[c.Field]
	for i := p.From; i < p.To; i++ {
		cells = append(cells, cell{c.Times[i], c.Bits[i], 1, p.Slot, c.Kind})
	}
	d.byField[c.Field] = cells
	t.doubted.Add(int64(p.To - p.From))
	at := &d.places[0]
	at.cohorts.add(in.index.cohortOf(p.Slot))
	at.stripes, at.span = at.stripes|in.stripes, model.Span{Min: min(at.span.Min, span.Min), Max: max(at.span.Max, span.Max)}
}

// keepDoubts takes over those of a row group that has been counted.
func (t *Tally) keepDoubts(g *group) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.doubts.byField == nil {
		t.doubts = g.doubts
		return
	}
	for field, cells := range g.doubts.byField {
		t.doubts.byField[field] = append(t.doubts.byField[field], cells...)
	}
	t.doubts.places = append(t.doubts.places, g.doubts.places...)
}

// settle reads every counted copy of the doubted points again, the doubts themselves included. A point
// with no more copies than doubts has never been in the totals.
func (t *Tally) settle(ctx context.Context, reader reading.Reader) error {
	d := t.doubts
	t.doubts = doubts{}
	if t.doubted.Store(0); d.byField == nil {
		return nil
	}
	for field, cells := range d.byField {
		d.byField[field] = distinct(cells, func(into *cell, _ cell) { into.rank++ })
	}
	unread := t.reread(ctx, reader, d.places, func(g *group, s *section) {
		for i := range g.Columns {
			if doubted := d.byField[g.Columns[i].Field]; doubted != nil && !g.Columns[i].Kind.Summarises() {
				s.compare(doubted, g.cells(s, i))
			}
		}
	})
	for field, cells := range d.byField {
		cells = slices.DeleteFunc(cells, func(c cell) bool {
			p := t.partitionOf(c.slot)
			if p != nil && unread != nil {
				p.spoil(c.slot)
			}
			return p == nil || c.rank != 0 || p.stateOf(c.slot) == spoiled
		})
		if err := t.total(field, cells); err != nil {
			return err
		}
	}
	return unread
}

// reread visits the counted sections that may overlap one of the places. A recounted stripe may have its rows from
// other files than the rest, so a group is visited only in the stripes in which it was counted.
func (t *Tally) reread(ctx context.Context, reader reading.Reader, places []place, visit func(*group, *section)) error {
	var stripes StripeSet
	for i := range places {
		stripes |= places[i].stripes
	}
	var sources []*Source
	counted := map[*Source]map[int]StripeSet{}
	for i := range t.counted {
		if g := &t.counted[i]; slices.ContainsFunc(places, func(p place) bool { return p.overlaps(&g.place) }) {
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

// compare takes one from the rank of a doubt for each copy of it, which may wrap it around.
func (s *section) compare(doubted []cell, c *Cells) {
	for _, p := range c.Pieces {
		at, _ := slices.BinarySearchFunc(doubted, cell{slot: p.Slot, time: c.Times[p.From]}, byPoint)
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
