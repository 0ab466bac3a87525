package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/engine/internal/tally"
	"github.com/tidewell-grid/keelson/model"
)

// The open end of a raw table gains a file many times a second, and its files overlap in time and are soon merged. Slices of
// time would read each of them again and again. So it is divided into batches of whole files, whose results are cached and added up.
// That is exact if no point is in two batches, which holds if no series has overlapping times in two of them.

const (
	// The open end begins with the minute that lies openPeriod before its last file.
	openPeriod = 30 * time.Second
	// A batch has the files that begin within one batchWidth. Those of the last are a batch each, and so are those beside one that the range cuts.
	batchWidth = 2 * time.Second
	// Fewer flushes are quicker to read together, and more rows might have too many series to compare.
	fewestOpenFlushes, mostOpenRows = 4, 16 << 20
)

// seriesSpan holds the times of one series in one batch. Two series with the same hash are taken for one, which is safe.
type seriesSpan struct {
	series uint64
	model.Span
}

// openEnd returns the last slice of a raw leg, if that is worth reading in batches.
func openEnd(leg Leg, files []*model.File) (part slice, found bool) {
	part = slice{Leg: leg, kind: openSlice}
	last := files[len(files)-1].Span.Min
	part.Span.Min = max(leg.Span.Min, points.WindowStart(min(last, last-int64(openPeriod)), time.Minute))
	part.files = overlapping(files, part.Span)
	var flushes, rows uint64
	for _, file := range part.files {
		if file.Striping.All() {
			flushes, rows = flushes+1, rows+file.Rows
		}
	}
	return part, flushes >= fewestOpenFlushes && rows <= mostOpenRows
}

func (e *execution) batchesOf(open slice) (batches []slice) {
	startOf := func(file *model.File) int64 { return points.WindowStart(file.Span.Min, batchWidth) }
	question, last := e.question(open.Leg, batchSlice), startOf(open.files[len(open.files)-1])
	endsLater := func(file *model.File) bool { return file.Span.Max > open.Span.Max }
	var hasher hiddenHasher
	for files := open.files; len(files) > 0; {
		count := 1
		for start := startOf(files[0]); count < len(files) && startOf(files[count]) == start; {
			count++
		}
		size := count
		if startOf(files[0]) == last || slices.ContainsFunc(files[:count], endsLater) {
			size = 1
		}
		for some := range slices.Chunk(files[:count], size) {
			batch := slice{Leg: open.Leg, kind: batchSlice, files: some}
			batch.Span = filledPart(open.Span, open.Leg, some)
			if endsLater(some[0]) && e.fitsTimeline(float64(some[0].Rows)) {
				batch = e.cutBatch(batch, &hasher)
			} else {
				batch.key = hasher.keyOf(question, batch.Span, some)
			}
			batches = append(batches, batch)
		}
		files = files[count:]
	}
	return batches
}

// cutBatch takes one of a file that goes on past the end of the range. Each viewer's range ends at another instant.
func (e *execution) cutBatch(batch slice, hasher *hiddenHasher) slice {
	uncut := batch
	uncut.Span.Max = batch.files[0].Span.Max
	uncut.key = hasher.keyOf(e.question(batch.Leg, batchSlice), uncut.Span, batch.files)
	batch.kind, batch.window, batch.uncut = cutSlice, uncut.Span, &uncut
	batch.key = hasher.keyOf(e.question(batch.Leg, cutSlice), uncut.Span, batch.files)
	return batch
}

// resultOfCutBatch gives the result the times of the whole file, which are all that its key stands for.
func (e *execution) resultOfCutBatch(ctx context.Context, batch slice) (*partial, error) {
	uncut, err := e.resultOf(ctx, *batch.uncut)
	if err != nil {
		return nil, err
	}
	result, err := e.resultOfCut(ctx, batch)
	if err != nil {
		return nil, err
	}
	result.spans = uncut.spans // No other query has the result of a cut.
	return result, nil
}

