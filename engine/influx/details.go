package influx

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/detail"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// Some functions can be computed from single points, or from a detail that a rollup keeps on request. Which of the two
// a read takes depends on what has expired, and so is decided when the statement is read, and not when it is planned.

// detailOf has those functions, and the kind that each needs.
var detailOf = map[string]points.Kind{"integral": points.Area, durationIn: points.States, "percentile": points.Sketch}

// detailFor returns the kind from which an input's function can be computed, or zero.
func (p *plan) detailFor(in *input) points.Kind {
	kind := detailOf[in.function]
	if kind == 0 || !isField(in.field) || len(in.filter.fields)+len(in.aux) > 0 || !p.hasDistinctTables() || losesPoints(in.field.Type, in.declared[in.field.Val]) {
		return 0
	}
	return kind
}

// chooseWindows has a read take details if its points have expired, or if those are kept and give the same answer.
func (s *selection) chooseWindows(ctx context.Context, r *read) error {
	kind := r.inputs[0].detail
	if kind == 0 {
		return nil
	}
	s.meter.rest()
	selector, err := s.selectorOf(ctx, r)
	if err != nil || selector.Filter != nil || selector.Span.Min > selector.Span.Max {
		return err
	}
	err = s.snapshot.CheckUnexpired(ctx, selector)
	if err != nil && model.ReasonOf(err) != query.Expired {
		return err
	}
	r.lacksPoints = err != nil || s.snapshot.State().Lineage(r.table).Grain > 0
	kept := !slices.ContainsFunc(selector.Fields, func(field string) bool { return !s.snapshot.KeepsDetail(r.table, field, kind) })
	r.setAggregated(r.lacksPoints || kept && kind != points.Sketch && !s.prefersPoints)
	if r.lacksPoints && kind == points.Sketch {
		s.out.warn("a percentile is within 1% of the true value, and has the time of no point, because points of the range have expired and remain only in a rollup")
	}
	return nil
}

func (r *read) setAggregated(aggregated bool) {
	for _, in := range r.inputs {
		in.aggregated = aggregated
	}
}

// aggregateDetails takes the points after all, if the windows have no answer and those are left.
func (s *selection) aggregateDetails(ctx context.Context, r *read, selector query.Selector) error {
	err := s.aggregate(ctx, r, selector)
	if err == nil && r.inputs[0].detail == points.Area {
		err = r.checkSeriesApart()
	}
	if r.lacksPoints || model.ReasonOf(err) != query.Expired && !query.IsTooLarge(err) {
		return err
	}
	r.members, s.prefersPoints = nil, s.prefersPoints || query.IsTooLarge(err)
	r.setAggregated(false)
	return s.readPoints(ctx, r, selector)
}

// allTags returns those that tell the series of a read's table apart.
func (r *read) allTags() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.declared)), func(name string) bool { return !r.declared[name].HasTag() })
}

// checkSeriesApart refuses an integral of several series that report side by side. As in InfluxDB, that draws one
// line through the points of all, and no window knows how its points lie among those of another series.
func (r *read) checkSeriesApart() error {
	groups := map[string][]*member{}
	for _, m := range r.members {
		id := r.groupOf(m).ID()
		groups[id] = append(groups[id], m)
	}
	for _, members := range groups {
		for i := 0; len(members) > 1 && i < len(r.inputs); i++ {
			all := stretchesOf(members, r.inputs[i])
			for j := 1; j < len(all); j++ {
				if all[j].First.Time <= all[j-1].Last.Time {
					return model.Refuse(query.Expired, "an integral of several series is of one line through the points of all, and those have expired: "+
						"use GROUP BY *, and sum that in a statement around it")
				}
			}
		}
	}
	return nil
}

// stretchesOf returns those of some members, in order of their start. A step that the range cuts may have been read whole.
func stretchesOf(members []*member, in *input) (all []detail.Stretch) {
	for _, m := range members {
		for _, row := range m.rows.Of(in.field.Val) {
			if m.read != in.read || row.Detail == nil {
				continue
			}
			if s, known := row.Detail.Stretch(); known && in.span.Overlaps(model.Span{Min: s.First.Time, Max: s.Last.Time}) {
				all = append(all, s)
			}
		}
	}
	slices.SortFunc(all, func(a, b detail.Stretch) int { return cmp.Compare(a.First.Time, b.First.Time) })
	return all
}

// percentileOf estimates that of a step. The least and the greatest value are exact.
func (in *input) percentileOf(row *query.Row) points.Point {
	numbers, kinds := row.Count-row.Strings(), in.declared[in.field.Val]
	rank, exists := rankOf(percentOf(in.call), numbers)
	if !exists {
		return points.Point{}
	}
	switch estimate := row.Detail.AtRank(rank); {
	case rank == 0 || estimate <= row.Min && rank < numbers-1:
		return valueOf(row, "min", kinds)
	case rank == numbers-1 || estimate >= row.Max:
		return valueOf(row, "max", kinds)
	case isIntegerType(in.valueType):
		return convert(floatAt(row.Start, math.Round(estimate)), in.valueType)
	default:
		return floatAt(row.Start, estimate)
	}
}

func percentOf(c *influxql.Call) float64 {
	return asNumber[float64](pointOf(influxql.Eval(c.Args[1], nil)))
}

// rankOf returns the nearest among so many values, from zero.
func rankOf(percent float64, count uint64) (rank uint64, exists bool) {
	nearest := math.Round(float64(count) * percent / 100)
	return uint64(max(nearest-1, 0)), nearest >= 1 && nearest <= float64(count)
}
