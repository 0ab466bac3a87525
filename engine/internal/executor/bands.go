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

// bandRange is the bands from the first to the last.
type bandRange struct{ first, last uint8 }

var everyBand = bandRange{0, 1<<bandBits - 1}

func (r bandRange) holds(band uint8) bool { return r.first <= band && band <= r.last }

// ranges joins some bands, which are in order, wherever a file of some width could reach two. That would be read for each.
func (b bands) ranges(some []uint8, width int64) (ranges []bandRange) {
	for _, band := range some {
		if last := len(ranges) - 1; last >= 0 && int64(band-ranges[last].last-1) <= width>>b.shift {
			ranges[last].last = band
		} else {
			ranges = append(ranges, bandRange{band, band})
		}
	}
	return ranges
}

func widestOf(files []model.File) (width int64) {
	for i := range files {
		width = max(width, widthOf(files[i].Span))
	}
	return width
}

// span returns the times of some bands.
func (b bands) span(r bandRange) model.Span {
	span := model.AllTime()
	if r.first > 0 {
		span.Min = b.hull.Min + int64(r.first)<<b.shift
	}
	if r.last < b.of(b.hull.Max) {
		span.Max = b.hull.Min + int64(r.last+1)<<b.shift - 1
	}
	return span
}
