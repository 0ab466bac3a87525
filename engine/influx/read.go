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
	"github.com/tidewell-grid/keelson/model"
)

// read is one question to the planner or to a subquery, and its answer.
type read struct {
	scope
	*source
	// position is that of the source in its level, and place its own among the plan's reads.
	position, place int
	step            query.Step
	inputs          []*input
	subquery        *plan
	use             use
	// lacksPoints is set if its inputs need a detail, and nothing else is left of some points.
	lacksPoints bool

	members []*member
	// sure holds the times at which its points are known to be just those of the range.
	sure model.Span
	// found has the kinds of the values that the inputs use.
	found names.Schema
}

// member is what was read of one series, or of one group of them.
type member struct {
	read   *read
	table  string
	series points.Series
	// tags include those of the read's scope. For a table's series they are set when the groups are made.
	tags   eval.Tags
	points points.Lists
	rows   query.Fields
	// extremes holds when each minimum and maximum was first reached, if the answer shows that.
	extremes map[extreme]int64
}

func (r *read) tagsOf(series points.Series) eval.Tags {
	tags := make(map[string]string, len(r.tags))
	for _, name := range r.tags {
		tags[name] = series.Tag(name)
	}
	return eval.NewTags(tags)
}

// groupOf returns the tags by which the read's scope keeps a member apart.
func (r *read) groupOf(m *member) eval.Tags {
	if r.subquery != nil {
		return m.tags.Subset(r.tags)
	}
	return r.tagsOf(m.series)
}

func (r *read) addMember(series points.Series) *member {
	m := &member{read: r, table: r.table, series: series}
	r.members = append(r.members, m)
	return m
}

// fields returns those that must be read.
func (r *read) fields() []string {
	var selected []string
	for _, in := range r.inputs {
		selected = append(selected, in.fields()...)
	}
	return union(selected, r.filter.fields)
}

// listBytes returns the memory of its points, without their strings.
func (m *member) listBytes() (bytes int) {
	for _, some := range m.points {
		bytes += some.Bytes()
	}
	return bytes
}

func (m *member) textBytes() (bytes int) {
	for _, some := range m.points {
		bytes += some.TextBytes()
	}
	return bytes
}

func (m *member) firstTime() int64 {
	first := int64(math.MaxInt64)
	for _, some := range m.points {
		if some.Len() > 0 {
			first = min(first, some.Times[0])
		}
	}
	for _, field := range m.rows {
		first = min(first, field.Rows[0].Start)
	}
	return first
}

// readAll reads a plan's sources. It holds a core only in between, and when it returns.
func (s *selection) readAll(ctx context.Context, p *plan, ofRows use) error {
	for _, r := range p.reads { // All are chosen first, since a read that proves too large keeps the others from running.
		if err := s.chooseWindows(ctx, r); err != nil {
			return err
		}
	}
	for _, r := range p.reads {
		r.use = p.useOfReads(ofRows)
		if err := s.run(ctx, r); err != nil {
			return err
		}
	}
	if err := s.meter.resume(); err != nil {
		return err
	}
	for _, r := range p.reads {
		if err := cmp.Or(s.noteKinds(r), s.checkOldMeans(r)); err != nil {
			return err
		}
	}
	return p.settleTypes()
}

func (s *selection) run(ctx context.Context, r *read) error {
	if r.subquery != nil {
		return s.readSubquery(ctx, r)
	}
	s.meter.rest()
	selector, err := s.selectorOf(ctx, r)
	switch in := r.inputs[0]; {
	case err != nil || len(selector.Fields) == 0 || selector.Span.Min > selector.Span.Max:
		return err
	case in.aggregated && selector.Filter != nil:
		return s.aggregatePassing(ctx, r, selector)
	case in.aggregated && in.detail != 0:
		return s.aggregateDetails(ctx, r, selector)
	case in.aggregated:
		return s.aggregate(ctx, r, selector)
	case in.rowsWanted > 0 && s.carry == nil:
		return s.readLimited(ctx, r, selector)
	}
	return s.readPoints(ctx, r, selector)
}

// aggregatePassing takes the points themselves where they make more rows than the planner may hold.
func (s *selection) aggregatePassing(ctx context.Context, r *read, selector query.Selector) error {
	if err := s.aggregate(ctx, r, selector); s.divisible || !query.IsTooLarge(err) {
		return err
	}
	r.members = nil
	r.setAggregated(false)
	return s.readPoints(ctx, r, selector)
}

