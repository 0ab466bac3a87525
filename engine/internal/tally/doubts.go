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
	cells   int64
	// places has one for each row group that had some. The last may be open.
	places []place
	open   bool
}

func (d *doubts) endGroup() { d.open = false }

func (d *doubts) size() int64 { return d.cells * cellBytes }

// doubt spoils the slot instead if there is no room, or no way to settle it.
func (t *Tally) doubt(c *Cells, p Piece) {
	d := &t.doubts
	if t.stateOf(p.Slot) != sound || d.size() > t.Memory/4 {
		t.spoil(p.Slot)
		return
	}
	if d.byField == nil {
		d.byField = map[string][]cell{}
	}
	cells := d.byField[c.Field]
	for i := p.From; i < p.To; i++ {
		cells = append(cells, cell{c.Times[i], c.Bits[i], 1, p.Slot, c.Kind})
	}
	d.byField[c.Field], d.cells = cells, d.cells+int64(p.To-p.From)
	span := model.Span{Min: c.Times[p.From], Max: c.Times[p.To-1]}
	if !d.open {
		d.places, d.open = append(d.places, place{span: span}), true
	}
	last := &d.places[len(d.places)-1]
	last.cohorts.add(t.index.cohortOf(p.Slot))
	last.span = model.Span{Min: min(last.span.Min, span.Min), Max: max(last.span.Max, span.Max)}
}

// settle reads every counted copy of the doubted points again, the doubts themselves included. A point
// with no more copies than doubts has never been in the totals.
//
// Doubts that arise meanwhile are settled apart. They rightly take these for counted.
func (t *Tally) settle(ctx context.Context, reader reading.Reader) error {
	t.mu.Lock()
	d, counted := t.doubts, t.counted
	t.doubts = doubts{}
	t.mu.Unlock()
	if d.cells == 0 {
		return nil
	}
	for field, cells := range d.byField {
		d.byField[field] = distinct(cells, func(into *cell, _ cell) { into.rank++ })
	}
	request, sources := t.requestFor(counted, d.places)
	unread := t.read(ctx, reader, request, sources, func(g *group) error {
		for i := range g.Columns {
			if doubted := d.byField[g.Columns[i].Field]; doubted != nil && !g.Columns[i].Kind.Summarises() {
				t.compare(doubted, g.cells(i))
			}
		}
		return nil
	})

	t.mu.Lock()
	defer t.mu.Unlock()
	for field, cells := range d.byField {
		cells = slices.DeleteFunc(cells, func(c cell) bool {
			if unread != nil {
				t.spoil(c.slot)
			}
			return c.rank != 0 || t.stateOf(c.slot) == spoiled
		})
		if err := t.total(field, cells); err != nil {
			return err
		}
	}
	return unread
}

// requestFor asks for the counted groups that overlap one of the places.
func (t *Tally) requestFor(counted []countedGroup, places []place) (reading.Request, []*Source) {
	var sources []*Source
	numbers := map[*Source][]int{}
	for i := range counted {
		if g := &counted[i]; slices.ContainsFunc(places, func(p place) bool { return p.overlaps(&g.place) }) {
			if numbers[g.source] == nil {
				sources = append(sources, g.source)
			}
			numbers[g.source] = append(numbers[g.source], g.number)
		}
	}
	return reading.Request{Selection: t.Selection, Wants: func(file, group int) bool { return slices.Contains(numbers[sources[file]], group) }}, sources
}

// compare takes one from the rank of a doubt for each copy of it, which may wrap it around.
func (t *Tally) compare(doubted []cell, c *Cells) {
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
					t.spoil(p.Slot)
				}
				i++
			}
		}
	}
}
