package tally

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"unsafe"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// noSpan holds no time, and adds none to a hull.
var noSpan = model.Span{Min: math.MaxInt64, Max: math.MinInt64}

func hull(a, b model.Span) model.Span {
	return model.Span{Min: min(a.Min, b.Min), Max: max(a.Max, b.Max)}
}

// meet reports whether two spans share a time. Either may be noSpan.
func meet(a, b model.Span) bool { return max(a.Min, b.Min) <= min(a.Max, b.Max) }

// patch bounds some rows. It may claim more than there are, which only costs a read.
type patch struct {
	// It has those slots from the first up to the second whose number, modulo 64, is in the mask.
	from, to uint32
	mask     uint64
	span     model.Span
}

func (p *patch) has(slot uint32) bool { return p.mask>>(slot%64)&1 != 0 }

// ledger says where the counted row groups had rows in one partition. A point that none of them can have is new.
type ledger struct {
	records []record
	bytes   int64
	// forgotten is the span of the records that were dropped to save memory. Any slot may have had a row at those times.
	forgotten model.Span
}

type record struct {
	group   *countedGroup
	patches []patch
	span    model.Span
	// reach is the latest time of this record and all before it.
	reach int64
}

func (r *record) size() int64 {
	return int64(unsafe.Sizeof(*r)) + int64(len(r.patches))*int64(unsafe.Sizeof(patch{}))
}

// add forgets the oldest records that do not fit in so many bytes, since a post is mostly late or sent again within seconds.
func (l *ledger) add(group *countedGroup, patches []patch, most int64) {
	r := record{group, slices.Clone(patches), spanOf(patches), math.MinInt64}
	if r.reach = r.span.Max; len(l.records) > 0 {
		r.reach = max(r.reach, l.records[len(l.records)-1].reach)
	}
	l.records, l.bytes = append(l.records, r), l.bytes+r.size()
	for l.bytes > max(most, 0) {
		l.bytes, l.forgotten = l.bytes-l.records[0].size(), hull(l.forgotten, l.records[0].span)
		l.records[0], l.records = record{}, l.records[1:]
	}
}

func spanOf(patches []patch) model.Span {
	span := noSpan
	for i := range patches {
		span = hull(span, patches[i].span)
	}
	return span
}

// appendPatches describes the blocks of a section, whose rows have so many cells each. It spends one patch on cellsPerPatch
// at most. If that is enough for each time of each block, the section is described exactly.
func appendPatches(patches []patch, blocks []block, times []int64, columns int) []patch {
	const cellsPerPatch, mostPatches = 16, 64 // for one block
	earned := func(b block) int { return int(b.count*b.each) * columns / cellsPerPatch }
	left := 0
	for _, b := range blocks {
		left += earned(b) - int(b.each-1)
	}
	// open has the position of the last patch that began in each 64 slots, plus one, as far as they have different places.
	var open [64]int32
	for _, b := range blocks {
		spare := mostPatches
		if left < 0 {
			spare = min(earned(b), mostPatches)
		}
		before := len(patches)
		if patches = appendPatchesOf(patches, b, times[b.from:b.to()], spare); len(patches) > before+1 {
			continue
		}
		place := &open[b.slot/64%uint32(len(open))]
		if *place > 0 && patches[*place-1].absorb(&patches[before], earned(b) == 0) {
			patches = patches[:before]
		} else {
			*place = int32(len(patches))
		}
	}
	return patches
}

// absorb takes in a patch of the same slots, or a small one that its mask can tell apart.
func (p *patch) absorb(other *patch, small bool) bool {
	from, to := min(p.from, other.from), max(p.to, other.to)
	if (p.from != other.from || p.to != other.to) && (!small || to-from > 64) {
		return false
	}
	*p = patch{from, to, p.mask | other.mask, hull(p.span, other.span)}
	return true
}

