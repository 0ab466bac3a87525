package restore

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// InDoubt returns, for each raw table that is rolled up, the ranges in which an applied restore may have given up
// points. Its rollups are not called whole there until an operator vouches for them.
func (r *Restore) InDoubt() []past.Range {
	ranges := r.givenUp()
	for i, rows := range ranges {
		span := r.past.source.Jobs().ToVouchFor(rows.Table, past.SpanOf(rows.From, rows.To))
		ranges[i] = past.RangeOf(rows.Table, span)
	}
	return slices.Compact(ranges)
}

func (r *Restore) givenUp() (ranges []past.Range) {
	work, clock := r.past.source.Jobs(), r.past.source.Clock()
	if r.Lossless {
		return slices.DeleteFunc(slices.Clone(r.Doubted), func(rows past.Range) bool { return len(work.Table(rows.Table).Targets) == 0 })
	}
	byTable := map[string][]past.Range{}
	for _, rows := range r.Doubted {
		byTable[rows.Table] = append(byTable[rows.Table], rows)
	}
	for _, t := range work.SortedTables() {
		if t.Rollup != nil || len(t.Targets) == 0 {
			continue
		}
		var delay int64
		for rollup := range work.RollupsOf(t.Name) {
			delay = max(delay, rollup.Delay)
		}
		skipped := model.Span{Min: spans.Plus(min(clock.Wall, clock.Now), -delay), Max: max(clock.Present().UnixNano(), r.Start.Time.UnixNano())}
		if r.DoubtsAll {
			skipped.Min = model.AllTime().Min
		}
		doubted := spans.TimelineOf(slices.Values([]model.Span{skipped}))
		for _, rows := range byTable[t.Name] {
			doubted.Add(past.SpanOf(rows.From, rows.To))
		}
		for older := range work.OwnDoubts(t.Name) { // Other losses, and deleted points that a window still counts, may lie within.
			doubted.Cut(older)
		}
		for span := range doubted.Spans(model.AllTime()) {
			ranges = append(ranges, past.RangeOf(t.Name, span))
		}
	}
	return ranges
}
