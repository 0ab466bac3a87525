package query

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/model"
)

// Cover is as in the planner.
func (s *Snapshot) Cover(ctx context.Context, table string, span model.Span) (legs, surplus []Leg, _ error) {
	tiers, err := s.tiers(ctx, table, span)
	if err != nil {
		return nil, nil, err
	}
	legs, surplus = planner.Cover(span, tiers)
	return legs, surplus, nil
}

// NotWhole returns the parts of a rollup that may count other points than the table below has.
func (s *Snapshot) NotWhole(rollup string) []Leg {
	t := s.tier(rollup)
	t.Whole = s.state.Coverage(rollup, model.AllTime()).Whole
	return t.NotWhole()
}

// HasField reports whether a table has a point of a field within a span, or in an expired window that the span cuts.
func (s *Snapshot) HasField(ctx context.Context, table, field string, span model.Span) (bool, error) {
	if span.Min > span.Max {
		return false, nil
	}
	legs, surplus, err := s.Cover(ctx, table, span)
	if err != nil {
		return false, err
	}
	counts, err := s.sumUp(ctx, Selector{Table: table, Span: span, Fields: []string{field}}, Totals, append(legs, surplus...)...)
	return len(counts) > 0, err
}

// tier describes a table that is read by itself.
func (s *Snapshot) tier(table string) planner.Tier {
	return planner.Tier{Table: table, Grain: max(s.state.Lineage(table).Grain, 1)}
}

// MayOutlive reports whether a rollup may hold rows of a table below it that has no file left. It does not after a drop.
func (s *Snapshot) MayOutlive(rollup, table string) bool {
	records := s.records(table, model.AllTime())
	for i := range records {
		records[i].Rows = records[i].Frozen
	}
	return slices.ContainsFunc(planner.Tiers(records), func(t planner.Tier) bool { return t.Table == rollup && len(t.Sole) > 0 })
}

// tiers describes a span of a table, and of each rollup above it.
func (s *Snapshot) tiers(ctx context.Context, table string, span model.Span) ([]planner.Tier, error) {
	records := s.records(table, span)
	for i := range records {
		for _, frozen := range records[i].Frozen {
			for _, r := range []*planner.Record{&records[0], &records[i]} {
				rows, err := s.rowsWithin(ctx, s.tier(r.Table), frozen)
				if err != nil {
					return nil, err
				}
				r.Rows = append(r.Rows, rows...)
			}
		}
	}
	return planner.Tiers(records), nil
}

// records leaves out their Rows.
func (s *Snapshot) records(table string, span model.Span) []planner.Record {
	records, touched := []planner.Record{{Table: table, Lineage: s.state.Lineage(table)}}, span
	for i := 0; i < len(records); i++ {
		for _, rollup := range records[i].Rollups {
			r := planner.Record{Table: rollup, Lineage: s.state.Lineage(rollup)}
			records = append(records, r)
			touched = planner.With(touched, model.Span{Min: points.WindowStart(span.Min, r.Grain), Max: points.WindowEnd(span.Max, r.Grain)})
		}
	}
	for i := range records {
		records[i].Coverage = s.state.Coverage(records[i].Table, touched)
	}
	return records
}

// rowsWithin returns the windows of a span in which a table's files may show a row.
func (s *Snapshot) rowsWithin(ctx context.Context, t planner.Tier, span model.Span) (windows []model.Span, _ error) {
	files, err := s.state.Files(ctx, model.Selection{Table: t.Table, Span: span, Sharing: true})
	if err != nil {
		return nil, err
	}
	for file := range files {
		shown := model.Span{Min: max(file.Span.Min, span.Min), Max: min(points.WindowEnd(file.Span.Max, t.Grain), span.Max)}
		for _, expired := range file.Expired {
			if expired.Holds(shown.Min) {
				shown.Min = min(expired.Max, shown.Max) + 1
			}
		}
		if shown.Min <= shown.Max && !reading.AllHidden(&file) && !slices.Contains(windows[max(len(windows)-1, 0):], shown) {
			windows = append(windows, shown)
		}
	}
	return windows, nil
}
