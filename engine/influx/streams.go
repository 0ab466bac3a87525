package influx

import (
	"container/heap"
	"iter"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// sample is a point of any type, with the values of its input's aux. A null one has no kind.
type sample struct {
	points.Point
	// The aux of a raw row are valid only until its stream goes on.
	aux []points.Point
	// column is the type of its input's values.
	column influxql.DataType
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

// samples returns one after another, and false at their end.
type samples func() (sample, bool)

// merged returns the points that some members have for a call's inputs. Those of one instant come in the members' order.
func (e *evaluation) merged(members []*member, inputs []*input) stream {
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
				open.all = append(open.all, h)
			}
		}
		heap.Init(&open)
		for len(open.all) > 0 && e.meter.work(1) == nil && yield(open.all[0].sample) {
			if !open.all[0].advance() {
				heap.Pop(&open)
			} else if len(open.all) > 1 {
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
	return func() (sample, bool) {
		for c.advance() && e.meter.work(in.width()) == nil {
			if c.passes() {
				return c.sample(), true
			}
		}
		return sample{}, false
	}
}

func aggregateSamples(m *member, in *input) samples {
	var aux []points.Point
	if len(in.aux) > 0 {
		aux = newRowCursor("", m.series, nil, in).sample().aux
	}
	values := aggregatesOf(in)
	values.begin(m)
	return func() (sample, bool) {
		found := values.advance()
		return in.sampleOf(values.value, aux, values.typeOfValue()), found
	}
}

// head is the next sample of one member.
type head struct {
	sample
	next samples
	rank int
}

func (h *head) advance() (found bool) {
	h.sample, found = h.next()
	return found
}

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
	if a.Time == b.Time {
		return a.rank < b.rank
	}
	return a.Time < b.Time == h.ascending
}

func (h *heads) Pop() any {
	last := h.all[len(h.all)-1]
	h.all = h.all[:len(h.all)-1]
	return last
}
