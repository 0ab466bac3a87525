package executor

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/model"
)

// lightFooterBytes is the most that an open file may take which no budget counts.
const lightFooterBytes = 2 * parquetfile.TailBytes

// outline is what a file's footer says of its row groups.
type outline struct {
	file   *model.File
	groups []parquetfile.GroupSize
	// light is set if it may be opened outside of a read.
	light bool
}

func outlineOf(file *model.File, footer *parquetfile.Reader) outline {
	return outline{file, footer.GroupSizes(), footer.Size() <= lightFooterBytes}
}

// slab is the row groups of one file that hold all of a span's rows, and no others.
type slab struct {
	*outline
	span    model.Span
	numbers []int
}

// loneSlabs returns, in order of time, those that a merge of the files need not change: no other file has a row at their times,
// and nothing hides one. A file of Keelson's own holds each point once, so nothing in them is overwritten.
func loneSlabs(files []outline) (lone []slab) {
	var groups []slab
	for i := range files {
		for number, g := range files[i].groups {
			groups = append(groups, slab{&files[i], g.Span, []int{number}})
		}
	}
	slices.SortStableFunc(groups, func(a, b slab) int { return cmp.Compare(a.span.Min, b.span.Min) })
	for len(groups) > 0 {
		s, oneFile := groups[0], true
		for groups = groups[1:]; len(groups) > 0 && groups[0].span.Min <= s.span.Max; groups = groups[1:] {
			s.span.Max, s.numbers = max(s.span.Max, groups[0].span.Max), append(s.numbers, groups[0].numbers...)
			oneFile = oneFile && groups[0].outline == s.outline
		}
		if oneFile && s.light && !isOriginal(s.file) && !mayHide(s.file, s.span) {
			slices.Sort(s.numbers)
			lone = append(lone, s)
		}
	}
	return lone
}

// isOriginal reports whether a file was adopted. Such a one may hold a point twice, and its rows in any order.
func isOriginal(file *model.File) bool {
	return string(file.Meta) != parquetfile.Meta || model.IsAlias(file.Key)
}

func mayHide(file *model.File, span model.Span) bool {
	return slices.ContainsFunc(file.Expired, span.Overlaps) ||
		slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return d.Span.Overlaps(span) })
}

// fetchedAtOnce returns how many of a slab's row groups, from one on, are read together.
func (s *slab) fetchedAtOnce(first int) (count int) {
	const mostBytes = 4 << 20
	for bytes := int64(0); first+count < len(s.numbers); count++ {
		if bytes += s.groups[s.numbers[first+count]].Bytes; count > 0 && bytes > mostBytes {
			break
		}
	}
	return count
}

// gapsBetween returns the parts of a span that lie in none of some slabs, which are in order.
func gapsBetween(span model.Span, slabs []slab) (gaps []model.Span) {
	for _, s := range slabs {
		if !s.span.Overlaps(span) {
			continue
		}
		if s.span.Min > span.Min {
			gaps = append(gaps, model.Span{Min: span.Min, Max: s.span.Min - 1})
		}
		if s.span.Max >= span.Max {
			return gaps
		}
		span.Min = s.span.Max + 1
	}
	return append(gaps, span)
}

func widthOf(span model.Span) int64 { return int64(min(uint64(span.Max-span.Min), math.MaxInt64)) }
