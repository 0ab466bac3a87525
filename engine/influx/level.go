package influx

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// level is the final form of a statement or of a subquery: its constants are folded, and its wildcards and patterns of
// tables are expanded. Every limit is checked on this form, and nothing else is run.
type level struct {
	// depth is zero for the outermost statement.
	depth int
	// span is its own time range, and reach covers all that it or a subquery may read.
	span, reach model.Span
	// zone is that of its tz(), or else that of the statement around it. It may be nil.
	zone *time.Location
	// condition is without the time range, and tested has the names in it.
	condition influxql.Expr
	tested    []string
	// named has those and the names in its columns.
	named []string
	// step is its own, or else that of the statement around it.
	step query.Step
	tags []string

	fill         influxql.FillOption
	fillValue    any
	rows, series page

	sources []*source
	// nested is set if a source is a subquery, and hasWildcard if its columns or tags were not all named.
	nested, hasWildcard bool
	// names has those of all its sources.
	names names.Schema
	// groupable has the tags by which they tell their series apart. One that is only a column of a subquery is not among them.
	groupable map[string]bool
	columns
}

// source is a table or a subquery.
type source struct {
	table string
	inner *level
	// declared has the names that it may have, with their kinds.
	declared names.Schema
	filter   *filter
}

func (s *selection) levelOf(ctx context.Context, statement *influxql.SelectStatement, outer *level) (*level, error) {
	l := &level{
		reach: model.AllTime(), fill: statement.Fill, fillValue: statement.FillValue, names: names.Schema{}, groupable: map[string]bool{},
		rows: page{statement.Limit, statement.Offset}, series: page{statement.SLimit, statement.SOffset},
		hasWildcard: statement.HasWildcard(), zone: statement.Location,
	}
	if outer != nil {
		l.depth, l.reach, l.step, l.zone = outer.depth+1, outer.reach, outer.step, cmp.Or(l.zone, outer.zone)
		if l.fill == influxql.NullFill { // A subquery passes on no empty step, not even a count of zero.
			l.fill = influxql.NoFill
		}
	}
	if l.depth > maxDepth {
		return nil, model.Refuse(model.Invalid, "the subqueries are nested over %d deep", maxDepth)
	}
	fields := l.fold(statement)
	if err := l.takeTimes(statement, s.now); err != nil {
		return nil, invalid(err)
	}
	l.named = union(l.tested, namesIn(fields))
	l.reach = reachBack(overlap(l.reach, l.span), l.step, mostStepsBack(fields), s.ascending)
	if err := s.addSources(ctx, l, statement.Sources); err != nil {
		return nil, err
	}
	if err := s.addFilters(l); err != nil {
		return nil, err
	}
	if err := s.addTags(l, statement.Dimensions); err != nil {
		return nil, err
	}
	if err := s.addColumns(l, fields, statement.HasDimensionWildcard()); err != nil {
		return nil, err
	}
	return l, l.checkCalendar(statement.Dimensions)
}

// takeTimes sets the time range and the step, and keeps the rest of the condition.
func (l *level) takeTimes(statement *influxql.SelectStatement, now time.Time) (err error) {
	clock := &influxql.NowValuer{Now: now, Location: l.zone}
	l.condition, l.span, err = splitCondition(statement.Condition, clock)
	if err != nil {
		return err
	}
	l.tested = namesIn(l.condition)
	for _, d := range statement.Dimensions {
		d.Expr = influxql.Reduce(d.Expr, clock)
	}
	every, err := statement.GroupByInterval()
	switch {
	case err != nil || every <= 0:
		return err
	case every > maxStep:
		return model.Refuse(model.Invalid, "the step is over %d weeks", maxStep/week)
	}
	if min(l.span.Max, l.reach.Max) == math.MaxInt64 {
		l.span.Max = now.UnixNano()
	}
	offset, err := statement.GroupByOffset()
	l.step = query.Step{Every: every, Offset: offset, Location: l.zone}
	return err
}

func overlap(a, b model.Span) model.Span {
	return model.Span{Min: max(a.Min, b.Min), Max: min(a.Max, b.Max)}
}

func (s *selection) addSources(ctx context.Context, l *level, sources influxql.Sources) error {
	for _, from := range sources {
		var err error
		switch from := from.(type) {
		case *influxql.Measurement:
			err = s.addTables(ctx, l, from)
		case *influxql.SubQuery:
			err = s.addSubquery(ctx, l, from.Statement)
		}
		if err != nil {
			return err
		}
	}
	return s.meter.resume()
}

