package history

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/history/meaning"
)

const (
	// block is a multiple of every window.
	block = 12 * time.Second
	// perBlock is how many distinct powers of two a float64 adds up exactly.
	perBlock = 53
)

// values gives each point in a block its own power of two. A row's sum then names the very points that
// it counts, and its count shows one that is counted twice.
type values struct {
	blocks map[meaning.Time][]meaning.Point
	issued int
}

// issue returns a new point and its value, which is zero if the block is full.
func (v *values) issue(series string, at meaning.Time) (meaning.Point, float64) {
	v.issued++
	p, from := meaning.Point{Series: series, Time: at, Serial: v.issued}, meaning.WindowOf(at, block).From
	if len(v.blocks[from]) == perBlock {
		return p, 0
	}
	v.blocks[from] = append(v.blocks[from], p)
	return p, math.Ldexp(1, len(v.blocks[from])-1)
}

// row is a row of a query's answer.
type row struct {
	Time          time.Time
	Count         uint64 `json:",string"`
	Sum, Min, Max float64
}

// decode returns the points that the row of a span counts.
func (v *values) decode(r row, span meaning.Span) (points []meaning.Point, err error) {
	set, issued := uint64(r.Sum), v.blocks[meaning.WindowOf(span.From, block).From]
	if float64(set) != r.Sum || bits.Len64(set) > len(issued) || r.Count != uint64(bits.OnesCount64(set)) ||
		r.Min != float64(set&-set) || r.Max != math.Ldexp(1, bits.Len64(set)-1) {
		return nil, fmt.Errorf("at %v has the count %d, sum %b, minimum %v and maximum %v, which no set of points gives", span.From, r.Count, set, r.Min, r.Max)
	}
	points = v.named(set, span.From)
	for _, p := range points {
		if p.Time < span.From || p.Time >= span.To {
			return nil, fmt.Errorf("counts %v in the row at %v", p, span.From)
		}
	}
	return points, nil
}

// named returns the points that a sum names, in the block of an instant.
func (v *values) named(set uint64, at meaning.Time) (points []meaning.Point) {
	for i, p := range v.blocks[meaning.WindowOf(at, block).From] {
		if set>>i&1 == 1 {
			points = append(points, p)
		}
	}
	return points
}

// readings gives some points their values.
func (v *values) readings(points []meaning.Point) (readings []meaning.Reading) {
	for _, p := range points {
		place := slices.Index(v.blocks[meaning.WindowOf(p.Time, block).From], p)
		readings = append(readings, meaning.Reading{Point: p, Value: math.Ldexp(1, place)})
	}
	return readings
}
