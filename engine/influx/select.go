package influx

import (
	"cmp"
	"context"
	"math"
	"time"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// selection is one SELECT on its way to an answer.
type selection struct {
	*session
	ascending bool
	meter     meter
	demand    demand
	// cut is set once a read has taken a window that its range cuts.
	cut *query.Cut
}

// selectRows runs a SELECT in four phases, all on the request's goroutine:
//
//  1. The statement and each subquery become a level, which is the one form that is checked and run.
//  2. A plan gives each level its time range and its inputs, with one read for all that differ only in their field or function.
//  3. The planner reads the tables, and each subquery is evaluated whole, to be read like a table.
//  4. The rows are computed one series after another, and encoded.
//
// So no core is held while the bucket is slow, and each field gets the type of the values that were really found.
func (s *session) selectRows(ctx context.Context, statement *influxql.SelectStatement) error {
	sel := &selection{
		session: s, ascending: statement.TimeAscending(),
		meter:  meter{ctx: ctx, turn: cores.Turn{Cores: s.cores}, memory: s.snapshot},
		demand: demand{steps: map[*plan]steps{}},
	}
	defer sel.meter.rest()
	release := s.snapshot.Mark()
	defer release()
	p, err := sel.prepare(ctx, statement)
	if err != nil {
		return err
	}
	if err := sel.readAll(ctx, p, showsTimes); err != nil {
		return err
	}
	out := answerSink{out: s.out, columns: append([]string{p.timeColumn}, p.columnNames...), zone: cmp.Or(statement.Location, time.UTC)}
	mixed := p.mixedColumns()
	if statement.Location == nil && sel.cut == nil && len(mixed) == 0 && p.isPlain() {
		return sel.writePlain(p, out.columns)
	}
	if err := sel.evaluateUniformly(p, mixed, &out); err != nil || sel.cut == nil {
		return err
	}
	if out.row == nil {
		return sel.cut
	}
	s.out.warn("rows at an end of the range are left out, because " + sel.cut.Error())
	return nil
}

// prepare refuses a statement that is too large before anything is read, if it can tell by then.
func (s *selection) prepare(ctx context.Context, statement *influxql.SelectStatement) (*plan, error) {
	if err := s.meter.resume(); err != nil {
		return nil, err
	}
	// InfluxDB's compiler only judges the statement. What it builds would run on goroutines where nothing can recover.
	if _, err := eval.Compile(statement, eval.CompileOptions{Now: s.now}); err != nil {
		return nil, invalid(err)
	}
	l, err := s.levelOf(ctx, statement, nil)
	if err != nil {
		return nil, err
	}
	p, err := s.planOf(l, scope{span: model.AllTime()})
	if err != nil {
		return nil, err
	}
	return p, s.demand.check()
}

// answerSink encodes the rows of the outermost statement.
type answerSink struct {
	out     *response
	columns []string
	zone    *time.Location
	row     []any
}

func (a *answerSink) beginSeries(table string, tags eval.Tags) {
	head := seriesHead{name: table, columns: a.columns}
	for _, name := range tags.Keys() {
		head.tags = append(head.tags, [2]string{name, tags.Value(name)})
	}
	a.out.beginSeries(head)
}

func (a *answerSink) addRow(at int64, values []any) error {
	a.row = append(append(a.row[:0], time.Unix(0, at).In(a.zone)), values...)
	return a.out.addRow(a.row...)
}

// invalid blames an error of InfluxDB's code on the statement.
func invalid(err error) error {
	if err == nil || model.ReasonOf(err) != "" {
		return err
	}
	return model.Refuse(model.Invalid, "%v", err)
}

// spanOf takes InfluxQL's first and last instants for no bound.
func spanOf(first, last int64) model.Span {
	if first <= influxql.MinTime+1 {
		first = math.MinInt64
	}
	if last >= influxql.MaxTime {
		last = math.MaxInt64
	}
	return model.Span{Min: first, Max: last}
}
