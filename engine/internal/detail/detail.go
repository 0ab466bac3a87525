// Package detail is what a rollup keeps of a field on request: the area under it, its time in each state, and a sketch of its values.
//
// Each is one cell that stands by itself. It says how many points it is of, so that a window which lacks one is noticed in any sum.
// An area and a state also last from one window's last point to the next one's first. No window keeps that part, since it
// would change with its neighbours. Its cell has its own first and last point instead, and the gap is added when two are joined.
package detail

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Kinds are all that there are.
var Kinds = [...]points.Kind{points.Area, points.States, points.Sketch}

// KindsOf returns those that a policy asks for of a field.
func KindsOf(details model.Details, field string) (kinds []points.Kind) {
	for i, fields := range [...][]string{details.Integral, details.States, details.Percentiles} {
		if slices.Contains(fields, field) {
			kinds = append(kinds, Kinds[i])
		}
	}
	return kinds
}

// Record gathers one kind of detail from points and cells, which come in any order and count each point once.
// For an area or states, they must all be of one series.
type Record struct {
	kind points.Kind
	// count is that of the points which it has been given, by themselves or in cells.
	count     uint64
	loose     loose
	stretches []Stretch
	// reach is the end of the window that the last stretch ends in.
	reach  int64
	sketch sketchParts
}

// NewRecord returns an empty one.
func NewRecord(kind points.Kind) *Record { return &Record{kind: kind} }

// AddPoints takes points of one kind. Only states take Texts, and only those call for what one says.
func (r *Record) AddPoints(kind points.Kind, times []int64, bits []uint64, text func(bits uint64) string) {
	if kind == points.Text && r.kind != points.States {
		return
	}
	r.count += uint64(len(times))
	if r.kind != points.Sketch {
		r.loose.add(kind, times, bits, text)
		return
	}
	for _, cell := range bits {
		r.sketch.addNumber(points.Point{Kind: kind, Bits: cell}.Number())
	}
}

// AddCell takes that of a window. One that cannot be read counts for no point.
func (r *Record) AddCell(cell string, window model.Span) {
	in := reader{rest: []byte(cell)}
	count := in.number()
	if r.kind == points.Sketch {
		r.count += count
		r.sketch.addEncoded(in.rest)
		return
	}
	next := in.stretch(r.kind)
	if in.failed {
		return
	}
	r.count += count
	// Nothing can come between two windows that adjoin. So a year of them in order takes no more memory than one.
	if last := len(r.stretches) - 1; last < 0 || r.reach+1 != window.Min || !r.stretches[last].join(r.kind, &next) {
		r.stretches = append(r.stretches, next)
	}
	r.reach = window.Max
}

// Merge takes all that another has, and leaves that as it is.
func (r *Record) Merge(other *Record) {
	r.count += other.count
	r.loose.merge(&other.loose)
	for _, s := range other.stretches {
		s.States = slices.Clone(s.States)
		r.stretches = append(r.stretches, s)
	}
	r.sketch.merge(&other.sketch)
}

// Settle saves memory once no more can come between its first point and its last.
func (r *Record) Settle() {
	r.sketch.compact()
	if whole, known := r.Stretch(); known {
		r.loose, r.stretches = loose{}, []Stretch{whole}
	}
}

// Covers reports whether it is of all points of a summary that its kind takes, can tell their order if that matters, and has room for their states.
// A nil record has no point.
func (r *Record) Covers(kind points.Kind, count, texts uint64) bool {
	if kind != points.States {
		count -= texts
	}
	switch {
	case r == nil:
		return count == 0
	case r.count != count:
		return false
	case kind == points.Sketch:
		r.sketch.compact()
		return r.sketch.count == count
	}
	whole, known := r.Stretch()
	return known && len(whole.States) <= MostStates || count == 0
}

// Stretch joins all of its points and cells. That fails if it has none, or if some lie among each other.
func (r *Record) Stretch() (whole Stretch, known bool) {
	parts := slices.Clone(r.stretches)
	if r.loose.list.Len() > 0 {
		own, known := r.loose.stretch(r.kind)
		if !known {
			return whole, false
		}
		parts = append(parts, own)
	}
	if len(parts) == 0 {
		return whole, false
	}
	slices.SortFunc(parts, func(a, b Stretch) int { return cmp.Compare(a.First.Time, b.First.Time) })
	whole = parts[0]
	whole.States = slices.Clone(whole.States)
	for i := 1; i < len(parts); i++ {
		if !whole.join(r.kind, &parts[i]) {
			return whole, false
		}
	}
	return whole, true
}

// Cell returns what a window stores, given its count of points and of Texts. That is empty if the detail is unknown, or of no point.
func (r *Record) Cell(count, texts uint64) string {
	if r == nil || r.count == 0 {
		return ""
	}
	if r.kind != points.Sketch { // The copy joins the points only once, and leaves them for a late one.
		settled := *r
		settled.Settle()
		r = &settled
	}
	if !r.Covers(r.kind, count, texts) {
		return ""
	}
	var out writer
	out.number(r.count)
	if r.kind == points.Sketch {
		return string(append(out, r.sketch.encoded...))
	}
	whole, _ := r.Stretch()
	out.stretch(r.kind, &whole)
	return string(out)
}

// Bytes estimates its memory. The strings of single points are shared with others.
func (r *Record) Bytes() int {
	const stretchBytes, stateBytes, stringBytes = 128, 64, 16
	if r == nil {
		return 0
	}
	bytes := r.loose.list.Bytes() + cap(r.loose.texts)*stringBytes + r.sketch.bytes() + cap(r.stretches)*stretchBytes
	if len(r.stretches) > 0 {
		last := &r.stretches[len(r.stretches)-1]
		bytes += len(r.stretches) * len(last.States) * (stateBytes + len(last.Last.Text))
	}
	return bytes
}
