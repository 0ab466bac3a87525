package influx

import (
	"container/heap"
	"iter"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// sample is a point of any type, with the values of its input's aux. A null one has no kind.
type sample struct {
	points.Point
	// aux is valid only until the stream goes on, unless the sample is kept.
	aux []points.Point
	// column is the type of its input's values.
	column influxql.DataType
}

// kept returns a copy that stays valid.
func (s sample) kept() sample {
	s.aux = slices.Clone(s.aux)
	return s
}

// values returns the last so many of its own value and those of its aux.
func (s *sample) values(count int) []*points.Point {
	all := append(make([]*points.Point, 0, 1+len(s.aux)), &s.Point)
	for i := range s.aux {
		all = append(all, &s.aux[i])
	}
	return all[len(all)-count:]
}

// converted returns the sample in the type of its column. A number that has outgrown a column of integers must not be cut to fit it.
func (s sample) converted() sample {
	if !isNumber(dataTypes[s.Kind]) || !isIntegerType(s.column) {
		s.Point = convert(s.Point, s.column)
	}
	return s
}

// sampleOf leaves it to first and last to convert a point, since its own type may break a tie.
func (in *input) sampleOf(p points.Point, aux []points.Point, column influxql.DataType) sample {
	s := sample{p, aux, column}
	if in.function == "first" || in.function == "last" {
		return s
	}
	return s.converted()
}

// stream gives the samples of one series in the order of the answer.
type stream = iter.Seq[sample]

// samples turns the one that it has last given into the next, and returns false at their end.
type samples func(*sample) bool

// merged returns the points that some members have for a call's inputs. Those of one instant come in the members' order.
func (e *evaluation) merged(members []*member, inputs []*input) stream {
	return e.mergedBy(members, inputs, func(at int64) model.Span { return model.Span{Min: at, Max: at} })
}

// byStep is merged for a reducer, which needs no order within a step. It gives all of one member's points there before the next one's.
func (e *evaluation) byStep(members []*member, inputs []*input, span model.Span) stream {
	last := never
	return e.mergedBy(members, inputs, func(at int64) model.Span {
		if !last.Holds(at) {
			last = e.plan.stepOf(at, span)
		}
		return last
	})
}

// mergedBy keeps the order of some spans that divide time.
func (e *evaluation) mergedBy(members []*member, inputs []*input, spanOf func(at int64) model.Span) stream {
	return func(yield func(sample) bool) {
		open, held := heads{ascending: e.ascending}, 0
		defer func() { e.free(held) }()
		for rank, m := range members {
			in := inputs[m.read.position]
			if in.read != m.read {
				continue
			}
			bytes := cursorBytes + in.width()*heldPointBytes
			held += bytes
			if !e.hold(bytes) || e.meter.work(in.width()) != nil {
				return
			}
			h := &head{next: e.samplesOf(m, in), rank: rank}
			if h.advance() {
				h.span, open.all = spanOf(h.Time), append(open.all, h)
			}
		}
		heap.Init(&open)
		width := inputs[0].width()
		for len(open.all) > 0 && e.meter.work(width) == nil && yield(open.all[0].sample) {
			switch h := open.all[0]; {
			case !h.advance():
				heap.Pop(&open)
			case len(open.all) > 1 && !h.span.Holds(h.Time):
				h.span = spanOf(h.Time)
				heap.Fix(&open, 0)
			}
		}
	}
}

// width returns how many values the input looks at in each row.
func (in *input) width() int { return 1 + len(in.aux) + len(in.filter.test.refs) }

func (e *evaluation) samplesOf(m *member, in *input) samples {
	if in.aggregated {
		return aggregateSamples(m, in)
	}
	c := newRowCursor(m.table, m.series, m.points, in)
	if times := c.fullRows(); len(times) > 0 {
		return c.samplesOfFullRows(times)
	}
	return func(next *sample) bool {
		for c.advance() && e.meter.work(in.width()) == nil {
			if c.passes() {
				*next = c.sample()
				return true
			}
		}
		return false
	}
}

func aggregateSamples(m *member, in *input) samples {
	var aux []points.Point
	if len(in.aux) > 0 {
		aux = newRowCursor("", m.series, nil, in).sample().aux
	}
	values := aggregatesOf(in)
	values.begin(m)
	return func(next *sample) bool {
		found := values.advance()
		*next = in.sampleOf(values.value, aux, values.typeOfValue())
		return found
	}
}

// head is the next sample of one member, and the span in which that lies.
type head struct {
	sample
	span model.Span
	next samples
	rank int
}

func (h *head) advance() (found bool) { return h.next(&h.sample) }

// heads implements heap.Interface, with the next sample of all at its top.
type heads struct {
	all       []*head
	ascending bool
}

func (h *heads) Len() int      { return len(h.all) }
func (h *heads) Swap(i, j int) { h.all[i], h.all[j] = h.all[j], h.all[i] }
func (h *heads) Push(x any)    { h.all = append(h.all, x.(*head)) }

func (h *heads) Less(i, j int) bool {
	a, b := h.all[i], h.all[j]
	if a.span.Min == b.span.Min {
		return a.rank < b.rank
	}
	return a.span.Min < b.span.Min == h.ascending
}

func (h *heads) Pop() any {
	last := h.all[len(h.all)-1]
	h.all = h.all[:len(h.all)-1]
	return last
}
