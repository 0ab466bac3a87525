package influx

import (
	"iter"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/names"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/query"
)

// A field's type is that of the values which a statement uses. The planner shows no others, so a point that fails the condition,
// or that first or last passes over, must not count where raw points are read either. Otherwise the two would give different answers.

// noteKinds records the kinds of the values that a read's inputs will use, and refuses any that is known to be imprecise.
func (s *selection) noteKinds(r *read) error {
	read := r.kindsRead()
	r.found = names.Schema{}
	for _, in := range r.inputs {
		for _, ref := range in.aux {
			if isField(&ref) {
				r.found[ref.Val] |= read[ref.Val]
			}
		}
		if in.field == nil || !isField(in.field) {
			continue
		}
		kinds, err := s.kindsUsedBy(in, read[in.field.Val])
		if err != nil {
			return err
		}
		in.used = r.keepingIntegerType(in.field.Val, kinds)
		r.found[in.field.Val] |= kinds
	}
	for name, kinds := range r.found {
		r.found[name] = r.keepingIntegerType(name, kinds)
	}
	return nil
}

// kindsRead returns those of all raw points that were read.
func (r *read) kindsRead() names.Schema {
	read := names.Schema{}
	for _, m := range r.members {
		for field, some := range m.points {
			read[field] |= kindsIn(some)
		}
	}
	return read
}

func kindsIn(l *points.List) (kinds names.Kinds) {
	each := l.Kinds
	if len(each) == 0 {
		each = []points.Kind{l.Kind}
	}
	for _, kind := range each {
		if kind != 0 {
			kinds = kinds.With(kind)
		}
	}
	return kinds
}

// kindsUsedBy is given those of the raw points of the input's field. Only a field of several kinds needs a further pass over them.
func (s *selection) kindsUsedBy(in *input, read names.Kinds) (kinds names.Kinds, _ error) {
	switch {
	case in.function == "count", in.function == durationIn:
		return 0, nil
	case in.aggregated:
		return in.kindsOfRows()
	case read == kindsOf(widest(read|in.declared[in.field.Val])):
		return read, nil
	case needsOf[in.function] != 0 && in.inner == nil && !losesPoints(in.field.Type, read):
		return s.kindsAsPlanned(in)
	}
	for _, p := range s.pointsUsedBy(in) {
		kinds = kinds.With(p.Kind)
	}
	return kinds, s.meter.err
}

// kindsOfRows returns those of the values that the planner has computed.
func (in *input) kindsOfRows() (kinds names.Kinds, _ error) {
	all := in.declared[in.field.Val]
	for _, m := range in.read.members {
		for _, row := range m.rows.Of(in.field.Val) {
			if err := row.Inexact(in.function == "mean" && (all.Has(points.Text) || row.ShowsTexts())); err != nil && needsOf[in.function]&query.Sums != 0 {
				return 0, err
			}
			if in.function != "mean" {
				kinds |= in.kindOf(row)
			}
		}
	}
	return kinds, nil
}

// kindOf returns the kind of the input's value for one step, if it has one.
func (in *input) kindOf(row *query.Row) (kinds names.Kinds) {
	all := in.declared[in.field.Val]
	function := in.function
	if in.detail != 0 { // Its points have the type that their sum has.
		function = "sum"
	}
	switch p := valueOf(row, function, all); {
	case p.Kind == 0 || in.function == "mean" || in.function == "stddev": // Those are floats for any field.
		return 0
	case p.Kind == points.Unsigned && mayOutgrow(function), digitsOf(p) != "": // One long value must not round the others.
		return kinds.With(integerKind(row, all, function))
	default:
		return kinds.With(p.Kind)
	}
}

// pointsUsedBy yields the raw points that an input's function will be given, each with its member.
func (s *selection) pointsUsedBy(in *input) iter.Seq2[*member, points.Point] {
	return func(yield func(*member, points.Point) bool) {
		in.valueType = influxql.String // Until it is settled, no point is passed over for its type.
		for _, m := range in.read.members {
			for c := newRowCursor(m.table, m.series, m.points, in); c.advance() && s.meter.work(in.width()) == nil; {
				p := c.columns[0].value
				if c.passes() && (p.Kind != points.Text || !in.skipsTexts) && !yield(m, p) {
					return
				}
			}
		}
	}
}

// kindsAsPlanned sums up an input's raw points as the planner would, and returns the kinds that it would find.
func (s *selection) kindsAsPlanned(in *input) (kinds names.Kinds, _ error) {
	type place struct {
		table, group string
		step         int64
	}
	rows, groups := map[place]*query.Row{}, map[*member]string{}
	for _, m := range in.read.members {
		groups[m] = in.read.groupOf(m).ID()
	}
	for m, p := range s.pointsUsedBy(in) {
		at := place{m.table, groups[m], in.read.step.Of(max(p.Time, in.span.Min)).Min}
		if rows[at] == nil {
			rows[at] = &query.Row{}
			if s.meter.hold(rowBytes) != nil {
				break
			}
		}
		rows[at].Add(p.Kind, p.Bits)
		rows[at].First.KeepFirst(p)
		rows[at].Last.KeepLast(p)
	}
	for _, row := range rows {
		kinds |= in.kindOf(row)
	}
	s.meter.free(len(rows) * rowBytes)
	return kinds, s.meter.err
}

// keepingIntegerType gives a subquery's column of integers its own type, though some values may have outgrown it, as a negative one
// among unsigned ones has. To widen the column to a float would round the others, and refuse their bits.
func (r *read) keepingIntegerType(name string, kinds names.Kinds) names.Kinds {
	integers := kindsOf(influxql.Integer) | kindsOf(influxql.Unsigned)
	if r.subquery == nil || kinds&integers == 0 {
		return kinds
	}
	column := slices.Index(r.subquery.columnNames, name)
	if column < 0 {
		return kinds
	}
	if t, _ := typeOf(r.subquery.written[column], r.subquery.settled); isIntegerType(t) {
		return kinds&^integers | kindsOf(t)
	}
	return kinds
}
