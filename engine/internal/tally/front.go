package tally

import (
	"math"
	"unsafe"
)

// frontPage says how far a field has come in each of its slots. A file holds each point once, though
// its row groups may interleave. So a cell is new if it lies beyond all that came from other files.
type frontPage struct {
	last [pageSlots]int64
	// If the stamp is not zero, every cell beyond the floor is from the file that has it.
	stamp uint32
	floor *[pageSlots]int64
}

var noFronts = frontPage{last: filled[int64](math.MinInt64)}

// floorFor returns the times beyond which a file's cells are new. With no stamp, each of its pieces
// must be beyond the last, which spares a copy.
func (p *frontPage) floorFor(stamp uint32, bytes *int64) *[pageSlots]int64 {
	if stamp == 0 {
		p.stamp = 0
		return &p.last
	}
	if p.floor == nil {
		p.floor = new([pageSlots]int64)
		*bytes += int64(unsafe.Sizeof(*p.floor))
	}
	if p.stamp != stamp {
		p.stamp, *p.floor = stamp, p.last
	}
	return p.floor
}

// prove narrows the cells to those that are certainly new, and takes the others as doubts.
func (t *Tally) prove(g *group, in *partition, c *Cells) *Cells {
	narrowed := narrowing{all: c.Pieces, kept: g.proven[:0]}
	if !c.Kind.Summarises() { // which nothing overwrites
		t.advance(g, in, c, &narrowed)
		c.Pieces, g.proven = narrowed.pieces(), narrowed.kept
	}
	if len(in.states) == 0 {
		return c
	}
	narrowed = narrowing{all: c.Pieces, kept: g.unspoiled[:0]}
	for i, p := range c.Pieces {
		if in.stateOf(p.Slot) == spoiled {
			narrowed.replace(i, Piece{})
		}
	}
	c.Pieces, g.unspoiled = narrowed.pieces(), narrowed.kept
	return c
}

func (t *Tally) advance(g *group, in *partition, c *Cells, narrowed *narrowing) {
	fronts, times, number := in.fronts.field(c.Field), c.Times, uint32(noSlot)
	var lasts, floors *[pageSlots]int64
	for i, p := range c.Pieces {
		if p.Slot/pageSlots != number {
			number = p.Slot / pageSlots
			page := fronts.page(number, &noFronts)
			lasts, floors = &page.last, page.floorFor(g.stamp, &in.fronts.bytes)
		}
		floor := floors[p.Slot%pageSlots]
		lasts[p.Slot%pageSlots] = max(lasts[p.Slot%pageSlots], times[p.To-1])
		if times[p.From] <= floor {
			beyond := p.From
			for beyond < p.To && times[beyond] <= floor {
				beyond++
			}
			t.doubt(&g.doubts, in, c, Piece{p.Slot, p.From, beyond})
			narrowed.replace(i, Piece{p.Slot, beyond, p.To})
		}
	}
}

// narrowing changes a few of some pieces, in order. It copies none if it changes none.
type narrowing struct {
	all, kept []Piece
	// The pieces before next have been dealt with.
	next int
}

// replace drops the piece if the other is empty.
func (n *narrowing) replace(i int, with Piece) {
	if n.kept, n.next = append(n.kept, n.all[n.next:i]...), i+1; with.From < with.To {
		n.kept = append(n.kept, with)
	}
}

func (n *narrowing) pieces() []Piece {
	if n.next == 0 {
		return n.all
	}
	n.kept = append(n.kept, n.all[n.next:]...)
	return n.kept
}
