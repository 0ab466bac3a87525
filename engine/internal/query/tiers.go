package query

import (
	"context"
	"slices"

	"github.com/tidewell-grid/keelson/engine/internal/planner"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Expired says that rows of a query's range are counted only in a rollup that the query cannot use.
const Expired = planner.Expired

// Leg is a span of one table that a query reads.
type Leg = planner.Leg

// Cover returns the legs that a sum over a span of a table would read.
func (s *Snapshot) Cover(ctx context.Context, table string, span model.Span) ([]Leg, error) {
	return s.plan(ctx, table, planner.Query{Span: span})
}

func (s *Snapshot) plan(ctx context.Context, table string, q planner.Query) ([]Leg, error) {
	tiers, err := s.tiers(ctx, table, q.Span)
	if err != nil {
		return nil, err
	}
	return planner.Plan(q, tiers)
}

// tier describes a table that is read by itself.
func (s *Snapshot) tier(table string) planner.Tier {
	return planner.Tier{Table: table, Grain: max(s.state.Lineage(table).Grain, 1)}
}

// tiers describes a span of a table, and then of each rollup above it.
func (s *Snapshot) tiers(ctx context.Context, table string, span model.Span) ([]planner.Tier, error) {
	tiers := []planner.Tier{s.tier(table)}
	tiers[0].Whole = s.state.Coverage(table, span).Whole
	for i := 0; i < len(tiers); i++ {
		for _, rollup := range s.state.Lineage(tiers[i].Table).Rollups {
			t, coverage := s.tier(rollup), s.state.Coverage(rollup, span)
			t.Whole = coverage.Whole
			for _, frozen := range coverage.Frozen {
				rows, err := s.rowsWithin(ctx, t, frozen)
				if err != nil {
					return nil, err
				}
				live, err := s.rowsWithin(ctx, tiers[0], frozen)
				if err != nil {
					return nil, err
				}
				t.Sole, tiers[0].Live = append(t.Sole, rows...), append(tiers[0].Live, live...)
			}
			tiers = append(tiers, t)
		}
	}
	return tiers, nil
}

// rowsWithin returns the windows of a span in which a table's files may show a row.
func (s *Snapshot) rowsWithin(ctx context.Context, t planner.Tier, span model.Span) (windows []model.Span, _ error) {
	files, err := s.state.Files(ctx, model.Selection{Table: t.Table, Span: span})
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
		if shown.Min <= shown.Max && !allHidden(&file) && !slices.Contains(windows[max(len(windows)-1, 0):], shown) {
			windows = append(windows, shown)
		}
	}
	return windows, nil
}
