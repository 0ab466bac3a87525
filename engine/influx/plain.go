package influx

import (
	"math"
	"slices"
	"strconv"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// In a plain statement the planner has computed every value, so its rows are encoded directly. Grouping the series again
// and passing each value through its streams would be most of the cost of a refreshed panel.

func (p *plan) isPlain() bool {
	if len(p.reads) != 1 || p.step.Location != nil || p.step.Months() > 0 || len(p.refs) > 0 || p.fill > influxql.NoFill || p.rows != (page{}) || p.fillsNulls() && p.own.span.Min < 0 {
		return false
	}
	in := p.inputs[0][0]
	return in.aggregated && in.ascending && !slices.ContainsFunc(p.written, func(column influxql.Expr) bool {
		c, ok := column.(*influxql.Call)
		return !ok || needsOf[c.Name] == 0
	})
}

func (p *plan) fillsNulls() bool { return p.step.Every > 0 && p.fill == influxql.NullFill }

// plainWriter encodes the rows of a plain statement.
type plainWriter struct {
	*selection
	plan    *plan
	out     rowSink
	row     []points.Point
	head    seriesHead
	columns []plainColumn
	// picks is set if a row has the time of its point. Otherwise it has that of its step.
	picks bool
}

// plainColumn holds an input's next value for the series in hand, and the time of that value's row.
type plainColumn struct {
	aggregates
	call *influxql.Call
	at   int64
	// filler is shown in a row for which it has no value.
	filler points.Point
}

// noRow is the time of a column that has no more values.
const noRow = math.MaxInt64

func (s *selection) writePlain(p *plan, out rowSink) error {
	r := p.reads[0]
	if err := s.checkSteps(p, len(r.members)); err != nil {
		return err
	}
	w := plainWriter{selection: s, plan: p, out: out, head: seriesHead{name: r.table}, picks: p.picksOne && p.step.Every == 0}
	for _, name := range r.tags {
		w.head.tags = append(w.head.tags, [2]string{name})
	}
	for _, column := range p.computed {
		position, _ := strconv.Atoi(column.(*influxql.VarRef).Val)
		w.columns = append(w.columns, plainColumn{aggregates: aggregatesOf(p.inputs[position][0]), call: p.calls[position].Call})
	}
	w.row = make([]points.Point, len(w.columns))
	for _, m := range r.members {
		if err := w.writeSeries(m); err != nil {
			return err
		}
	}
	return nil
}

func (w *plainWriter) writeSeries(m *member) error {
	hasRows := false
	for i := range w.columns {
		c := &w.columns[i]
		c.begin(m)
		c.at, c.filler = noRow, points.Point{}
		w.advance(c)
		hasValues := c.at != noRow
		if !hasValues {
			_, hasValues = w.presence.filledPart(m, c.call, w.plan.own.span)
		} else if err := w.presence.note(m, c.call, c.at); err != nil {
			return err
		}
		if hasValues && c.function == "count" && w.plan.fill == influxql.NullFill {
			c.filler.Kind = points.Integer
		}
		hasRows = hasRows || hasValues
	}
	if !hasRows {
		return nil
	}
	for i := range w.head.tags {
		w.head.tags[i][1] = m.series.Tag(w.head.tags[i][0])
	}
	w.out.beginSeries(w.head)
	at, step := w.earliest(), int64(w.plan.step.Every)
	fills := w.plan.fillsNulls()
	if fills {
		at = w.plan.step.Of(w.plan.own.span.Min).Min
	}
	for at != noRow && (!fills || at <= w.plan.own.span.Max) {
		if err := w.writeRow(at); err != nil {
			return err
		}
		if at = min(at, noRow-step) + step; !fills {
			at = w.earliest()
		}
	}
	return nil
}

func (w *plainWriter) advance(c *plainColumn) {
	previous, step := c.at, int64(w.plan.step.Every)
	switch found := c.advance(); {
	case !found:
		c.at = noRow
	case w.picks, step > 0 && c.value.Time > previous && c.value.Time-step == previous:
		c.at = c.value.Time
	default:
		c.at = w.plan.rowTime(c.value.Time, w.plan.own.span)
	}
}

func (w *plainWriter) earliest() int64 {
	at := int64(noRow)
	for i := range w.columns {
		at = min(at, w.columns[i].at)
	}
	return at
}

func (w *plainWriter) writeRow(at int64) error {
	for i := range w.columns {
		c := &w.columns[i]
		if c.at != at {
			w.row[i] = c.filler
			continue
		}
		w.row[i] = typed(c.value, c.typeOfValue())
		w.advance(c)
	}
	if err := w.out.addRow(at, w.row); err != nil {
		return err
	}
	return w.meter.work(len(w.columns))
}

// typed returns a point's value in a column of a type.
func typed(p points.Point, t influxql.DataType) points.Point {
	switch t {
	case influxql.Integer, influxql.Unsigned, influxql.String:
		return convert(p, t)
	case influxql.Boolean:
		return pointOf(p.Bits != 0)
	}
	return withoutNaN(convert(p, influxql.Float))
}

// withoutNaN takes what is no number for null.
func withoutNaN(p points.Point) points.Point {
	if p.Kind == points.Float && math.IsNaN(math.Float64frombits(p.Bits)) {
		return points.Point{}
	}
	return p
}
