package influx

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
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
	// divisible is set if a read should give up once it has more than one part may hold. load is the most of that which one has had.
	divisible bool
	load      float64
	presence  *presence
	carry     *carry
	// prefersPoints is set once details have taken too much memory, so that each part does not try them again.
	prefersPoints bool
	// moved is the refusal of the range and the step that were asked for, if others are answered.
	moved error
	// described is set once the answer has begun.
	described bool
	// blocks is set if the rows of the outermost level may go straight to the encoder.
	blocks blockSink
}

// selectRows runs a SELECT in four phases, all on the request's goroutine:
//
//  1. The statement and each subquery become a level, which is the one form that is checked and run.
//  2. A plan gives each level its time range and its inputs, with one read for all that differ only in their field or function.
//  3. The planner reads the tables, and each subquery is evaluated whole, to be read like a table.
//  4. The rows are computed one series after another, and encoded.
//
// So no core is held while the bucket is slow, and each field gets the type of the values that were really found.
// A large statement goes through the last three phases once for each part of its time.
func (s *session) selectRows(ctx context.Context, statement *influxql.SelectStatement) error {
	sel := &selection{
		session: s, ascending: statement.TimeAscending(),
		meter:  meter{ctx: ctx, turn: cores.Turn{Cores: s.snapshot.Cores()}, memory: s.snapshot},
		demand: demand{steps: map[*plan]steps{}},
	}
	defer sel.meter.rest()
	release := s.snapshot.Mark()
	defer release()
	s.out.body.aside = func(wait func() error) error {
		s.snapshot.AwaitClient()
		return sel.meter.aside(wait)
	}
	defer func() { s.out.body.aside = nil }()
	p, err := sel.prepare(ctx, statement)
	if err != nil {
		return err
	}
	return sel.answerNearest(ctx, p, layout{
		timeColumn: p.timeColumn, zone: cmp.Or(statement.Location, time.UTC),
		columns: p.columnNames, tags: p.tags, namesTables: mayNameSeveral(statement.Sources),
	})
}

// mayNameSeveral goes by the statement alone, so that a table's columns do not change with what a pattern matches.
func mayNameSeveral(sources influxql.Sources) bool {
	tables := sources.Measurements()
	return len(tables) > 1 || slices.ContainsFunc(tables, func(m *influxql.Measurement) bool { return m.Regex != nil })
}

// answer reads a plan at once if it can, and otherwise in parts.
func (s *selection) answer(ctx context.Context, p *plan, l layout) error {
	divisible := s.isDivisible(p)
	s.divisible = divisible && !s.needsRegrouping(p)
	release := sync.OnceFunc(s.scratch())
	defer release()
	err := s.readToGive(ctx, p)
	if err == nil && s.out.takesTurns() && (s.divisible || s.hasShares(p)) {
		err = s.payAhead()
	}
	// Parts take longer, so they are the last resort of an answer whose rows must all be held anyway.
	outgrewMemory := divisible && len(p.calls) > 0 && model.ReasonOf(err) == model.Overloaded &&
		slices.ContainsFunc(p.reads, func(r *read) bool { return !r.inputs[0].aggregated })
	if (s.divisible || outgrewMemory || s.hasShares(p)) && query.IsTooLarge(err) {
		for _, r := range p.reads {
			r.members = nil
		}
		release()
		return s.answerInParts(ctx, p, l)
	}
	if err != nil {
		return err
	}
	return s.giveUniformly(p, l, p.foundNames(), func(out rowSink) error { return s.giveRows(p, out) })
}

// payAhead takes the memory in which a table that was read at once is encoded. A read that leaves too little must be made in parts.
func (s *selection) payAhead() error {
	const textPerByte = 3
	bytes := max(min(textPerByte*s.snapshot.Held(), s.out.encodingBytes())-int64(s.out.body.credit), 0)
	if !s.out.body.held.Grow(bytes) {
		return query.ErrPartTooLarge
	}
	s.out.body.credit += int(bytes)
	return nil
}

// scratch returns a function that gives back all memory that is held from now on.
func (s *selection) scratch() (release func()) {
	held, charged, unmark := s.meter.held, s.meter.charged, s.snapshot.Mark()
	return func() {
		unmark()
		s.meter.held, s.meter.charged = held, charged
		if query.IsTooLarge(s.meter.err) {
			s.meter.err = nil
		}
	}
}

// giveRows computes those of the outermost plan, which has been read. It gives the same each time.
func (s *selection) giveRows(p *plan, out rowSink) error {
	s.snapshot.EndTurn() // A stream may wait for its client.
	if s.cut == nil && (s.presence == nil || s.presence.hasStart) && p.isPlain() {
		return s.writePlain(p, out)
	}
	_, err := s.evaluate(p, headingSink{out})
	return err
}

// prepare refuses a statement that is too large before anything is read, if it can tell by then.
func (s *selection) prepare(ctx context.Context, statement *influxql.SelectStatement) (*plan, error) {
	if err := s.meter.resume(); err != nil {
		return nil, err
	}
	// InfluxDB's compiler only judges the statement. What it builds would run on goroutines where nothing can recover.
	judged, err := withoutDurations(statement)
	if err != nil {
		return nil, err
	}
	if _, err := eval.Compile(judged, eval.CompileOptions{Now: s.now}); err != nil {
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

// headingSink gives the rows of the outermost level to the answer.
type headingSink struct{ rowSink }

func (h headingSink) beginSeries(table string, tags eval.Tags) {
	head := seriesHead{name: table}
	for _, name := range tags.Keys() {
		head.tags = append(head.tags, [2]string{name, tags.Value(name)})
	}
	h.rowSink.beginSeries(head)
}

// answerSink lets a series go on that one part ends with and the next begins with.
type answerSink struct {
	rowSink
	hasRows bool
	last    seriesHead
}

func (a *answerSink) beginSeries(head seriesHead) {
	if a.hasRows && head.name == a.last.name && slices.Equal(head.tags, a.last.tags) {
		return
	}
	a.hasRows, a.last = true, seriesHead{head.name, append(a.last.tags[:0], head.tags...)}
	a.rowSink.beginSeries(head)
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
