package points

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewell-grid/keelson/model"
)

// Order says how to sort a pile: by piece of time, by stripe, by series, by time and by version.
type Order struct {
	// Within picks the rows.
	Within model.Span
	// Cuts are the times, in order, at which a new piece begins.
	Cuts []int64
	// StripeTag is empty to leave the stripes mixed.
	StripeTag string
}

// Sorted holds each point once.
type Sorted struct {
	Vectors
	Parts []Part
	// Merged counts the rows that were overwritten, or became part of others.
	Merged int
}

// Part is the rows of one piece and one stripe. Without a stripe tag, its Stripes are zero.
type Part struct {
	Run
	Piece   int
	Stripes model.Stripes
}

// entry is a key in the upper half, and a row or a cell in the lower.
type entry uint64

func (e entry) key() uint32 { return uint32(e >> 32) }
func (e entry) row() uint32 { return uint32(e) }

// digit is a part of the key by which rows are sorted: each one's position in a dictionary, and the
// rank of each position.
type digit struct {
	of    []int32
	ranks []uint32
}

// Sort empties the pile. It compares no two series: it sorts each dictionary, and then counts.
func (p *Pile) Sort(o Order) *Sorted {
	order := make([]entry, 0, len(p.Times))
	for row, time := range p.Times {
		if o.Within.Holds(time) {
			order = append(order, entry(row))
		}
	}
	s := sorter{from: p.Vectors, order: order}
	*p = Pile{}

	stripes := s.stripesBy(o.StripeTag)
	pieces := s.piecesBy(o.Cuts)
	s.sortTimes(s.sortBy(append(s.seriesDigits(stripes), pieces)))
	s.dropOverwritten()
	sorted := &Sorted{Merged: len(order) - len(s.order), Parts: s.parts(pieces, stripes)}
	s.arrange(&sorted.Vectors)
	return sorted
}

type sorter struct {
	from Vectors
	// order holds the rows of the result, and times the time of each.
	order []entry
	times []int64
	// twins are the ranges of the order whose rows have one series and time.
	twins []Run
	// places holds each row's position in the result plus one. It is made when it is first needed.
	places []uint32
}

// striping holds the stripe of each of the values of one of a pile's tags, which is -1 if none has the stripe tag.
type striping struct {
	tag int
	of  []model.Stripes
}

func (s *sorter) stripesBy(name string) striping {
	if name == "" {
		return striping{-1, []model.Stripes{0}}
	}
	tag, present := s.from.Tag(name)
	if !present {
		return striping{-1, []model.Stripes{model.StripeOf("")}}
	}
	stripes := striping{of: make([]model.Stripes, len(tag.Values))}
	for i, value := range tag.Values {
		stripes.of[i] = model.StripeOf(value)
	}
	if !s.from.Whole() {
		stripes.tag, _ = s.from.findTag(name)
	}
	return stripes
}

func (s *sorter) piecesBy(cuts []int64) digit {
	d := digit{ranks: make([]uint32, len(cuts)+1)}
	for i := range d.ranks {
		d.ranks[i] = uint32(i)
	}
	if len(cuts) == 0 {
		return d
	}
	d.of = make([]int32, len(s.from.Times))
	piece := 0
	for row, time := range s.from.Times {
		if piece > 0 && time < cuts[piece-1] || piece < len(cuts) && time >= cuts[piece] {
			var atCut bool
			if piece, atCut = slices.BinarySearch(cuts, time); atCut {
				piece++
			}
		}
		d.of[row] = int32(piece)
	}
	return d
}

// seriesDigits puts the least significant first. Without a stripe tag, the one with the most values leads.
// That tends to name a device, whose series share their times and versions, which then compress to little.
func (s *sorter) seriesDigits(stripes striping) (digits []digit) {
	tags, lead := s.from.Tags, stripes.tag
	for i := range tags {
		if stripes.tag < 0 && (lead < 0 || len(tags[i].Values) > len(tags[lead].Values)) {
			lead = i
		}
	}
	for i, tag := range slices.Backward(tags) {
		if i != lead && !follows(tag.Of, &tags[lead]) {
			digits = append(digits, digitOf(&tag, nil))
		}
	}
	if stripes.tag >= 0 {
		return append(digits, digitOf(&tags[lead], stripes.of))
	} else if lead >= 0 {
		return append(digits, digitOf(&tags[lead], nil))
	}
	return digits
}

