package tally

import (
	"math"
	"runtime"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Sums is the Totals of a rollup: a summary of each field of each slot. The zero value is empty.
type Sums struct {
	Parts
	fields map[string]*fieldSums
	bytes  int64
}

// fieldSums has pages for each kind of thing that it keeps, so a slot pays only for the kinds that its neighbours need.
type fieldSums struct {
	running pages[runningPage]
	// A page of full summaries takes over from the running numbers once a slot needs more than floats do.
	full pages[[pageSlots]points.Summary]
	// windows is for the slots that are given summaries.
	windows pages[[pageSlots]sourceWindows]
	// details is by kind, and asked has the kinds that are kept of the field's points.
	details [len(detail.Kinds)]pages[detailPage]
	asked   []points.Kind
}

// runningPage has no pointers.
type runningPage struct {
	slots  [pageSlots]running
	firsts [pageSlots]end
}

// running is all that a point which comes in order touches. Its bounds are crossed until it has a number.
type running struct {
	count               uint32
	firstKind, lastKind points.Kind
	sum, rest, min, max float64
	squares             float64
	last                end
}

// mostCount leaves a running count room for any row group.
const mostCount = math.MaxInt32

var (
	noRunning   = runningPage{filled(running{min: math.Inf(1), max: math.Inf(-1), last: noLast}), filled(noFirst)}
	noSummaries [pageSlots]points.Summary
)

func (s *Sums) field(name string) *fieldSums {
	if s.fields[name] == nil {
		if s.fields == nil {
			s.fields = map[string]*fieldSums{}
		}
		f := &fieldSums{asked: detail.KindsOf(s.Details, name)}
		for i := range f.details {
			f.details[i].bytes = &s.bytes
		}
		f.running.bytes, f.full.bytes, f.windows.bytes = &s.bytes, &s.bytes, &s.bytes
		s.fields[name], s.bytes = f, s.bytes+fieldBytes
	}
	return s.fields[name]
}

// Add implements Totals.
func (s *Sums) Add(c *Cells) error {
	if s.Squares && comesWithCount(c.Kind) {
		return nil
	}
	f := s.field(c.Field)
	if s.addDetails(f, c); c.Kind.IsDetail() {
		return nil
	}
	for blocks := c.blocks; len(blocks) > 0; {
		count := f.warm(blocks)
		for b := range byPage(blocks[:count]) {
			page := f.running.page(b.slot/pageSlots, &noRunning)
			f.addEnds(page, c, b)
			if c.Kind < points.FirstOffset {
				f.addNumbers(page, c, b)
			}
		}
		blocks = blocks[count:]
	}
	return nil
}

// warm loads the slots of the first few blocks, and returns how many. Millions of sums are in no cache, and
// these loads wait for memory together, which the arithmetic could not.
func (f *fieldSums) warm(blocks []block) (count int) {
	const mostSlots = 256
	var all, slots uint32
	for ; count < len(blocks) && slots < mostSlots; count++ {
		b := blocks[count]
		for slot, to := b.slot, b.slot+min(b.count, mostSlots); slot < to; {
			page, at := f.running.peek(slot/pageSlots), slot%pageSlots
			some := min(to-slot, pageSlots-at)
			for i := at; page != nil && i < at+some; i++ {
				all += page.slots[i%pageSlots].count
			}
			slot += some
		}
		slots += b.count
	}
	runtime.KeepAlive(all)
	return count
}

// addNumbers takes a block that lies within the page.
func (f *fieldSums) addNumbers(page *runningPage, c *Cells, b block) {
	slots, cells := page.slots[b.slot%pageSlots:][:b.count], c.Bits[b.from:b.to()]
	full, done := f.full.peek(b.slot/pageSlots), 0
	switch {
	case full != nil:
	case c.scatters != nil:
		done = addScatters(slots, c, b)
	case c.Kind != points.Float:
		done = addParts(slots, c.Kind, cells, int(b.each))
	case b.each == 1:
		done = addFloats(slots, cells)
	default:
		done = addRunsOfFloats(slots, cells, int(b.each))
	}
	if done < len(slots) && full == nil {
		full = f.widen(b.slot / pageSlots)
	}
	for i := uint32(done); i < b.count; i++ {
		p := b.piece(i)
		slots[i].squares = addInFull(&full[p.Slot%pageSlots], slots[i].squares, c, p)
	}
}

// addFloats gives each slot one, and returns how many have taken theirs. It stops at a sum or a count that is too large.
func addFloats(slots []running, cells []uint64) int {
	for i, bits := range cells[:len(slots)] {
		r, value := &slots[i], math.Float64frombits(bits)
		sum, rest := points.AddSums(r.sum, r.rest, value, 0)
		if points.IsHuge(sum) || r.count > mostCount {
			return i
		}
		r.squares += points.SquaresGained(r.count, r.sum, r.rest, value)
		r.count, r.sum, r.rest = r.count+1, sum, rest
		r.min, r.max = min(r.min, value), max(r.max, value) // A branch on a young bound would often be guessed wrong.
	}
	return len(slots)
}

// addRunsOfFloats is addFloats with so many for each slot.
func addRunsOfFloats(slots []running, cells []uint64, each int) int {
	for i := range slots {
		r, own := &slots[i], cells[i*each:][:each]
		sum, rest, least, most := points.AddFloats(own, r.min, r.max)
		run := points.ScatterOfFloats(own, sum, rest)
		if sum, rest = points.AddSums(r.sum, r.rest, sum, rest); points.IsHuge(sum) || r.count > mostCount {
			return i
		}
		r.squares += run.Squares + r.scatter().SquaresBetween(run)
		r.count, r.sum, r.rest, r.min, r.max = r.count+uint32(each), sum, rest, least, most
	}
	return len(slots)
}

// addParts is addRunsOfFloats for any other kind. It also stops at a cell that is no part of a summary of floats.
func addParts(slots []running, kind points.Kind, cells []uint64, each int) int {
	for i := range slots {
		r := &slots[i]
		count, sum, rest := uint64(r.count), r.sum, r.rest
		for _, bits := range cells[i*each:][:each] {
			switch value := math.Float64frombits(bits); kind {
			case points.Count:
				if count += bits; max(count, bits) > mostCount {
					return i
				}
			case points.Min:
				r.min = min(r.min, value)
			case points.Max:
				r.max = max(r.max, value)
			case points.Sum, points.SumRest:
				if points.IsHuge(value) {
					return i
				}
				sum, rest = points.AddSums(sum, rest, value, 0)
			default:
				return i
			}
		}
		r.count, r.sum, r.rest = uint32(count), sum, rest
	}
	return len(slots)
}

// widen may come between the parts of a summary, so it carries over each by itself.
func (f *fieldSums) widen(number uint32) *[pageSlots]points.Summary {
	page := f.full.page(number, &noSummaries)
	for i, r := range &f.running.peek(number).slots {
		full := &page[i]
		full.Count, full.Sum = uint64(r.count), r.sum
		full.Add(points.SumRest, math.Float64bits(r.rest))
		if !math.IsInf(r.min, 1) {
			full.Add(points.Min, math.Float64bits(r.min))
		}
		if !math.IsInf(r.max, -1) {
			full.Add(points.Max, math.Float64bits(r.max))
		}
	}
	return page
}

// Size implements Totals.
func (s *Sums) Size() int64 { return s.bytes }

// Forget empties the slots, which are in order.
func (s *Sums) Forget(slots []uint32) {
	for _, f := range s.fields {
		f.running.reset(slots, func(page *runningPage, i uint32) { page.slots[i], page.firsts[i] = noRunning.slots[i], noFirst })
		f.full.reset(slots, func(page *[pageSlots]points.Summary, i uint32) { page[i] = points.Summary{} })
		f.windows.reset(slots, func(page *[pageSlots]sourceWindows, i uint32) { page[i] = noWindows[i] })
		s.forgetDetails(f, slots)
	}
}

// cells gives the summaries of a page that exists.
func (s *Sums) cells(f *fieldSums, number uint32, c *pageCells) {
	if c.slots = ([points.Kinds]slotSet{}); s.EndsOf > 0 {
		f.running.peek(number).endCells(f.windows.peek(number), s.EndsOf, c)
	}
	f.numberCells(number, c)
	f.detailCells(number, c)
	if s.Squares {
		f.squaresCells(number, c)
	}
}

// numberCells gives what points.Summary.Parts would.
func (f *fieldSums) numberCells(number uint32, c *pageCells) {
	page := f.running.peek(number)
	if full := f.full.peek(number); full != nil {
		for i := range full {
			full[i].Parts(func(kind points.Kind, bits uint64) { c.set(kind, i, bits) })
		}
		return
	}
	var counted, bounded, rounded slotSet
	for i := range page.slots {
		r := &page.slots[i]
		c.bits[points.Count][i], c.bits[points.Sum][i] = uint64(r.count), math.Float64bits(r.sum)
		c.bits[points.Min][i], c.bits[points.Max][i] = math.Float64bits(r.min), math.Float64bits(r.max)
		c.bits[points.SumRest][i] = math.Float64bits(r.rest)
		counted, bounded, rounded = counted.with(i, r.count > 0), bounded.with(i, r.min <= r.max), rounded.with(i, r.rest != 0)
	}
	c.slots[points.SumRest] = rounded
	c.slots[points.Count], c.slots[points.Sum], c.slots[points.Min], c.slots[points.Max] = counted, bounded, bounded, bounded
}
