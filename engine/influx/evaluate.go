package influx

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// sink takes a level's rows. Each series has at least one.
type sink interface {
	beginSeries(table string, tags eval.Tags)
	addRow(at int64, values []points.Point) error
}

// group is the members that make one series of a level's rows.
type group struct {
	table   string
	tags    eval.Tags
	members []*member
}

// dropPoints returns the memory that this frees, which a subquery's further rows can then take.
func (g group) dropPoints() (bytes int) {
	for _, m := range g.members {
		bytes += m.listBytes()
		m.points = nil
	}
	return bytes
}

// evaluate computes the rows of a plan whose sources have been read. It returns the times at which no series lacks a row for a cut window.
func (s *selection) evaluate(p *plan, out sink) (model.Span, error) {
	steps := p.sureSteps(s.ascending)
	if steps.Min > steps.Max {
		return never, s.cut
	}
	groups, err := s.arrange(p)
	if err != nil {
		return never, err
	}
	if err := s.checkSteps(p, len(groups)); err != nil {
		return never, err
	}
	sure := steps
	row := &rowValues{values: make([]any, len(p.calls)+len(p.refs)), digits: map[string]string{}}
	e := evaluation{selection: s, plan: p, out: out, row: row, types: p.operandTypes(), copied: p.copiedRefs(), shown: make([]points.Point, len(p.computed))}
	e.random = rand.New(rand.NewPCG(s.seed, uint64(p.own.span.Min)))
	if !s.presence.collects() { // That pass must meet every value, and lacks the rows of silent series.
		e.page = p.rows
	}
	for _, g := range groups {
		e.group, e.passed, e.begun, e.sure = g, 0, false, steps
		if e.carried = s.carry.of(g.members[0]); e.carried != nil {
			e.passed = e.carried.passed
		}
		e.column = certainty{sure: steps}
		clear(row.values)
		switch {
		case e.page.isFull(e.passed):
		case e.copied != nil:
			e.giveCopiedRows()
		case len(p.calls) == 0:
			e.giveRawRows()
		case len(p.calls) == 1 && steps == model.AllTime(): // Otherwise only the whole column tells which rows are sure.
			e.giveRowsOfOneCall()
		default:
			e.giveJoinedRows()
		}
		if sure = overlap(sure, e.sure); e.carried != nil && !s.presence.collects() {
			e.carried.passed = e.passed
		}
		e.free(e.scratch)
		if p.depth > 0 {
			s.meter.free(g.dropPoints())
		}
		if err := s.meter.work(len(p.calls) * len(g.members)); err != nil {
			return never, err
		}
	}
	return sure, nil
}

// checkSteps counts a plan's steps again, now that its series are known.
func (s *selection) checkSteps(p *plan, series int) error {
	earliest := int64(math.MaxInt64)
	for _, r := range p.reads {
		for _, m := range r.members {
			earliest = min(earliest, m.firstTime())
		}
	}
	s.demand.add(p, series, earliest)
	return s.demand.check()
}

// arrange returns a plan's groups, and the members of each, in the order of the answer.
func (s *selection) arrange(p *plan) (groups []group, _ error) {
	var singles []group
	for _, r := range p.reads {
		for i, m := range r.members {
			if r.subquery == nil {
				m.tags = r.tagsOf(m.series)
			}
			if err := cmp.Or(s.meter.hold(seriesBytes+tagsBytes(m.tags)), s.meter.work(1+len(r.tags))); err != nil {
				return nil, err
			}
			singles = append(singles, group{m.table, m.tags.Subset(p.own.tags), r.members[i : i+1 : i+1]})
		}
	}
	slices.SortStableFunc(singles, func(a, b group) int {
		x, y := a.members[0], b.members[0]
		return cmp.Or(compareGroups(a, b), cmp.Compare(x.read.position, y.read.position), cmp.Compare(x.tags.ID(), y.tags.ID()), cmp.Compare(x.series, y.series))
	})
	if !s.ascending {
		slices.Reverse(singles)
	}
	for _, single := range singles {
		last := len(groups) - 1
		if last >= 0 && compareGroups(groups[last], single) == 0 {
			groups[last].members = append(groups[last].members, single.members...)
		} else {
			groups = append(groups, single)
		}
	}
	return groups, nil
}

func compareGroups(a, b group) int {
	return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.tags.ID(), b.tags.ID()))
}

// evaluation computes the rows of one group after another. Its errors are the meter's.
type evaluation struct {
	*selection
	plan *plan
	out  sink
	// row has the values that the columns are computed from, and shown has the columns.
	row   *rowValues
	shown []points.Point
	// types has those of the row's values.
	types  []operandType
	copied []int
	random *rand.Rand
	page   page

	group group
	// carried is nil unless the group has rows that depend on other parts.
	carried *carried
	// passed counts the group's rows so far, and scratch the memory that is held only for it.
	passed, scratch int
	begun           bool
	// sure holds the times of the group's rows that may be given, and column those of the call in hand.
	sure   model.Span
	column certainty
}

// rowValues gives the computed columns their operands, by position, and the functions of arithmetic.
type rowValues struct {
	eval.MathValuer
	values []any
	// digits holds, by position, those of the values that are floats only for being too long.
	digits map[string]string
}