// follows reports whether each value of the leading tag comes with just one entry, as a device does with its site.
// Such a tag need not be sorted by.
func follows(entries []int32, lead *Tag) bool {
	seen := make([]int32, len(lead.Values)) // the entry plus one
	for row, value := range lead.Of[:len(entries)] {
		if entry := entries[row] + 1; seen[value] != entry {
			if seen[value] != 0 {
				return false
			}
			seen[value] = entry
		}
	}
	return true
}

func digitOf(tag *Tag, stripes []model.Stripes) digit {
	order, ranks := make([]int32, len(tag.Values)), make([]uint32, len(tag.Values))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int {
		if stripes != nil && stripes[a] != stripes[b] {
			return cmp.Compare(stripes[a], stripes[b])
		}
		return strings.Compare(tag.Values[a], tag.Values[b])
	})
	for rank, i := range order {
		ranks[i] = uint32(rank)
	}
	return digit{tag.Of, ranks}
}

// sortBy sorts by as many digits at a time as fit a key. It returns those that are not in the last keys.
func (s *sorter) sortBy(digits []digit) (earlier []digit) {
	spare, weight := make([]entry, len(s.order)), uint64(1)
	for i, d := range digits {
		if len(d.ranks) == 1 {
			continue
		}
		if weight*uint64(len(d.ranks)) > math.MaxUint32 {
			s.order, spare = radixSort(s.order, spare, weight)
			for j, e := range s.order {
				s.order[j] = entry(e.row())
			}
			earlier, weight = digits[:i], 1
		}
		addDigit(s.order, d.of, d.ranks, entry(weight<<32))
		weight *= uint64(len(d.ranks))
	}
	s.order, _ = radixSort(s.order, spare, weight)
	return earlier
}

//go:noinline
func addDigit(order []entry, of []int32, ranks []uint32, weight entry) {
	for i, e := range order {
		order[i] = e + entry(ranks[of[e.row()]])*weight
	}
}

// radixSort keeps the order of entries with equal keys, which are below the limit. It uses up both slices.
func radixSort(entries, spare []entry, limit uint64) (sorted, other []entry) {
	const widest = 11 // bits at a time, so that the places being written stay in the processor's cache
	keyBits := bits.Len64(limit - 1)
	passes := (keyBits + widest - 1) / widest
	for pass := range passes {
		width := (keyBits + passes - 1) / passes
		shift, mask := (32+pass*width)&63, entry(1<<width-1)&(1<<widest-1)
		var next [1 << widest]uint32
		for _, e := range entries {
			next[e>>shift&mask]++
		}
		total := uint32(0)
		for i, count := range next[:mask+1] {
			next[i], total = total, total+count
		}
		for _, e := range entries {
			place := &next[e>>shift&mask]
			spare[*place], *place = e, *place+1
		}
		entries, spare = spare, entries
	}
	return entries, spare
}

// sortTimes sorts the rows of each series, which mostly are in order already.
func (s *sorter) sortTimes(earlier []digit) {
	s.times = gather(s.from.Times, s.order)
	order, times, from, rising := s.order, s.times, 0, true
	for i := 1; i <= len(order); i++ {
		if i < len(order) && order[i].key() == order[from].key() && agree(earlier, order[i].row(), order[from].row()) {
			rising = rising && times[i] > times[i-1]
			continue
		}
		if !rising {
			s.sortSeries(from, i)
		}
		from, rising = i, true
	}
}

func agree(digits []digit, a, b uint32) bool {
	for i := range digits {
		if of := digits[i].of; of[a] != of[b] {
			return false
		}
	}
	return true
}

