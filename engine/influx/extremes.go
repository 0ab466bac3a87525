package influx

import (
	"cmp"
	"context"
	"slices"
	"time"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// extreme is the min or the max of a field.
type extreme struct{ function, field string }

// zoomSteps returns the widths by which the search for an extreme closes in. They include the windows of a table's rollups.
func (s *store) zoomSteps(table string) []time.Duration {
	steps := []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second, time.Nanosecond}
	for tables := []string{table}; len(tables) > 0; tables = tables[1:] {
		lineage := s.snapshot.State().Lineage(tables[0])
		steps, tables = append(steps, max(lineage.Grain, 1)), append(tables, lineage.Rollups...)
	}
	own := max(s.snapshot.State().Lineage(table).Grain, 1)
	steps = slices.DeleteFunc(steps, func(step time.Duration) bool { return step%own != 0 })
	slices.SortFunc(steps, func(a, b time.Duration) int { return cmp.Compare(b, a) })
	return slices.Compact(steps)
}

// locateExtremes finds when each minimum and maximum was first reached. A summary does not say, and the raw points of
// a year are too many to read. So it finds the day, then that day's hour, and so on. Where the raw points have expired, the
// search ends with the start of the narrowest window that is left.
func (s *store) locateExtremes(ctx context.Context, r *read, selector query.Selector, groupBy []string) error {
	for _, m := range r.members {
		m.extremes = map[extreme]int64{}
	}
	for _, in := range r.inputs {
		if in.function != "min" && in.function != "max" {
			continue
		}
		z := zoom{store: s, read: r, extreme: extreme{in.function, in.field.Val}, selector: selector, groupBy: groupBy}
		z.selector.Fields = []string{z.field}
		members := slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return len(m.rows[z.field]) == 0 })
		if err := z.search(ctx, members, selector.Span, s.zoomSteps(r.table)); err != nil {
			return err
		}
	}
	return nil
}

type zoom struct {
	extreme
	store    *store
	read     *read
	selector query.Selector
	groupBy  []string
}

// search is given members whose extremes are all first reached within the span.
func (z zoom) search(ctx context.Context, members []*member, span model.Span, steps []time.Duration) error {
	if len(steps) == 0 || len(members) == 0 {
		return nil
	}
	wanted, bySeries := map[string]eval.Tags{}, map[points.Series]*member{}
	for _, m := range members {
		wanted[m.tags.ID()], bySeries[m.series] = m.tags, m
	}
	selector := z.read.narrowed(z.selector, wanted)
	selector.Span = span
	groups, err := z.store.snapshot.Aggregate(ctx, selector, query.Aggregation{GroupBy: z.groupBy, Step: query.Step{Every: steps[0]}, Needs: query.Sums})
	if model.ReasonOf(err) == query.Expired {
		return z.search(ctx, members, span, steps[1:])
	} else if err != nil {
		return err
	}
	byStep := map[int64][]*member{}
	for _, g := range groups {
		m, rows := bySeries[g.Tags], g.Fields[z.field]
		if i := slices.IndexFunc(rows, func(row query.Row) bool { return m != nil && z.same(&row, &m.rows[z.field][0]) }); i >= 0 {
			m.extremes[z.extreme] = rows[i].Start
			byStep[rows[i].Start] = append(byStep[rows[i].Start], m)
		}
	}
	for start, members := range byStep {
		within := model.Span{Min: max(span.Min, start), Max: min(span.Max, points.WindowEnd(start, steps[0]))}
		if err := z.search(ctx, members, within, steps[1:]); err != nil {
			return err
		}
	}
	return nil
}

// same reports whether a part of a summary has the extreme of the whole. An integer of 2^53 or more counts in full.
func (z zoom) same(part, whole *query.Row) bool {
	a, b := valueOf(part, z.function, 0), valueOf(whole, z.function, 0)
	return a.Kind != 0 && asNumber[float64](a) == asNumber[float64](b) && (a.Kind != b.Kind || a.Kind == points.Float || a.Bits == b.Bits)
}
