package tally

import (
	"iter"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// block is count consecutive slots of a partition. From the position from, each has as many consecutive rows or cells,
// in rising order of time.
type block struct{ slot, count, from, each uint32 }

// to returns the position after its last.
func (b block) to() uint32 { return b.from + b.count*b.each }

// first returns so many of its slots, and skip the others.
func (b block) first(count uint32) block { return block{b.slot, count, b.from, b.each} }

func (b block) skip(count uint32) block {
	return block{b.slot + count, b.count - count, b.from + count*b.each, b.each}
}

func (b block) piece(i uint32) Piece {
	return Piece{b.slot + i, b.from + i*b.each, b.from + (i+1)*b.each}
}

// appendPiece extends the last block if it can.
func appendPiece(blocks []block, p Piece) []block {
	if len(blocks) > 0 {
		if last := &blocks[len(blocks)-1]; last.piece(last.count) == p {
			last.count++
			return blocks
		}
	}
	return append(blocks, block{p.Slot, 1, p.From, p.To - p.From})
}

// Cells holds some of one kind of a field. Only those within its pieces are meant.
type Cells struct {
	Field  string
	Kind   points.Kind
	Times  []int64
	Bits   []uint64
	blocks []block
	// scatters has one for each cell of a Count, if the tally keeps Squares.
	scatters []points.Scatter
	// offsets is empty unless the cells are the first or last values of summaries.
	offsets []uint64
	// details has the bytes of each cell of a detail, and spellings the strings for which the bits of Texts stand, if those are read.
	details   []string
	spellings *spellings
}

// Piece is cells of one slot, in order of time. It excludes To.
type Piece struct{ Slot, From, To uint32 }

// Pieces yields them all. A slot may have several, in any order.
func (c *Cells) Pieces() iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		for _, b := range c.blocks {
			for i := range b.count {
				if !yield(b.piece(i)) {
					return
				}
			}
		}
	}
}

// byPage yields the blocks, cut so that none reaches into a second page.
func byPage(blocks []block) iter.Seq[block] {
	return func(yield func(block) bool) {
		for _, b := range blocks {
			for b.count > 0 {
				count := min(b.count, pageSlots-b.slot%pageSlots)
				if !yield(b.first(count)) {
					return
				}
				b = b.skip(count)
			}
		}
	}
}

// slotsInPage is for a block that lies within one.
func (b block) slotsInPage() slotSet { return slotSet(uint64(1)<<b.count-1) << (b.slot % pageSlots) }
