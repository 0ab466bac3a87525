package spans

import (
	"sort"

	"github.com/tidewell-grid/keelson/model"
)

// Overlapping returns those of some spans, which are apart and in order, that overlap another.
func Overlapping(sorted []model.Span, span model.Span) []model.Span {
	from := sort.Search(len(sorted), func(i int) bool { return sorted[i].Max >= span.Min })
	to := sort.Search(len(sorted), func(i int) bool { return sorted[i].Min > span.Max })
	return sorted[from:to]
}
