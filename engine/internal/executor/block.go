package executor

import (
	"math/bits"

	"github.com/tidewell-grid/keelson/model"
)

// block is all of the stripes, or a half of a block. Merges split files only between blocks, so that files
// which were split at different times, and into different numbers, can be merged without mixing them again.
type block struct{ first, count int }

var allStripes = block{0, model.StripeCount}

// blockOf returns the smallest that holds the stripes.
func blockOf(stripes model.Stripes) block {
	first, last := firstOf(stripes), bits.Len64(stripes.Bits())-1
	count := 1 << bits.Len(uint(first^last))
	return block{first &^ (count - 1), count}
}

func firstOf(stripes model.Stripes) int { return bits.TrailingZeros64(stripes.Bits()) }

// stripesOf returns a file's stripes by a tag, which are all of them if it was made by another.
func stripesOf(file *model.File, tag string) model.Stripes {
	if file.Striping.All() || file.Striping.Tag != tag {
		return 0
	}
	return file.Striping.Stripes
}

func (b block) half(i int) block { return block{b.first + i*b.count/2, b.count / 2} }

// share returns which of so many equal shares of the block holds a stripe.
func (b block) share(stripe, shares int) int { return (stripe - b.first) * shares / b.count }

func (b block) holds(stripes model.Stripes) bool {
	return firstOf(stripes) >= b.first && bits.Len64(stripes.Bits()) <= b.first+b.count
}