func (s *sorter) sortSeries(from, to int) {
	const short = 32
	order, times := s.order[from:to], s.times[from:to]
	if len(order) > short {
		slices.SortFunc(order, func(a, b entry) int { return cmp.Compare(s.from.Times[a.row()], s.from.Times[b.row()]) })
		for i, e := range order {
			times[i] = s.from.Times[e.row()]
		}
	}
	twin := false
	for i := 1; i < len(times); i++ {
		e, time, j := order[i], times[i], i
		for ; j > 0 && times[j-1] > time; j-- {
			order[j], times[j] = order[j-1], times[j-1]
		}
		order[j], times[j], twin = e, time, twin || j > 0 && times[j-1] == time
	}
	for i, j := 0, 1; twin && i < len(times); i, j = j, j+1 {
		for j < len(times) && times[j] == times[i] {
			j++
		}
		if j > i+1 {
			s.twins = append(s.twins, Run{uint32(from + i), uint32(from + j)})
		}
	}
}

func (s *sorter) parts(pieces digit, stripes striping) (parts []Part) {
	var tag []int32
	if stripes.tag >= 0 {
		tag = s.from.Tags[stripes.tag].Of
	}
	partOf := func(e entry) (part Part) {
		if part.Stripes = stripes.of[0]; tag != nil {
			part.Stripes = stripes.of[tag[e.row()]]
		}
		if pieces.of != nil {
			part.Piece = int(pieces.of[e.row()])
		}
		return part
	}
	for from := 0; from < len(s.order); {
		part := partOf(s.order[from])
		length, _ := slices.BinarySearchFunc(s.order[from:], part, func(e entry, part Part) int {
			if partOf(e) == part {
				return -1
			}
			return 1
		})
		part.Run = Run{uint32(from), uint32(from + length)}
		parts, from = append(parts, part), from+length
	}
	return parts
}

//go:noinline
func gather[T any](from []T, order []entry) []T {
	to := make([]T, len(order))
	for i, e := range order {
		to[i] = from[e.row()]
	}
	return to
}

// arrange lets go of each vector once it has been copied, so that the rows are never held twice.
func (s *sorter) arrange(v *Vectors) {
	rows := len(s.from.Times)
	v.Times, v.Tags, s.from.Times = s.times, s.from.Tags, nil
	if len(s.from.Versions) > 0 {
		v.Versions, s.from.Versions = gather(s.from.Versions, s.order), nil
	}
	for i := range v.Tags {
		v.Tags[i].Of = gather(v.Tags[i].Of, s.order)
	}
	for i, c := range s.from.Columns {
		cells := s.order
		if s.from.Columns[i] = (Column{}); len(c.Bits) == rows {
			c.Rows = nil
		} else {
			cells = s.cellsOf(&c, rows)
		}
		if c.Bits = gather(c.Bits, cells); c.Kind.HasText() {
			c.Texts = gather(c.Texts, cells)
		}
		if len(cells) > 0 {
			v.Columns = append(v.Columns, c)
		}
	}
}

// cellsOf returns the order of a sparse column's cells, and gives it their new rows.
func (s *sorter) cellsOf(c *Column, rows int) []entry {
	cells, places := make([]entry, 0, len(c.Bits)), s.placesOf(rows)
	for i := range c.Bits {
		if place := places[c.Row(i)]; place > 0 {
			cells = append(cells, entry(place-1)<<32|entry(i))
		}
	}
	const many = 256
	if len(cells) < many {
		slices.Sort(cells)
	} else {
		cells, _ = radixSort(cells, make([]entry, len(cells)), uint64(len(s.order)))
	}
	c.Rows = make([]uint32, len(cells))
	for i, cell := range cells {
		c.Rows[i] = cell.key()
	}
	return cells
}

func (s *sorter) placesOf(rows int) []uint32 {
	if s.places == nil {
		s.places = make([]uint32, rows)
		for i, e := range s.order {
			s.places[e.row()] = uint32(i + 1)
		}
	}
	return s.places
}
