package tally

import "math"

// front is how far a field of a slot has come. A file holds each point once, though its row groups may
// interleave. So a cell is new if it lies beyond all that came from other files.
type front struct {
	// last is the latest time. Every cell after floor is from the file with the stamp.
	last, floor int64
	stamp       uint32
}

type frontPage = [pageSlots]front

var noFronts = filled(front{last: math.MinInt64})

// advance takes in a file's cells up to a time, and returns the time beyond which they are new.
func (f *front) advance(stamp uint32, last int64) int64 {
	if f.stamp != stamp {
		f.stamp, f.floor = stamp, f.last
	}
	f.last = max(f.last, last)
	return f.floor
}

// prove narrows the cells to those that are certainly new, and takes the others as doubts.
func (t *Tally) prove(g *group, c *Cells, stamp uint32) *Cells {
	proven := g.new[:0]
	if c.Kind.Summarises() { // which nothing overwrites
		if len(t.states) == 0 {
			return c
		}
		for _, p := range c.Pieces {
			if t.stateOf(p.Slot) != spoiled {
				proven = append(proven, p)
			}
		}
		g.new, c.Pieces = proven, proven
		return c
	}
	fronts := t.fronts.field(c.Field)
	for _, p := range c.Pieces {
		floor := t.fronts.page(fronts, p.Slot, &noFronts)[p.Slot%pageSlots].advance(stamp, c.Times[p.To-1])
		if c.Times[p.From] <= floor {
			behind := p
			for p.From < p.To && c.Times[p.From] <= floor {
				p.From++
			}
			behind.To = p.From
			t.doubt(c, behind)
		}
		if p.From < p.To && t.stateOf(p.Slot) != spoiled {
			proven = append(proven, p)
		}
	}
	g.new, c.Pieces = proven, proven
	return c
}
