package influx

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/cores"
	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/model"
)

// selectRows runs a SELECT in three phases:
//
//  1. The evaluator builds the statement over a store that holds nothing, which notes each input that it asks for.
//  2. The planner reads those, with one read for all inputs that differ only in their field or function.
//  3. The evaluator builds the statement again, over what was read, and its rows are encoded.
//
// So no core is held while the bucket is slow, and each field gets the type of the values that were really found.
func (s *session) selectRows(ctx context.Context, statement *influxql.SelectStatement) (err error) {
	defer refusePanic(&err)
	influxql.WalkFunc(statement, func(n influxql.Node) {
		if inner, ok := n.(*influxql.SelectStatement); ok {
			inner.RewriteDistinct() // The evaluator forgets this in subqueries, and then panics.
		}
	})
	st := &store{
		session: s, zone: statement.Location, traits: traitsOf(statement), meter: meter{ctx: ctx, turn: cores.Turn{Cores: s.cores}, memory: s.snapshot},
		tables: map[string][]string{}, declared: names.Schema{}, found: names.Schema{}, reads: map[readKey]*read{},
	}
	defer st.meter.turn.End()
	if err := cmp.Or(st.traits.check(), checkPages(statement)); err != nil {
		return err
	}
	if err := (zoneScope{now: s.now, span: model.AllTime(), margin: st.traits.count + 3, ascending: statement.TimeAscending()}).replaceZones(statement); err != nil {
		return invalid(err)
	}
	if err := st.plan(ctx, statement); err != nil {
		return err
	}
	st.plain = st.isPlain(statement)
	if err := st.readAll(ctx); err != nil {
		return err
	}
	return st.evaluate(ctx, statement)
}

// store is the database that the evaluator sees, for one statement. It implements eval.ShardGroup.
type store struct {
	*session
	// zone is the one that the statement named, or nil.
	zone   *time.Location
	traits traits
	meter  meter
	// tables holds those of each source, by its text.
	tables map[string][]string
	// declared has the names of all those tables, and found has the kinds of the values that were read.
	declared, found names.Schema

	// mu guards reads and final while they grow, since the evaluator builds a statement's columns side by side.
	mu      sync.Mutex
	reads   map[readKey]*read
	planned bool
	// plain is set if the rows need no evaluator. final then holds the inputs with their final types.
	plain bool
	final []*input
}

type shardMapper func(influxql.Sources, influxql.TimeRange) (eval.ShardGroup, error)

func (m shardMapper) MapShards(sources influxql.Sources, within influxql.TimeRange, _ eval.SelectOptions) (eval.ShardGroup, error) {
	return m(sources, within)
}

// build returns the statement's rows, which are computed as they are scanned.
func (s *store) build(ctx context.Context, statement *influxql.SelectStatement, mapper shardMapper) (eval.Cursor, error) {
	if err := s.meter.turn.Begin(ctx); err != nil {
		return nil, err
	}
	compiled, err := eval.Compile(statement, eval.CompileOptions{Now: s.now})
	if err != nil {
		return nil, invalid(err)
	}
	prepared, err := compiled.Prepare(mapper, eval.SelectOptions{})
	if err != nil {
		return nil, invalid(err)
	}
	cursor, err := prepared.Select(ctx)
	return cursor, invalid(err)
}

func (s *store) plan(ctx context.Context, statement *influxql.SelectStatement) error {
	defer s.meter.turn.End()
	var unmapped error
	cursor, err := s.build(ctx, statement, func(sources influxql.Sources, within influxql.TimeRange) (eval.ShardGroup, error) {
		s.meter.turn.End()
		if unmapped = s.mapSources(ctx, sources, spanOf(within.MinTimeNano(), within.MaxTimeNano())); unmapped == nil {
			unmapped = s.meter.turn.Begin(ctx)
		}
		return s, unmapped
	})
	if unmapped != nil {
		return unmapped
	} else if err != nil {
		return err
	}
	s.planned = true
	return cursor.Close()
}

func (s *store) mapSources(ctx context.Context, sources influxql.Sources, span model.Span) error {
	if s.traits.wildcard || s.traits.tagWildcard { // It stands for all of a table's names, whenever they have points.
		span = model.AllTime()
	}
	for _, m := range sources.Measurements() {
		tables, err := s.tablesOf(ctx, m, "")
		if err != nil {
			return err
		}
		s.tables[m.String()] = tables
		for _, table := range tables {
			schema, err := s.names.Schema(ctx, s.snapshot, table, span)
			if err != nil {
				return err
			}
			s.declared.Include(schema)
		}
	}
	// A condition takes an unknown name for an empty tag, so it must know of a field that has points only at other times.
	if span != model.AllTime() && slices.ContainsFunc(s.traits.tested, func(name string) bool { return s.declared[name] == 0 }) {
		return s.mapSources(ctx, sources, model.AllTime())
	}
	return nil
}