// appendPatchesOf leaves out the times at which a block is silent, since other files may well have those. If it has spare
// patches for all of its times, each gets one. Otherwise it is cut where a distance is well over the mean.
func appendPatchesOf(patches []patch, b block, times []int64, spare int) []patch {
	p := patch{b.slot, b.slot + b.count, math.MaxUint64, model.Span{Min: times[0], Max: times[0]}}
	if b.count < 64 {
		p.mask = bits.RotateLeft64(1<<b.count-1, int(b.slot%64))
	}
	if len(times) == 1 {
		return append(patches, p)
	}
	var silence uint64
	if b.each > 1 && int(b.each) > spare {
		mean := uint64(times[b.each-1]-times[0]) / uint64(b.each-1)
		silence = mean + mean/2
	}
	if sameTimes(times[b.each:], times[:len(times)-int(b.each)]) {
		times = times[:b.each]
	}
	p.span = spanOfEvery(times, b.each)
	for i := uint32(1); i < b.each; i++ {
		next := spanOfEvery(times[i:], b.each)
		if next.Min > p.span.Max && uint64(next.Min-p.span.Max) > silence && spare > 0 {
			patches, p.span.Min, spare = append(patches, p), next.Min, spare-1
		}
		p.span.Max = next.Max
	}
	return append(patches, p)
}

// sameTimes compares them as bytes, which is several times as fast.
func sameTimes(a, b []int64) bool {
	text := func(times []int64) string {
		return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(times))), 8*len(times))
	}
	return text(a) == text(b)
}

// spanOfEvery returns that of the first time and those at each stride from it.
func spanOfEvery(times []int64, stride uint32) model.Span {
	span := model.Span{Min: times[0], Max: times[0]}
	for i := int(stride); i < len(times); i += int(stride) {
		span = model.Span{Min: min(span.Min, times[i]), Max: max(span.Max, times[i])}
	}
	return span
}

// suspectRows is the rows of a section that another file may have too.
type suspectRows struct {
	known bool
	// any is set if rows has one.
	any  bool
	rows points.Bitmap
	// groups may have them. So may any group whose record is forgotten.
	groups []*countedGroup

	// sorted holds the section's blocks in order of slot, and ends the highest slot up to each, plus one.
	sorted []block
	ends   []uint32
}

// find asks the ledger about the blocks of a group, which lie in a span. No file has a point twice.
func (s *suspectRows) find(l *ledger, g *group, blocks []block, span model.Span) {
	s.known, s.any, s.groups = true, false, s.groups[:0]
	s.sorted, s.ends = append(s.sorted[:0], blocks...), s.ends[:0]
	slices.SortFunc(s.sorted, func(a, b block) int { return cmp.Compare(a.slot, b.slot) })
	end := uint32(0)
	for _, b := range s.sorted {
		end = max(end, b.slot+b.count)
		s.ends = append(s.ends, end)
	}
	if meet(l.forgotten, span) {
		s.mark(&patch{0, end, math.MaxUint64, l.forgotten}, g.Times)
	}
	for i := len(l.records) - 1; i >= 0 && l.records[i].reach >= span.Min; i-- {
		r, marked := &l.records[i], false
		if !r.span.Overlaps(span) || r.group.source == g.counted.source {
			continue
		}
		for j := range r.patches {
			marked = r.patches[j].span.Overlaps(span) && s.mark(&r.patches[j], g.Times) || marked
		}
		if marked {
			s.groups = append(s.groups, r.group)
		}
	}
}

// mark reports whether the patch has any row.
func (s *suspectRows) mark(p *patch, times []int64) (marked bool) {
	first, _ := slices.BinarySearch(s.ends, p.from+1)
	for _, b := range s.sorted[first:] {
		if b.slot >= p.to {
			break
		}
		for slot := max(b.slot, p.from); slot < min(b.slot+b.count, p.to); slot++ {
			rows := b.piece(slot - b.slot)
			if !p.has(slot) || times[rows.From] > p.span.Max || times[rows.To-1] < p.span.Min {
				continue
			}
			skipped, _ := slices.BinarySearch(times[rows.From:rows.To], p.span.Min)
			for row := rows.From + uint32(skipped); row < rows.To && times[row] <= p.span.Max; row++ {
				if !s.any {
					s.any, s.rows = true, s.rows.Reset(len(times))
				}
				s.rows.Set(int(row))
				marked = true
			}
		}
	}
	return marked
}

func (s *suspectRows) has(row uint32) bool { return s.any && s.rows[row/64]>>(row%64)&1 != 0 }

// hasAny reports whether the record may have one of the slots, which are in order.
func (r *record) hasAny(slots []uint32) bool {
	return slices.ContainsFunc(r.patches, func(p patch) bool {
		from, _ := slices.BinarySearch(slots, p.from)
		within := slots[from:]
		return slices.ContainsFunc(within[:sort.Search(len(within), func(i int) bool { return within[i] >= p.to })], p.has)
	})
}
