package tally

import (
	"math"
	"time"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Sums is the Totals of a rollup: a summary of each field of each slot. The zero value is empty.
type Sums struct {
	// EndsOf is the width of the windows if their first and last values are kept too, and otherwise zero.
	EndsOf time.Duration
	byField[sumPage]
}

// sumPage holds what floats need, until one of its slots needs more.
type sumPage struct {
	// The pointers come first, so that the collector looks no further.
	full   *[pageSlots]points.Summary
	ends   *endsPage
	floats [pageSlots]floats
}

// floats is a summary of floats. Its bounds are crossed until it has some.
type floats struct {
	count               uint64
	sum, rest, min, max float64
}

var noSums = sumPage{floats: filled(floats{min: math.Inf(1), max: math.Inf(-1)})}

// Add implements Totals.
func (s *Sums) Add(c *Cells) error {
	field := s.field(c.Field)
	if s.EndsOf > 0 {
		s.addEnds(field, c)
	}
	if c.Kind.IsFirst() || c.Kind.IsLast() {
		return nil
	}
	for pieces := c.Pieces; len(pieces) > 0; {
		number := pieces[0].Slot / pageSlots
		page, done := field.page(number, &noSums), 0
		switch {
		case page.full != nil:
		case c.Kind == points.Float:
			done = page.addFloats(number, pieces, c.Bits)
		default:
			done = page.addParts(number, pieces, c.Kind, c.Bits)
		}
		for ; done < len(pieces) && pieces[done].Slot/pageSlots == number; done++ {
			p := pieces[done]
			s.widen(page)[p.Slot%pageSlots].AddAll(c.Kind, c.Bits[p.From:p.To])
		}
		pieces = pieces[done:]
	}
	return nil
}

// addFloats takes the leading pieces that are of this page, which has the number, and returns how many.
// It stops at one that makes a sum huge.
func (page *sumPage) addFloats(number uint32, pieces []Piece, cells []uint64) int {
	for i, p := range pieces {
		if p.Slot/pageSlots != number {
			return i
		}
		f := &page.floats[p.Slot%pageSlots]
		sum, rest := math.Float64frombits(cells[p.From]), 0.0
		if p.To-p.From == 1 { // A branch on a young bound would often be guessed wrong.
			f.min, f.max = min(f.min, sum), max(f.max, sum)
		} else {
			sum, rest, f.min, f.max = points.AddFloats(cells[p.From:p.To], f.min, f.max)
		}
		sum, rest = points.AddSums(f.sum, f.rest, sum, rest)
		if points.IsHuge(sum) {
			return i
		}
		f.count, f.sum, f.rest = f.count+uint64(p.To-p.From), sum, rest
	}
	return len(pieces)
}

// addParts is addFloats for any other kind. It also stops at a piece that a summary of floats cannot take.
func (page *sumPage) addParts(number uint32, pieces []Piece, kind points.Kind, cells []uint64) int {
	for i, p := range pieces {
		if p.Slot/pageSlots != number {
			return i
		}
		f := &page.floats[p.Slot%pageSlots]
		sum, rest := f.sum, f.rest
		for _, bits := range cells[p.From:p.To] {
			switch value := math.Float64frombits(bits); kind {
			case points.Count:
				f.count += bits
			case points.Min:
				f.min = min(f.min, value)
			case points.Max:
				f.max = max(f.max, value)
			case points.Sum, points.SumRest:
				if points.IsHuge(value) {
					return i
				}
				sum, rest = points.AddSums(sum, rest, value, 0)
			default:
				return i
			}
		}
		f.sum, f.rest = sum, rest
	}
	return len(pieces)
}

// widen may come between the parts of a summary, so it carries over each by itself.
func (s *Sums) widen(page *sumPage) *[pageSlots]points.Summary {
	if page.full != nil {
		return page.full
	}
	page.full = new([pageSlots]points.Summary)
	s.bytes += int64(unsafe.Sizeof(*page.full))
	for i, f := range page.floats {
		full := &page.full[i]
		full.Count, full.Sum = f.count, f.sum
		full.Add(points.SumRest, math.Float64bits(f.rest))
		if !math.IsInf(f.min, 1) {
			full.Add(points.Min, math.Float64bits(f.min))
		}
		if !math.IsInf(f.max, -1) {
			full.Add(points.Max, math.Float64bits(f.max))
		}
	}
	return page.full
}

// Size implements Totals.
func (s *Sums) Size() int64 { return s.bytes }

// Forget empties the slots, which are in order.
func (s *Sums) Forget(slots []uint32) {
	for _, field := range s.fields {
		eachPage(field, slots, func(page *sumPage, first, end int) {
			for _, slot := range slots[first:end] {
				if page.floats[slot%pageSlots] = noSums.floats[0]; page.full != nil {
					page.full[slot%pageSlots] = points.Summary{}
				}
				if page.ends != nil {
					page.ends.forget(slot % pageSlots)
				}
			}
		})
	}
}

// eachPage visits those that hold any of the slots, which are in order, with the range of them.
func eachPage(field *pages[sumPage], slots []uint32, visit func(page *sumPage, first, end int)) {
	for first, end := 0, 0; first < len(slots); first = end {
		number := slots[first] / pageSlots
		for end < len(slots) && slots[end]/pageSlots == number {
			end++
		}
		if page := field.peek(number); page != nil {
			visit(page, first, end)
		}
	}
}

// cells gives the page's summaries as points.Summary.Parts would.
func (page *sumPage) cells(c *pageCells) {
	if c.slots = ([points.Kinds]slotSet{}); page.ends != nil {
		page.ends.cells(c)
	}
	if page.full != nil {
		for i := range page.full {
			page.full[i].Parts(func(kind points.Kind, bits uint64) { c.set(kind, i, bits) })
		}
		return
	}
	var counted, bounded, rounded slotSet
	for i := range page.floats {
		f := &page.floats[i]
		c.bits[points.Count][i], c.bits[points.Sum][i] = f.count, math.Float64bits(f.sum)
		c.bits[points.Min][i], c.bits[points.Max][i] = math.Float64bits(f.min), math.Float64bits(f.max)
		if f.count > 0 {
			counted |= 1 << i
		}
		if f.min <= f.max {
			bounded |= 1 << i
		}
		if f.rest != 0 {
			c.bits[points.SumRest][i], rounded = math.Float64bits(f.rest), rounded|1<<i
		}
	}
	c.slots[points.SumRest] = rounded
	c.slots[points.Count], c.slots[points.Sum], c.slots[points.Min], c.slots[points.Max] = counted, bounded, bounded, bounded
}