// readAll refuses a statement that is too large before it reads anything, if it can tell by then.
func (s *store) readAll(ctx context.Context) error {
	reads := slices.Collect(maps.Values(s.reads))
	if err := s.checkReads(reads); err != nil {
		return err
	}
	for _, r := range reads {
		if err := s.run(ctx, r); err != nil {
			return err
		}
		if !s.plain {
			r.arrange()
		}
	}
	return s.checkReads(reads)
}

func (s *store) evaluate(ctx context.Context, statement *influxql.SelectStatement) error {
	if err := s.meter.turn.Begin(ctx); err != nil {
		return err
	}
	for _, r := range s.reads {
		if err := r.noteKinds(s.found, s.declared); err != nil {
			return err
		}
	}
	statement, err := s.keepStrings(statement)
	if err != nil {
		return err
	}
	s.meter.buffers = s.traits.buffers
	cursor, err := s.build(ctx, statement, func(influxql.Sources, influxql.TimeRange) (eval.ShardGroup, error) { return s, nil })
	if err != nil {
		return err
	}
	defer cursor.Close()
	columns := influxql.VarRefs(cursor.Columns()).Strings()
	if s.plain {
		return s.writePlain(statement, columns)
	}
	var row eval.Row
	var series *eval.Series
	for cursor.Scan(&row) && s.meter.rowDone() == nil {
		if series == nil || !series.SameSeries(row.Series) {
			series = new(row.Series)
			head := seriesHead{name: series.Name, columns: columns}
			for _, name := range series.Tags.Keys() {
				head.tags = append(head.tags, [2]string{name, series.Tags.Value(name)})
			}
			s.out.beginSeries(head)
		}
		if at, ok := row.Values[0].(time.Time); ok {
			row.Values[0] = at.In(cmp.Or(s.zone, time.UTC))
		}
		if err := s.out.addRow(row.Values...); err != nil {
			return err
		}
	}
	// The evaluator takes the end of the context for the end of the points, and some of its iterators drop an error.
	return cmp.Or(context.Cause(ctx), s.meter.err, invalid(cursor.Err()))
}

// CreateIterator is called once for each column of the statement, or once for all columns of raw points.
func (s *store) CreateIterator(_ context.Context, m *influxql.Measurement, opt eval.IteratorOptions) (_ eval.Iterator, err error) {
	defer refusePanic(&err)
	in := s.inputOf(opt)
	if s.plain {
		s.mu.Lock()
		s.final = append(s.final, in)
		s.mu.Unlock()
	}
	var iterators eval.Iterators
	for _, table := range s.tables[m.String()] {
		if !s.planned {
			s.note(table, in)
		} else if r := s.reads[in.key(table)]; r != nil {
			iterators = append(iterators, s.iterator(r, in))
		} else {
			return nil, model.Refuse(model.Invalid, "the types of the fields have changed what the statement reads: name each with its type, as in power::float")
		}
	}
	switch len(iterators) {
	case 0: // The evaluator panics if it has to close a nil one.
		return s.iterator(&read{}, in), nil
	case 1:
		return iterators[0], nil
	}
	return iterators.Merge(opt)
}

func (s *store) note(table string, in *input) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := in.key(table)
	if s.reads[key] == nil {
		s.reads[key] = newRead(table, in)
	}
	s.reads[key].inputs = append(s.reads[key].inputs, in)
}

// IteratorCost serves only EXPLAIN.
func (*store) IteratorCost(*influxql.Measurement, eval.IteratorOptions) (eval.IteratorCost, error) {
	return eval.IteratorCost{}, nil
}

func (*store) Close() error { return nil }

// invalid blames an error of InfluxDB's code on the statement.
func invalid(err error) error {
	if err == nil || model.ReasonOf(err) != "" {
		return err
	}
	return model.Refuse(model.Invalid, "%v", err)
}

// spanOf takes the evaluator's first and last instants for no bound.
func spanOf(first, last int64) model.Span {
	if first <= influxql.MinTime+1 {
		first = math.MinInt64
	}
	if last >= influxql.MaxTime {
		last = math.MaxInt64
	}
	return model.Span{Min: first, Max: last}
}