// readPoints hands the points' memory to the meter, so that a subquery's rows can take it over.
func (s *selection) readPoints(ctx context.Context, r *read, selector query.Selector) error {
	selector.Filter = r.onlyContenders(selector.Filter)
	found, err := func() ([]query.SeriesPoints, error) {
		release := s.snapshot.Mark()
		defer release()
		found, load, err := s.snapshot.PointsOfPart(ctx, selector, s.divisible)
		s.load = max(s.load, load)
		return found, err
	}()
	if err != nil {
		return err
	}
	bytes := 0
	for _, series := range found {
		m := r.addMember(series.Series)
		m.points = series.Fields
		bytes += seriesBytes + len(m.series) + m.listBytes() + m.textBytes()
	}
	return s.meter.hold(bytes)
}

func (s *selection) aggregate(ctx context.Context, r *read, selector query.Selector) error {
	aggregation := query.Aggregation{GroupBy: slices.DeleteFunc(r.inputs[0].groupBy(), func(name string) bool { return !points.MayNameTag(name) })}
	aggregation.Step, aggregation.OptionalIn = r.step, map[string]query.Needs{}
	aggregation.SkipsTexts = r.inputs[0].picksNoText()
	for _, field := range selector.Fields {
		aggregation.OptionalIn[field] = ^query.Sums
	}
	for _, in := range r.inputs {
		aggregation.OptionalIn[in.field.Val] &^= needsOf[in.function]
		aggregation.Needs |= needsOf[in.function]
		if aggregation.Optional |= tellingKinds(in); in.showsTimeOfExtreme() && r.step.Every == 0 {
			aggregation.Optional |= query.Instants
		}
	}
	switch aggregation.Detail = r.inputs[0].detail; aggregation.Detail {
	case points.Sketch:
		aggregation.Needs |= query.Sums
	case points.Area, points.States:
		aggregation.Needs, aggregation.GroupBy = query.Totals, union(aggregation.GroupBy, r.allTags())
	}
	groups, err := s.aggregateAcrossCuts(ctx, r, &selector, aggregation)
	s.load = max(s.load, query.LoadOf(groups))
	members := make([]member, len(groups))
	r.members = slices.Grow(r.members, len(groups))
	for i, g := range groups {
		members[i] = member{read: r, table: r.table, series: g.Tags, rows: g.Fields}
		r.members = append(r.members, &members[i])
	}
	if err != nil || r.step.Every > 0 {
		return err
	}
	return s.locateExtremes(ctx, r, selector, aggregation.GroupBy)
}

func (s *selection) selectorOf(ctx context.Context, r *read) (query.Selector, error) {
	selector := query.Selector{Table: r.table, Span: r.span, Fields: r.fields(), Filter: r.filter.onVectors.in(r.table)}
	c := newCondition(r.table, r.filter.expr)
	if c.onTags != nil {
		selector.Tags, selector.Match, selector.MatchKey = pinnedTags(c.onTags), c.admits, c.onTags.String()
		selector.TagTests = patternTests(c.onTags)
		if pinsAll(c.onTags, selector.Tags) { // Tags are tested once for each value, and a Match for each run of rows.
			selector.Match = nil
		}
		for name, values := range selector.Tags {
			selector.Tags[name] = slices.Compact(slices.Sorted(slices.Values(values)))
		}
	}
	r.share.narrow(&selector)
	if r.series == (page{}) {
		return selector, nil
	}
	return s.paged(ctx, r, selector)
}

// groupsOf returns, by id, the groups of all series that a selector matches, whatever fields they have.
func (s *selection) groupsOf(ctx context.Context, r *read, selector query.Selector) (map[string]eval.Tags, error) {
	all, err := s.names.SeriesAround(ctx, s.snapshot, r.table, selector.Span)
	if err != nil {
		return nil, err
	}
	selects := func(series points.Series) bool { return selector.Selects(ctx, series) }
	for _, doubt := range all.Doubts {
		if slices.ContainsFunc(doubt.Series, selects) {
			return nil, doubt.Refusal
		}
	}
	groups := map[string]eval.Tags{}
	for _, series := range all.Sure {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if !selects(series) {
			continue
		}
		tags := r.tagsOf(series)
		if _, known := groups[tags.ID()]; known {
			continue
		}
		groups[tags.ID()] = tags
		if err := s.meter.hold(tagsBytes(tags)); err != nil {
			return nil, err
		}
	}
	return groups, context.Cause(ctx)
}

// tagsBytes returns the memory of some tags and of a copy.
func tagsBytes(tags eval.Tags) int { return 2 * (len(tags.KeyValues())*nameBytes + len(tags.ID())) }

// narrowed returns a selector of only some groups.
func (r *read) narrowed(selector query.Selector, groups map[string]eval.Tags) query.Selector {
	wider := selector.Match
	selector.MatchKey = fmt.Sprintf("%q in %q", selector.MatchKey, slices.Sorted(maps.Keys(groups)))
	selector.Match = func(ctx context.Context, series points.Series) bool {
		_, wanted := groups[r.tagsOf(series).ID()]
		return wanted && (wider == nil || wider(ctx, series))
	}
	return selector
}