func (s *selection) addTables(ctx context.Context, l *level, m *influxql.Measurement) error {
	s.meter.rest()
	tables, err := s.tablesToSelect(ctx, m)
	if err != nil {
		return err
	}
	for _, table := range tables {
		declared, err := s.namesOf(ctx, l, table)
		if err != nil {
			return err
		}
		if err := s.dropAbsentFields(ctx, l, table, declared); err != nil {
			return err
		}
		for name, kinds := range declared {
			if kinds.HasTag() {
				l.groupable[name] = true
			}
		}
		if err := s.addSource(l, &source{table: table, declared: declared}); err != nil {
			return err
		}
	}
	return nil
}

// namesOf looks only at the level's time range if that is enough. A wildcard stands for all of a table's names, whenever they have
// points. And a condition takes an unknown name for an empty tag, so it must know of a field that has points only at other times.
func (s *selection) namesOf(ctx context.Context, l *level, table string) (names.Schema, error) {
	if err := s.snapshot.CheckWindowsKnown(ctx, table); err != nil { // A window of unknown length may reach a range that has no names.
		return nil, err
	}
	if !l.hasWildcard {
		declared, err := s.names.Schema(ctx, s.snapshot, table, l.reach)
		looksFurther := slices.ContainsFunc(l.tested, func(name string) bool { return declared[name] == 0 })
		if err != nil {
			return nil, err
		}
		if !looksFurther {
			return declared, s.names.Settle(ctx, s.snapshot, table, declared, l.named)
		}
	}
	return s.names.Schema(ctx, s.snapshot, table, model.AllTime())
}

// dropAbsentFields makes only a tag of a name that is a field too, but has no point within the level's reach. The rollups
// can then answer, so a stray line costs only the queries of its own time.
func (s *selection) dropAbsentFields(ctx context.Context, l *level, table string, declared names.Schema) error {
	for _, name := range l.named {
		if !declared[name].HasTag() || !declared[name].HasField() {
			continue
		}
		present, err := s.snapshot.HasField(ctx, table, name, l.reach)
		if err != nil {
			return err
		}
		if !present {
			declared[name] = kindsOf(influxql.Tag)
		}
	}
	return nil
}

func (s *selection) addSubquery(ctx context.Context, l *level, statement *influxql.SelectStatement) error {
	if err := s.meter.resume(); err != nil {
		return err
	}
	inner, err := s.levelOf(ctx, statement, l)
	if err != nil {
		return err
	}
	if err := l.checkZoneOf(inner); err != nil {
		return err
	}
	l.nested = true
	for _, tag := range inner.tags {
		l.groupable[tag] = true
	}
	return s.addSource(l, &source{inner: inner, declared: inner.output()})
}

func (s *selection) addSource(l *level, from *source) error {
	l.sources = append(l.sources, from)
	l.names.Include(from.declared)
	if len(l.sources) > maxInputs {
		return model.Refuse(model.Invalid, "the statement reads over %d tables", maxInputs)
	}
	return s.meter.hold(inputBytes + len(from.declared)*nameBytes)
}

// output returns the names that a subquery offers.
func (l *level) output() names.Schema {
	offered := names.Schema{}
	for _, tag := range l.tags {
		offered[tag] = kindsOf(influxql.Tag)
	}
	for i, name := range l.columnNames {
		t, _ := typeOf(l.written[i], l.names) // It is checked by the values that are found.
		offered[name] = kindsOf(t)
	}
	return offered
}

func (s *selection) addTags(l *level, dimensions influxql.Dimensions) error {
	for _, d := range dimensions {
		switch d := d.Expr.(type) {
		case *influxql.VarRef:
			l.tags = append(l.tags, d.Val)
		case *influxql.Wildcard:
			l.tags = union(l.tags, l.tagsThat(func(string) bool { return true }))
		case *influxql.RegexLiteral:
			l.tags = union(l.tags, l.tagsThat(func(tag string) bool { return matcher{s.meter.ctx}.matches(d.Val, tag) }))
		}
		if err := s.meter.work(len(l.names) + len(l.tags)); err != nil {
			return err
		}
	}
	l.tags = union(l.tags)
	return nil
}

func (l *level) tagsThat(match func(string) bool) (tags []string) {
	for name := range l.groupable {
		if match(name) {
			tags = append(tags, name)
		}
	}
	return tags
}

// union returns each name once, in order.
func union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}
