package influx

import (
	eval "github.com/influxdata/influxdb/query"
	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// sample is a point of any type, with the values of its input's opt.Aux.
type sample struct {
	points.Point
	aux []any
}

// samples returns one after another, and false at their end.
type samples func() (sample, bool)

// iterator returns the points of a read for one of its inputs. It opens one series of the answer at a time.
func (s *store) iterator(r *read, in *input) eval.Iterator {
	left := r.members
	return iteratorTypes[in.resultType()].concat(func() (eval.Iterator, error) {
		var parts eval.Iterators
		for _, m := range left {
			if m.id != left[0].id {
				break
			}
			part, err := s.memberIterator(r, m, in)
			if err != nil {
				s.meter.err = invalid(err)
				return nil, err
			}
			parts = append(parts, part)
		}
		// The parts have the same tags, which a merge would otherwise compare for each point.
		merging := in.opt
		merging.Dimensions = nil
		if left = left[len(parts):]; in.function != "" { // The evaluator applies the function to the parts' values.
			return eval.NewMergeIterator(parts, merging), nil
		}
		return parts.Merge(merging)
	})
}

// fieldType is that of the points that the function is applied to.
func (in *input) fieldType() influxql.DataType {
	if in.field == nil || !isField(in.field) || in.field.Type == influxql.AnyField {
		return influxql.Float
	}
	return in.field.Type
}

func (in *input) resultType() influxql.DataType {
	switch in.function {
	case "count":
		return influxql.Integer
	case "mean":
		return influxql.Float
	}
	return in.fieldType()
}

func (s *store) memberIterator(r *read, m *member, in *input) (eval.Iterator, error) {
	if in.aggregated {
		return iteratorTypes[in.resultType()].of(r.table, m.tags, s.aggregateSamples(m, in), &s.meter), nil
	}
	c := s.newRowCursor(r.table, m.series, m.points, in)
	raw := iteratorTypes[in.fieldType()].of(r.table, m.tags, func() (sample, bool) {
		for c.advance() {
			if c.passes() {
				return c.sample(), true
			} else if s.meter.worked() != nil {
				break
			}
		}
		return sample{}, false
	}, &s.meter)
	if in.function == "" {
		return raw, nil
	}
	return eval.NewCallIterator(raw, in.opt)
}

func (s *store) aggregateSamples(m *member, in *input) samples {
	var aux []any
	if len(in.opt.Aux) > 0 {
		aux = s.newRowCursor("", m.series, nil, in).sample().aux
	}
	values := s.aggregatesOf(in)
	values.begin(m)
	return func() (sample, bool) {
		found := values.advance()
		return sample{values.value, aux}, found
	}
}

// iteratorType makes the evaluator's iterators of one type of value.
type iteratorType interface {
	of(table string, tags eval.Tags, next samples, m *meter) eval.Iterator
	// concat gives the points of each iterator that open returns, until that is nil.
	concat(open func() (eval.Iterator, error)) eval.Iterator
}

var iteratorTypes = map[influxql.DataType]iteratorType{
	influxql.Float: pointMaker[eval.FloatPoint](func(table string, tags eval.Tags, s sample) eval.FloatPoint {
		return eval.FloatPoint{Name: table, Tags: tags, Time: s.Time, Aux: s.aux, Value: asNumber[float64](s.Point)}
	}),
	influxql.Integer: pointMaker[eval.IntegerPoint](func(table string, tags eval.Tags, s sample) eval.IntegerPoint {
		return eval.IntegerPoint{Name: table, Tags: tags, Time: s.Time, Aux: s.aux, Value: asNumber[int64](s.Point)}
	}),
	influxql.Unsigned: pointMaker[eval.UnsignedPoint](func(table string, tags eval.Tags, s sample) eval.UnsignedPoint {
		return eval.UnsignedPoint{Name: table, Tags: tags, Time: s.Time, Aux: s.aux, Value: asNumber[uint64](s.Point)}
	}),
	influxql.Boolean: pointMaker[eval.BooleanPoint](func(table string, tags eval.Tags, s sample) eval.BooleanPoint {
		return eval.BooleanPoint{Name: table, Tags: tags, Time: s.Time, Aux: s.aux, Value: s.Bits != 0}
	}),
	influxql.String: pointMaker[eval.StringPoint](func(table string, tags eval.Tags, s sample) eval.StringPoint {
		return eval.StringPoint{Name: table, Tags: tags, Time: s.Time, Aux: s.aux, Value: asText(s.Point)}
	}),
}

type pointMaker[P any] func(table string, tags eval.Tags, s sample) P

// of reuses one point, as the evaluator allows.
func (makePoint pointMaker[P]) of(table string, tags eval.Tags, next samples, m *meter) eval.Iterator {
	var point P
	return iterator[P](func() (*P, error) {
		s, ok := next()
		if !ok || m.pointTaken() != nil {
			return nil, m.err
		}
		point = makePoint(table, tags, s)
		return &point, nil
	})
}

func (pointMaker[P]) concat(open func() (eval.Iterator, error)) eval.Iterator {
	var current interface{ Next() (*P, error) }
	return iterator[P](func() (*P, error) {
		for {
			if current != nil {
				if p, err := current.Next(); p != nil || err != nil {
					return p, err
				}
			}
			opened, err := open()
			if opened == nil || err != nil {
				return nil, err
			}
			current = opened.(interface{ Next() (*P, error) })
		}
	})
}

// iterator is any of the evaluator's five kinds.
type iterator[P any] func() (*P, error)

func (next iterator[P]) Next() (*P, error)    { return next() }
func (iterator[P]) Stats() eval.IteratorStats { return eval.IteratorStats{} }
func (iterator[P]) Close() error              { return nil }
