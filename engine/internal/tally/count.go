package tally

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// latestPage has the latest time of a field's cells in each of its slots, whether they were counted or not.
type latestPage [pageSlots]int64

var noLatest = latestPage(filled[int64](math.MinInt64))

func (p *partition) latestOf(field string) *pages[latestPage] {
	if p.latest[field] == nil {
		p.latest[field], p.latestBytes = &pages[latestPage]{bytes: &p.latestBytes}, p.latestBytes+fieldBytes
	}
	return p.latest[field]
}

// countSections takes each partition when it is free. It holds no core while it waits for one, and no partition while it
// waits for a core. Once one section is counted all must be, so it goes on even if the reading is called off.
func (t *Tally) countSections(g *group) error {
	for left := slices.Clone(g.sections); len(left) > 0; {
		busy := left[:0]
		for _, s := range left {
			if !s.mu.TryLock() {
				busy = append(busy, s)
			} else if err := t.countLocked(g, &s); err != nil {
				return err
			}
		}
		if len(busy) == len(left) {
			g.LeaveCore()
			busy[0].awaitUnlocked()
			_ = g.AwaitTurn()
		}
		left = busy
	}
	return nil
}

// countLocked unlocks the section's partition. It keeps nothing for a field that has no cell in the share, since one
// row group may have more fields than fit.
func (t *Tally) countLocked(g *group, s *section) error {
	defer s.mu.Unlock()
	if t.Lease != nil {
		s.see(s.blocks)
	}
	g.suspect.known = false
	g.patches = appendPatches(g.patches[:0], s.blocks, g.Times, len(g.Columns))
	for i := range g.Columns {
		c := g.cells(s, i)
		if len(c.blocks) == 0 || t.parts[s.number].Load() == nil {
			continue
		}
		t.prove(g, s, &g.Columns[i], c)
		grew, err := s.add(c)
		if grew && err == nil {
			t.noteField(c.Field)
			err = t.checkSize()
		}
		if err != nil {
			return err
		}
	}
	s.ledger.add(g.counted, g.patches, g.counted.ledgerBytes)
	s.ledgerBytes.Store(s.ledger.bytes)
	return t.checkOverflow()
}

// prove narrows a column's cells to those that are certainly new, and takes the others as doubts.
func (t *Tally) prove(g *group, s *section, column *points.Column, c *Cells) {
	if !c.Kind.Summarises() { // which nothing overwrites
		latest := s.latestOf(c.Field)
		if behind := advance(latest, c); len(behind.blocks) > 0 {
			t.sift(g, s, column, c, behind)
		}
	}
	if len(s.states) == 0 {
		return
	}
	kept := g.proven[:0]
	for p := range c.Pieces() {
		if s.stateOf(p.Slot) != spoiled {
			kept = appendPiece(kept, p)
		}
	}
	c.blocks, g.proven = kept, kept
}

// remainder is the end of some cells' blocks, less the slots that are done of the first.
type remainder struct {
	blocks []block
	done   uint32
}

// advance moves each slot's latest time on to that of its cells. It stops at the first whose cells are not all beyond it.
func advance(latest *pages[latestPage], c *Cells) remainder {
	for i, whole := range c.blocks {
		for b := whole; b.count > 0; {
			at := b.slot % pageSlots
			slots := latest.page(b.slot/pageSlots, &noLatest)[at:min(at+b.count, pageSlots)]
			done := advanceSlots(slots, c.Times[b.from:], b.each)
			if b = b.skip(done); int(done) < len(slots) {
				return remainder{c.blocks[i:], whole.count - b.count}
			}
		}
	}
	return remainder{}
}

func advanceSlots(latest, times []int64, each uint32) uint32 {
	from := uint32(0)
	for i := range latest {
		if times[from] <= latest[i] {
			return uint32(i)
		}
		from += each
		latest[i] = times[from-1]
	}
	return uint32(len(latest))
}

// sift deals with what advance has left. A cell is in doubt if it is behind its slot's latest, and in a suspect row.
func (t *Tally) sift(g *group, s *section, column *points.Column, c *Cells, rest remainder) {
	if !g.suspect.known {
		g.suspect.find(&s.ledger, g, s.blocks, spanOf(g.patches))
	}
	g.behind = append(g.behind[:0], c.blocks...)
	latest, kept := s.latestOf(c.Field), g.behind
	sifted := len(kept) - len(rest.blocks)
	if g.suspect.any {
		kept = append(kept[:sifted], rest.blocks[0].first(rest.done))
	}
	for i, whole := range rest.blocks {
		if i == 0 {
			whole = whole.skip(rest.done)
		}
		for b := range byPage([]block{whole}) {
			page := latest.page(b.slot/pageSlots, &noLatest)
			for j := range b.count {
				p := b.piece(j)
				last := &page[p.Slot%pageSlots]
				if g.suspect.any {
					kept = t.siftPiece(g, s, column, c, p, *last, kept)
				}
				*last = max(*last, c.Times[p.To-1])
			}
		}
	}
	c.blocks, g.behind = kept, kept
}

// siftPiece appends the cells that are new to the blocks.
func (t *Tally) siftPiece(g *group, s *section, column *points.Column, c *Cells, p Piece, latest int64, kept []block) []block {
	doubtful := func(cell uint32) bool { return c.Times[cell] <= latest && g.suspect.has(column.Row(int(cell))) }
	for from, to := p.From, p.From; from < p.To; from = to {
		inDoubt := doubtful(from)
		for to++; to < p.To && doubtful(to) == inDoubt; {
			to++
		}
		if inDoubt {
			t.doubt(g, s, c, Piece{p.Slot, from, to})
		} else {
			kept = appendPiece(kept, Piece{p.Slot, from, to})
		}
	}
	return kept
}

func (t *Tally) noteField(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.fields[name] {
		t.fields[name] = true
		t.fieldCount.Add(1)
		t.nameBytes.Add(int64(len(name)))
	}
}