func (r *rowValues) set(position int, p points.Point) {
	r.values[position] = native(p)
	if digits := digitsOf(p); digits != "" {
		r.digits[strconv.Itoa(position)] = digits
	}
}

func (r *rowValues) Value(position string) (any, bool) {
	i, _ := strconv.Atoi(position)
	return r.values[i], true
}

// hold reports whether the group may take more memory.
func (e *evaluation) hold(bytes int) bool {
	e.scratch += bytes
	return e.meter.hold(bytes) == nil
}

func (e *evaluation) free(bytes int) {
	e.scratch -= bytes
	e.meter.free(bytes)
}

func (e *evaluation) sampleBytes() int { return heldPointBytes + len(e.plan.refs)*valueBytes }

// precedes reports whether one time comes before another in the answer.
func (e *evaluation) precedes(a, b int64) bool { return a != b && a < b == e.ascending }

func (e *evaluation) giveRawRows() {
	for s := range e.merged(e.group.members, e.plan.inputs[0]) {
		e.setRefs(s.aux)
		if !e.give(s.Time) {
			return
		}
	}
}

// giveRowsOfOneCall has nothing to join, and so holds no value.
func (e *evaluation) giveRowsOfOneCall() {
	for s := range e.apply(e.plan.calls[0].Call, e.plan.inputs[0], 0) {
		e.row.set(0, s.Point)
		e.setRefs(s.aux)
		if !e.give(s.Time) {
			return
		}
	}
}

// giveJoinedRows gives a row for each time at which any call has a value.
func (e *evaluation) giveJoinedRows() {
	columns, types := make([][]sample, len(e.plan.calls)), make([]influxql.DataType, len(e.plan.calls))
	steps := e.sure
	for i, c := range e.plan.calls {
		e.column = certainty{sure: steps, hidden: e.plan.nested}
		columns[i] = e.collect(e.apply(c.Call, e.plan.inputs[i], 0), e.page.end())
		e.sure, types[i] = overlap(e.sure, e.column.sure), e.resultType(c.Call, e.plan.inputs[i])
	}
	for e.meter.err == nil {
		at, found := e.nextTime(columns)
		if !found {
			return
		}
		for i, left := range columns {
			switch {
			case len(left) > 0 && left[0].Time == at:
				e.row.set(i, left[0].Point)
				columns[i] = left[1:]
				e.setRefs(left[0].aux)
			case types[i] != influxql.Unknown:
				e.setMissing(i, types[i])
			default:
				e.row.values[i] = nil
			}
		}
		if !e.give(at) {
			return
		}
	}
}

func (e *evaluation) nextTime(columns [][]sample) (at int64, found bool) {
	for _, left := range columns {
		if len(left) > 0 && (!found || e.precedes(left[0].Time, at)) {
			at, found = left[0].Time, true
		}
	}
	return at, found
}

// collect returns up to so many samples of a stream, or all for zero.
func (e *evaluation) collect(from stream, most int) (all []sample) {
	for s := range from {
		all = append(all, s)
		if !e.hold(e.sampleBytes()) || len(all) == most {
			break
		}
	}
	return all
}

// setRefs takes the fields and tags that came with a point. A filled step has none.
func (e *evaluation) setRefs(aux []points.Point) {
	for i, ref := range e.plan.refs {
		position := len(e.plan.calls) + i
		if aux != nil && aux[i].Kind != 0 {
			e.row.values[position] = native(aux[i])
		} else {
			e.setMissing(position, widest(e.plan.names[ref.Val]))
		}
	}
}

// setMissing fills a value that the row in hand lacks.
func (e *evaluation) setMissing(position int, t influxql.DataType) {
	switch {
	case e.plan.fill == influxql.NumberFill:
		e.row.values[position] = native(fillNumber(e.plan.fillValue, t))
	case e.plan.fill != influxql.PreviousFill || !e.ascending && len(e.plan.calls) > 0:
		e.row.values[position] = nil
	}
}

// give computes the row in hand if it is on the level's page, and reports whether more are wanted.
func (e *evaluation) give(at int64) bool {
	defer clear(e.row.digits)
	return e.giveComputed(at, e.computeColumns)
}

func (e *evaluation) giveComputed(at int64, compute func()) bool {
	e.passed++
	if e.passed <= e.page.offset || !e.sure.Holds(at) {
		return e.meter.work(len(e.row.values)) == nil && e.passed != e.page.end()
	}
	if !e.begun {
		e.begun = true
		e.out.beginSeries(e.group.table, e.group.tags)
	}
	compute()
	return e.meter.fail(e.out.addRow(at, e.shown)) == nil && e.meter.work(e.plan.terms) == nil && e.passed != e.page.end()
}

func (e *evaluation) computeColumns() {
	for i, column := range e.plan.computed {
		e.shown[i] = withoutNaN(pointOf(arithmetic{values: e.row, types: e.types}.compute(column).value))
		if alone, ok := column.(*influxql.VarRef); ok && e.plan.depth == 0 && e.row.digits[alone.Val] != "" {
			e.shown[i].Text = e.row.digits[alone.Val]
		}
	}
}
