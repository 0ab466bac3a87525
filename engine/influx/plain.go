package influx

import (
	"math"
	"slices"
	"time"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// In a plain statement the planner has computed every value, so its rows are encoded directly. The evaluator would take
// 4 µs for each series and 1 µs for each value, which is most of the cost of a refreshed panel.

// isPlain is called once the reads are planned.
func (s *store) isPlain(statement *influxql.SelectStatement) bool {
	if s.traits.nested || len(s.traits.casts) > 0 || len(statement.Sources) != 1 || len(s.reads) != 1 {
		return false
	}
	r := s.onlyRead()
	fills := !r.opt.Interval.IsZero() && r.opt.Fill == influxql.NullFill
	if !r.opt.Ascending || r.opt.Fill > influxql.NoFill || statement.Limit != 0 || statement.Offset != 0 || s.zone != nil || fills && r.opt.StartTime < 0 {
		return false
	}
	return !slices.ContainsFunc(statement.Fields, func(column *influxql.Field) bool { return inputFor(column, r.inputs) == nil })
}

func (s *store) onlyRead() *read {
	for _, r := range s.reads {
		return r
	}
	return nil
}

// inputFor returns the aggregated input that is all of a column, or nil.
func inputFor(column *influxql.Field, inputs []*input) *input {
	call, _ := column.Expr.(*influxql.Call)
	for _, in := range inputs {
		if call != nil && in.aggregated && call.Name == in.function {
			if ref, ok := call.Args[0].(*influxql.VarRef); ok && ref.Val == in.field.Val && ref.Type != influxql.Tag && isField(in.field) {
				return in
			}
		}
	}
	return nil
}

// plainWriter encodes the rows of a plain statement.
type plainWriter struct {
	*store
	opt     eval.IteratorOptions
	head    seriesHead
	columns []plainColumn
	// first is the start of the first step.
	first int64
	// picks is set if a row has the time of its point. Otherwise it has that of its step.
	picks bool
}

// plainColumn holds an input's next value for the series in hand, and the time of that value's row.
type plainColumn struct {
	aggregates
	at int64
	// filler is shown in a row for which it has no value.
	filler string
}

// noRow is the time of a column that has no more values.
const noRow = math.MaxInt64

func (s *store) writePlain(statement *influxql.SelectStatement, names []string) error {
	r := s.onlyRead()
	w := plainWriter{store: s, opt: r.opt, head: seriesHead{name: r.table, columns: names}}
	for _, name := range slices.Sorted(slices.Values(r.dimensions)) {
		w.head.tags = append(w.head.tags, [2]string{name})
	}
	for _, column := range statement.Fields {
		w.columns = append(w.columns, plainColumn{aggregates: s.aggregatesOf(inputFor(column, s.final))})
	}
	w.first, _ = r.opt.Window(r.opt.StartTime)
	w.picks = len(s.final) == 1 && influxql.IsSelector(s.final[0].opt.Expr) && r.opt.Interval.IsZero()
	for _, m := range r.members {
		if err := w.writeSeries(m); err != nil {
			return err
		}
	}
	return nil
}

func (w *plainWriter) writeSeries(m *member) error {
	for i := range w.columns {
		c := &w.columns[i]
		c.begin(m)
		c.at, c.filler = noRow, "null"
		if w.advance(c); c.function == "count" && c.at != noRow && w.opt.Fill == influxql.NullFill {
			c.filler = "0"
		}
	}
	if w.earliest() == noRow {
		return nil
	}
	for i := range w.head.tags {
		w.head.tags[i][1] = m.series.Tag(w.head.tags[i][0])
	}
	w.out.beginSeries(w.head)
	at, step := w.earliest(), int64(w.opt.Interval.Duration)
	fills := step > 0 && w.opt.Fill == influxql.NullFill
	if fills {
		at = w.first
	}
	for at <= w.opt.EndTime {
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
	previous, step := c.at, int64(w.opt.Interval.Duration)
	switch found := c.advance(); {
	case !found:
		c.at = noRow
	case w.picks, step > 0 && c.value.Time > previous && c.value.Time-step == previous:
		c.at = c.value.Time
	default:
		c.at, _ = w.opt.Window(c.value.Time)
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
	shown := at
	if at == influxql.MinTime { // A range with no start is shown as if it began in 1970.
		shown = 0
	}
	w.out.beginRow()
	w.out.writeTime(time.Unix(0, shown).UTC())
	for i := range w.columns {
		c := &w.columns[i]
		if w.out.write(","); c.at != at {
			w.out.write(c.filler)
			continue
		}
		if err := w.writeTyped(c.value, c.result); err != nil {
			return err
		}
		w.advance(c)
	}
	if err := w.out.endRow(); err != nil {
		return err
	}
	return w.meter.rowDone()
}

// writeTyped writes a point's value as the evaluator would show it in a column of a type.
func (w *plainWriter) writeTyped(p points.Point, t influxql.DataType) error {
	switch t {
	case influxql.Integer:
		return w.out.writeValue(asNumber[int64](p))
	case influxql.Unsigned:
		return w.out.writeValue(asNumber[uint64](p))
	case influxql.Boolean:
		return w.out.writeValue(p.Bits != 0)
	case influxql.String:
		return w.out.writeValue(asText(p))
	}
	if value := asNumber[float64](p); !math.IsNaN(value) {
		return w.out.writeFloat(value)
	}
	return w.out.writeValue(nil)
}