// readOpen returns the results of the batches that share no point with another, and slices of time for the remaining files.
func (e *execution) readOpen(ctx context.Context, open slice, held model.Reservation) (apart []*partial, rest []slice, _ error) {
	batches := open.batches
	var results []*partial
	err := e.each(ctx, batches, func(_ context.Context, result *partial) error {
		if results = append(results, result); !held.Grow(result.size()) {
			return errNoRoom
		}
		return nil
	})
	if IsTooLarge(err) { // Slices of time need not be held together.
		return nil, e.divide(open.Leg, open.files), nil
	} else if err != nil {
		return nil, nil, err
	}
	// Going back in time, a stretch of batches ends where none of them reaches further.
	var stretch []*model.File
	for i, reach := len(batches)-1, len(batches); i >= 0; i-- {
		back, err := e.reachOf(ctx, batches[:i+1], results)
		if err != nil {
			return nil, nil, err
		}
		if reach = min(reach, i-back); reach == i && stretch == nil {
			apart = append(apart, results[i])
		} else if stretch = slices.Concat(batches[i].files, stretch); reach == i {
			rest, stretch = append(rest, e.divide(open.Leg, stretch)...), nil
		}
	}
	return apart, rest, nil
}

// reachOf returns how far before the last batch the earliest one lies that may share a point with it, or zero.
func (e *execution) reachOf(ctx context.Context, batches []slice, results []*partial) (int, error) {
	last := len(batches) - 1
	first := slices.IndexFunc(batches, func(b slice) bool { return b.Span.Overlaps(batches[last].Span) })
	keys := make([]byte, 0, len(batches[first:])*sha256.Size)
	for i := first; i <= last; i++ {
		keys = append(keys, batches[i].key...)
	}
	key := sha256.Sum256(keys)
	return reading.Result(ctx, e.cache, string(key[:]), func(int) int64 { return 0 }, func(ctx context.Context) (int, error) {
		return cores.Do(ctx, e.seat, func() (int, error) {
			i := first
			for i < last && !overlap(results[i].spans, results[last].spans) {
				i++
			}
			return last - i, nil
		})
	})
}

// sortedSpans returns one span for each hash, in their order.
func sortedSpans(spans []seriesSpan) []seriesSpan {
	slices.SortFunc(spans, func(a, b seriesSpan) int { return cmp.Compare(a.series, b.series) })
	joined := make([]seriesSpan, 0, len(spans))
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].series == s.series {
			joined[last].Span = model.Span{Min: min(joined[last].Min, s.Min), Max: max(joined[last].Max, s.Max)}
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// overlap reports whether any series has overlapping times in two sorted lists.
func overlap(a, b []seriesSpan) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].series < b[0].series:
			a = a[1:]
		case a[0].series == b[0].series && a[0].Overlaps(b[0].Span):
			return true
		default:
			b = b[1:]
		}
	}
	return false
}

// spanning is the totals of a tally that also notes the times of each series.
type spanning struct {
	*aggregate
	// positions holds each slot's in the aggregate's spans, plus one.
	positions []int32
}

// Add implements tally.Totals.
func (s *spanning) Add(c *tally.Cells) error {
	for p := range c.Pieces() {
		s.positions = append(s.positions, make([]int32, max(int(p.Slot)+1-len(s.positions), 0))...)
		first, last := c.Times[p.From], c.Times[p.To-1]
		if s.positions[p.Slot] == 0 {
			s.spans = append(s.spans, seriesSpan{maphash.Comparable(hiddenSeed, s.seriesOf(p.Slot)), model.Span{Min: first, Max: last}})
			s.positions[p.Slot] = int32(len(s.spans))
		}
		span := &s.spans[s.positions[p.Slot]-1]
		span.Min, span.Max = min(span.Min, first), max(span.Max, last)
	}
	return s.aggregate.Add(c)
}
