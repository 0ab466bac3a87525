package query

import (
	"context"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// checkOldCopy is for the copy of a rollup that an earlier release made. That does not say how long its windows are, so each
// counts at its start. The query is refused where a window's last point shows that to be wrong.
func (e *execution) checkOldCopy(ctx context.Context, leg Leg) error {
	return e.readTable(ctx, leg.Table, e.within(model.Span{Min: math.MinInt64, Max: leg.Span.Max}), func(ctx context.Context, l listed) error {
		s := scanner{aggregate: newAggregate(shape{Aggregation: Aggregation{Needs: Last}, grain: 1}, l.held)}
		checkField := func(counts *points.Column) error {
			s.readEachWindow(counts)
			for _, seg := range s.segments {
				filled := model.Span{Min: s.group.Times[seg.from], Max: seg.into.Last.Time}
				if filled.Overlaps(leg.Span) && (!leg.Span.Covers(filled) || !e.Step.Of(filled.Min).Covers(filled)) {
					return model.Refuse(Expired, "the range or a step cuts the window of this copy of a rollup that begins at %s, and has points until %s: give whole windows",
						points.FormatTime(filled.Min), points.FormatTime(filled.Max))
				}
			}
			return nil
		}
		l.selection.NoVersions, l.selection.NoSums, l.selection.NoFirst = true, true, true
		l.files = slices.DeleteFunc(slices.Clone(l.files), func(file *model.File) bool { return file.Shard != model.RollupShard })
		return l.inTurn(ctx, func(g *reading.Group) error { return s.eachField(g, checkField) })
	})
}
