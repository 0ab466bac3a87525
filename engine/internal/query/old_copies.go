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
// counts at its start. The query is refused where a window's last point shows that to be wrong. It is given the leg's files.
func (e *execution) checkOldCopy(ctx context.Context, leg Leg, files []*model.File) error {
	if below, found := e.oldCopyBelow(leg); found {
		leg = below
	} else if isCopy, err := e.readsOldCopy(ctx, leg, files); !isCopy || err != nil {
		return err
	}
	windows := e.within(model.Span{Min: math.MinInt64, Max: leg.Span.Max})
	windows.Shard = new(model.RollupShard) // Another program's file from before the range must not refuse the query.
	return e.readTable(ctx, leg.Table, windows, func(ctx context.Context, l listed) error {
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
		l.files = withoutEnded(l.files, leg.Span.Min)
		return l.inTurn(ctx, func(g *reading.Group) error { return s.eachField(g, checkField) })
	})
}

// oldCopyBelow returns a rollup's leg as one of the older copy that it is made from, if it is. Such a rollup has counted each
// of the copy's windows at its start, even if its own cut those, and only the copy's rows show that.
func (s *Snapshot) oldCopyBelow(leg Leg) (below Leg, found bool) {
	table, lineage := leg.Table, s.state.Lineage(leg.Table)
	for lineage.Source != "" {
		table, lineage = lineage.Source, s.state.Lineage(lineage.Source)
	}
	if table == leg.Table || !lineage.OldCopy {
		return Leg{}, false
	}
	return Leg{Table: table, Grain: 1, Span: leg.Span}, true
}

// readsOldCopy asks about the table if the leg has no file of windows. The span of a file ends where its last window begins,
// so a leg that begins within that window does not list it. The table's first file is fetched only for a leg with no file.
func (s *Snapshot) readsOldCopy(ctx context.Context, leg Leg, files []*model.File) (bool, error) {
	if len(files) > 0 {
		return leg.Grain == 1 && (hasWindows(files) || s.state.Lineage(leg.Table).OldCopy), nil
	}
	return s.IsOldCopy(ctx, leg.Table)
}

// IsOldCopy reports whether a table has windows, though it does not say how long they are, or is made from one that has.
// Below level 6 only its first file tells.
func (s *Snapshot) IsOldCopy(ctx context.Context, table string) (bool, error) {
	if s.tier(table).Grain > 1 {
		_, found := s.oldCopyBelow(Leg{Table: table})
		return found, nil
	}
	if s.state.Lineage(table).OldCopy {
		return true, nil
	}
	first, found, err := s.state.FirstFile(ctx, table)
	return found && first.Shard == model.RollupShard, err
}

// withoutEnded leaves out the files whose windows have all ended by a time. Any window ends before a later one begins.
func withoutEnded(files []*model.File, by int64) []*model.File {
	begun := int64(math.MinInt64)
	for _, file := range files {
		if file.Span.Min <= by {
			begun = max(begun, file.Span.Min)
		}
	}
	return slices.DeleteFunc(files, func(file *model.File) bool { return file.Span.Max < begun })
}
