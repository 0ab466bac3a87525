package influx

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	eval "github.com/influxdata/influxdb/query"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// read is one question to the planner, and its answer.
type read struct {
	table  string
	inputs []*input
	// opt is that of the first input. The others differ only in their fields.
	opt        eval.IteratorOptions
	dimensions []string
	members    []*member
}

// member is what was read of one series, or of one group of them if the read is aggregated.
type member struct {
	series points.Series
	// tags are those that the evaluator groups by, and id names the series of the answer that the member is part of.
	tags   eval.Tags
	id     string
	points map[string][]points.Point
	rows   query.Fields
	// extremes holds when each minimum and maximum was first reached, if the answer shows that.
	extremes map[extreme]int64
}

func newRead(table string, in *input) *read {
	return &read{table: table, opt: in.opt, dimensions: in.opt.GetDimensions()}
}

func (r *read) tagsOf(series points.Series) eval.Tags {
	tags := make(map[string]string, len(r.dimensions))
	for _, name := range r.dimensions {
		tags[name] = series.Tag(name)
	}
	return eval.NewTags(tags)
}

func (r *read) addMember(series points.Series) *member {
	m := &member{series: series}
	r.identify(m)
	r.members = append(r.members, m)
	return m
}

func (r *read) identify(m *member) {
	m.tags = r.tagsOf(m.series)
	m.id = m.tags.Subset(r.opt.Dimensions).ID()
}

// groups counts the series that the evaluator makes of the members, which are arranged.
func (r *read) groups() (count int) {
	for i, m := range r.members {
		if i == 0 || m.tags.ID() != r.members[i-1].tags.ID() {
			count++
		}
	}
	return count
}

// arrange puts the members in the order of the answer.
func (r *read) arrange() {
	slices.SortFunc(r.members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.tags.ID(), b.tags.ID()), cmp.Compare(a.series, b.series))
	})
	if !r.opt.Ascending {
		slices.Reverse(r.members)
	}
}

func (m *member) firstTime() int64 {
	first := int64(math.MaxInt64)
	for _, some := range m.points {
		if len(some) > 0 {
			first = min(first, some[0].Time)
		}
	}
	for _, field := range m.rows {
		first = min(first, field.Rows[0].Start)
	}
	return first
}

// noteKinds records the kinds of the values that the inputs will be given, and refuses any that is known to be imprecise.
func (r *read) noteKinds(found, declared names.Schema) error {
	for _, m := range r.members {
		for field, some := range m.points {
			kinds := found[field]
			for i := range some {
				kinds = kinds.With(some[i].Kind)
			}
			found[field] = kinds
		}
	}
	for _, in := range r.inputs {
		// The kind of a count or a mean says nothing about the field's.
		if !in.aggregated || in.function == "count" || in.function == "mean" || !isField(in.field) {
			continue
		}
		field := in.field.Val
		kinds, all := found[field], declared[field]
		for _, m := range r.members {
			rows := m.rows.Of(field)
			for i := range rows {
				if err := rows[i].Inexact(); err != nil && needsOf[in.function]&query.Sums != 0 {
					return err
				}
				if p := valueOf(rows[i], in.function, all); p.Kind != 0 {
					kinds = kinds.With(p.Kind)
				}
			}
		}
		found[field] = kinds
	}
	return nil
}

func (s *store) run(ctx context.Context, r *read) error {
	selector, err := s.selectorOf(ctx, r)
	switch in := r.inputs[0]; {
	case err != nil || len(selector.Fields) == 0 || selector.Span.Min > selector.Span.Max:
		return err
	case in.aggregated:
		return s.aggregate(ctx, r, selector)
	case in.rowsWanted() > 0:
		return s.readLimited(ctx, r, selector)
	}
	found, err := s.snapshot.Points(ctx, selector)
	for _, series := range found {
		r.addMember(series.Series).points = series.Fields
	}
	return err
}

func (s *store) aggregate(ctx context.Context, r *read, selector query.Selector) error {
	aggregation := query.Aggregation{GroupBy: slices.DeleteFunc(r.inputs[0].groupBy(), func(name string) bool { return !points.MayNameTag(name) })}
	if !r.opt.Interval.IsZero() {
		aggregation.Step = query.Step{Every: r.opt.Interval.Duration, Offset: r.opt.Interval.Offset, Location: r.opt.Location}
	}
	for _, in := range r.inputs {
		aggregation.Needs |= needsOf[in.function]
	}
	groups, err := s.snapshot.Aggregate(ctx, selector, aggregation)
	members := make([]member, len(groups))
	r.members = slices.Grow(r.members, len(groups))
	for i, g := range groups {
		members[i].series, members[i].rows = g.Tags, g.Fields
		if r.members = append(r.members, &members[i]); !s.plain { // Otherwise the evaluator will not see it.
			r.identify(&members[i])
		}
	}
	if err != nil || !r.opt.Interval.IsZero() || !s.traits.showsTime {
		return err
	}
	return s.locateExtremes(ctx, r, selector, aggregation.GroupBy)
}

func (s *store) selectorOf(ctx context.Context, r *read) (query.Selector, error) {
	selector := query.Selector{Table: r.table, Span: spanOf(r.opt.StartTime, r.opt.EndTime)}
	for _, in := range r.inputs {
		selector.Fields = append(selector.Fields, in.fields()...)
	}
	slices.Sort(selector.Fields)
	selector.Fields = slices.Compact(selector.Fields)
	c := newCondition(r.table, r.opt.Condition)
	if c.onTags != nil {
		selector.Tags, selector.Match, selector.MatchKey = pinnedTags(c.onTags), c.admits, c.onTags.String()
		for name, values := range selector.Tags {
			selector.Tags[name] = slices.Compact(slices.Sorted(slices.Values(values)))
		}
	}
	if r.opt.SLimit == 0 && r.opt.SOffset == 0 {
		return selector, nil
	}
	return s.paged(ctx, r, selector)
}

// groupsOf returns, by id, the groups of all series that a selector matches, whatever fields they have.
func (s *store) groupsOf(ctx context.Context, r *read, selector query.Selector) (map[string]eval.Tags, error) {
	all, err := s.names.Series(ctx, s.snapshot, r.table, selector.Span)
	groups := map[string]eval.Tags{}
	for _, series := range all {
		if selector.Match == nil || selector.Match(series) {
			tags := r.tagsOf(series)
			groups[tags.ID()] = tags
		}
	}
	return groups, err
}

// narrowed returns a selector of only some groups.
func (r *read) narrowed(selector query.Selector, groups map[string]eval.Tags) query.Selector {
	wider := selector.Match
	selector.MatchKey = fmt.Sprintf("%q in %q", selector.MatchKey, slices.Sorted(maps.Keys(groups)))
	selector.Match = func(series points.Series) bool {
		_, wanted := groups[r.tagsOf(series).ID()]
		return wanted && (wider == nil || wider(series))
	}
	return selector
}
