package influx

import (
	"fmt"
	"math"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// scope is what a statement asks of a source.
type scope struct {
	span model.Span
	// tags are those by which the series must stay apart.
	tags []string
	// series is a page of the groups by pagedTags.
	series    page
	pagedTags []string
	share     share
}

// plan is a level within a scope.
type plan struct {
	*level
	// own is the scope of its rows. Nothing outside of bounds is read, not even for a rate.
	own    scope
	bounds model.Span
	// inputs has one from each source: for each call, or else once for the raw rows.
	inputs [][]*input
	reads  []*read
	// settled has the kinds by which its columns were checked, once its sources are read.
	settled names.Schema
}

// input is the stream of points that one source gives to one call, or to all columns of raw rows.
type input struct {
	scope
	*source
	ascending bool
	// function is the first that is applied to the field. For raw rows it is empty, and field is nil.
	function string
	call     *influxql.Call
	field    *influxql.VarRef
	// aux are the fields and tags that come with each point.
	aux []influxql.VarRef
	// aggregated is set if the planner computes the function, and so may read rollups. Otherwise it reads raw points.
	aggregated bool
	// detail, if set, is the kind from which the function can be computed too. Its read then decides whether it is aggregated.
	detail points.Kind
	// takes is what the call accepts of the field. skipsTexts is set if it therefore passes over the field's strings.
	takes      takes
	skipsTexts bool
	// timed is set if the time of a minimum or a maximum matters.
	timed bool
	// picks is how many of a step's highest or lowest points the function takes, or zero if it needs others.
	picks int
	// rowsWanted is how many raw rows of each series will be used at most, or zero for all.
	rowsWanted int

	read *read
	// used has the kinds of the values that decide its type. No other input of the same field does.
	used names.Kinds
	// valueType is the one type that the field's points are given, once they are read.
	valueType influxql.DataType
	// fillType differs from that only among strings. A step is filled as one of the other values, if there are any.
	fillType influxql.DataType
}

// needsOf has the functions that the planner computes, and what it must read for each.
var needsOf = map[string]query.Needs{
	"count": query.Totals, "sum": query.Totals, "mean": query.Totals, "min": query.Sums, "max": query.Sums, "spread": query.Sums,
	"first": query.First, "last": query.Last, "stddev": query.Deviation,
}

// extremeOf has the value by which top and bottom rank each group of their tags.
var extremeOf = map[string]string{"top": "max", "bottom": "min"}

func (s *selection) planOf(l *level, asked scope) (*plan, error) {
	p := &plan{level: l, own: asked, bounds: asked.span}
	p.own.span, p.own.tags = overlap(asked.span, l.span), union(asked.tags, l.tags)
	if l.series != (page{}) {
		if asked.series != (page{}) {
			return nil, model.Refuse(model.Invalid, "a subquery can have SLIMIT or SOFFSET only if no statement around it has either: pick its series with a condition on tags")
		}
		p.own.series, p.own.pagedTags = l.series, p.own.tags
	}
	shared := map[readKey]*read{}
	for _, wanted := range p.wanted(s.ascending) {
		var inputs []*input
		for position, from := range l.sources {
			in := p.inputFrom(from, wanted)
			if err := s.assignRead(p, in, position, shared); err != nil {
				return nil, err
			}
			inputs = append(inputs, in)
		}
		p.inputs = append(p.inputs, inputs)
	}
	s.demand.add(p, 1, math.MaxInt64)
	return p, p.checkDeclaredTypes()
}

// spanOf returns the span of the values that a rate some steps further out is given.
func (p *plan) spanOf(stepsBack int, ascending bool) model.Span {
	return overlap(p.bounds, reachBack(p.own.span, p.step, stepsBack, ascending))
}

// stepOf returns the step in which a point counts. A subquery's first row may be timed before the range, at the start
// of a longer step, and stands for points within it.
func (p *plan) stepOf(at int64, span model.Span) model.Span {
	return p.step.Of(max(at, span.Min))
}

// rowTime returns the time of the row in which a point counts. A range with no start is shown as if it began in 1970.
func (p *plan) rowTime(at int64, span model.Span) int64 {
	switch {
	case p.step.Every > 0:
		return p.stepOf(at, span).Min
	case span.Min == math.MinInt64:
		return 0
	}
	return span.Min
}

// wanted returns what the plan needs of every source.
func (p *plan) wanted(ascending bool) (inputs []input) {
	base := input{scope: p.own, ascending: ascending, aux: p.refs, timed: p.picksOne && p.step.Every == 0}
	if len(p.calls) == 0 {
		base.rowsWanted = p.rows.end()
		return []input{base}
	}
	for _, c := range p.calls {
		chain := chainOf(c.Call)
		first, in := chain[len(chain)-1], base
		in.function, in.field, in.span = first.Name, first.Args[0].(*influxql.VarRef), p.spanOf(stepsBack(c.Call), ascending)
		in.call, in.takes = first, takesOf(c)
		for _, tag := range rankedBy(first) {
			in.function, in.timed, in.tags = extremeOf[first.Name], true, union(in.tags, []string{tag.(*influxql.VarRef).Val})
		}
		switch in.function {
		case "min", "max":
			in.picks = 1
		case "top", "bottom":
			in.picks = countOf(first)
		}
		inputs = append(inputs, in)
	}
	return inputs
}

func (p page) isFull(items int) bool { return p.end() > 0 && items >= p.end() }

// end returns how many items a page needs, or zero for all.
func (p page) end() int {
	if p.limit == 0 {
		return 0
	}
	return max(0, p.limit+p.offset)
}

func (p *plan) inputFrom(from *source, in input) *input {
	in.source = from
	if in.field != nil {
		in.field = new(p.selected(*in.field, &in))
	}
	in.aux = slices.Clone(in.aux)
	for i, ref := range in.aux {
		in.aux[i] = p.selected(ref, &in)
	}
	if from.inner != nil && in.field == nil && len(in.fields()) > 0 {
		in.aux = append(in.aux, influxql.VarRef{Val: everyRow, Type: influxql.AnyField})
	}
	in.aggregated, in.detail = p.canAggregate(&in), p.detailFor(&in)
	if in.field != nil && in.takes != anyValue {
		kinds := in.declared[in.field.Val]
		in.skipsTexts = kinds.Has(points.Text) && widest(kinds) != influxql.String
	}
	return &in
}

// selected resolves a name in a column. One that a subquery lacks is null there, though a condition takes it for an empty tag.
func (p *plan) selected(ref influxql.VarRef, in *input) influxql.VarRef {
	if in.inner != nil && in.declared[ref.Val] == 0 && !slices.Contains(in.tags, ref.Val) {
		return influxql.VarRef{Val: ref.Val, Type: influxql.Tag}
	}
	return p.resolve(ref, in.source)
}

// picksNoText reports whether the planner must pick a first or last value that is no string.
func (in *input) picksNoText() bool {
	return in.aggregated && in.skipsTexts && (in.function == "first" || in.function == "last")
}

// canAggregate goes by the declared types, since it decides before the read.
func (p *plan) canAggregate(in *input) bool {
	_, computed := needsOf[in.function]
	if !computed || in.inner != nil || len(in.filter.fields) > 0 || slices.ContainsFunc(in.aux, func(ref influxql.VarRef) bool { return isField(&ref) }) {
		return false
	}
	if losesPoints(in.field.Type, in.declared[in.field.Val]) {
		return false
	}
	switch in.function {
	case "count", "mean", "spread": // The planner's value could not be joined with the single rows of a subquery.
		return !p.nested
	case "stddev":
		return p.hasDistinctTables()
	case "min", "max":
		return p.step.Every == 0 || !in.timed && len(in.aux) == 0
	}
	return true
}

// hasDistinctTables reports whether each series of the answer has one source, and that is a table.
func (l *level) hasDistinctTables() bool {
	tables := map[string]bool{}
	for _, from := range l.sources {
		tables[from.table] = true
	}
	return !l.nested && len(tables) == len(l.sources)
}

// fields returns those that the input selects. It may repeat some.
func (in *input) fields() (fields []string) {
	if in.field != nil && isField(in.field) {
		fields = append(fields, in.field.Val)
	}
	for _, ref := range in.aux {
		if isField(&ref) {
			fields = append(fields, ref.Val)
		}
	}
	return fields
}

// groupBy includes the tags that are selected beside a function, whose point is then picked among the groups.
func (in *input) groupBy() []string {
	var beside []string
	for _, ref := range in.aux {
		if in.aggregated {
			beside = append(beside, ref.Val)
		}
	}
	return union(in.tags, beside)
}

// readKey is equal for the inputs of a plan that one read can serve.
type readKey struct {
	source     int
	span       model.Span
	rankedBy   string
	aggregated bool
	detail     points.Kind
	skipsTexts bool
}

func (s *selection) assignRead(p *plan, in *input, position int, shared map[readKey]*read) (err error) {
	s.demand.inputs++
	if s.demand.inputs > maxInputs {
		return model.Refuse(model.Invalid, "the statement reads over %d columns of tables and subqueries", maxInputs)
	}
	if err := s.meter.hold(inputBytes + (len(in.aux)+len(in.tags))*nameBytes); err != nil {
		return err
	}
	key := readKey{source: position, span: in.span, aggregated: in.aggregated, detail: in.detail, skipsTexts: in.picksNoText()}
	if len(in.tags) > len(p.own.tags) {
		key.rankedBy = fmt.Sprintf("%q", in.tags)
	}
	if shared[key] == nil {
		r := &read{scope: in.scope, source: in.source, position: position, place: len(p.reads), step: p.step, sure: model.AllTime()}
		shared[key], p.reads = r, append(p.reads, r)
		if in.inner != nil {
			r.subquery, err = s.planOf(in.inner, in.scope)
		}
	}
	in.read = shared[key]
	in.read.inputs = append(in.read.inputs, in)
	return err
}
