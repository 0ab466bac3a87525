package tally

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// dwarfs is how many times as many rows a file must have to be counted ahead of those that end sooner.
const dwarfs = 2

// inOrder returns the order of counting that leaves few doubts. It goes by the end and not the start: one late point
// must not bring a file's fresh ones forward. But a file goes ahead of those that end within it, while it
// dwarfs them all together. Otherwise one late batch would put all that came before it in doubt.
func inOrder(sources []*Source) []*Source {
	sources = slices.SortedStableFunc(slices.Values(sources), func(a, b *Source) int { return cmp.Compare(a.File.Span.Max, b.File.Span.Max) })
	for i, source := range sources {
		left := density(&source.File) / dwarfs
		for ; i > 0 && sources[i-1].File.Span.Max >= source.File.Span.Min; i-- {
			if left -= density(&sources[i-1].File); left < 0 {
				break
			}
			sources[i-1], sources[i] = source, sources[i-1]
		}
	}
	return sources
}

// density is a file's rows in each of its stripes.
func density(file *model.File) float64 {
	stripes := file.Striping.Stripes
	if file.Striping.All() {
		stripes = 0
	}
	return float64(max(file.Rows, 1)) / float64(bits.OnesCount64(stripes.Bits()))
}
