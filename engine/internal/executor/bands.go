package executor

import (
	"math/bits"

	"github.com/tidewell-grid/keelson/model"
)

const bandBits = 6

// bands divides all of time into consecutive spans. Only cells of one time overwrite each other, so a merge can be
// judged band by band.
type bands struct {
	// The bands are equal within the hull, and the outer two reach beyond it.
	hull  model.Span
	shift int
}

func bandsOver(files []model.File) (b bands) {
	if len(files) > 0 {
		b.hull = hullOf(files)
	}
	b.shift = max(bits.Len64(uint64(b.hull.Max-b.hull.Min))-bandBits, 0)
	return b
}

func hullOf(files []model.File) model.Span {
	hull := files[0].Span
	for i := range files {
		hull = model.Span{Min: min(hull.Min, files[i].Span.Min), Max: max(hull.Max, files[i].Span.Max)}
	}
	return hull
}

func (b bands) of(time int64) uint8 {
	return uint8(uint64(min(max(time, b.hull.Min), b.hull.Max)-b.hull.Min) >> b.shift)
}

// span returns the times of the bands from the first to the last.
func (b bands) span(first, last uint8) model.Span {
	span := model.AllTime()
	if first > 0 {
		span.Min = b.hull.Min + int64(first)<<b.shift
	}
	if last < b.of(b.hull.Max) {
		span.Max = b.hull.Min + int64(last+1)<<b.shift - 1
	}
	return span
}
