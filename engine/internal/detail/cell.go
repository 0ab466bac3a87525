package detail

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// A cell begins with its count of points. Its numbers are varints, and its texts have their length before them.
//
//	Area:   first, last, the bits of the area
//	States: first, last, how many there are, and each one's value and nanoseconds
//	Sketch: the encoding of DDSketch, without its mapping
//
// A first or last point is its time and its value. A value is its kind, and then its text or its bits.

type writer []byte

func (w *writer) number(n uint64) { *w = protowire.AppendVarint(*w, n) }

func (w *writer) value(p points.Point) {
	w.number(uint64(p.Kind))
	if p.Kind == points.Text {
		*w = protowire.AppendString(*w, p.Text)
	} else {
		w.number(p.Bits)
	}
}

func (w *writer) stretch(kind points.Kind, s *Stretch) {
	for _, end := range [...]points.Point{s.First, s.Last} {
		w.number(uint64(end.Time))
		w.value(end)
	}
	if kind == points.Area {
		w.number(math.Float64bits(s.Area))
		return
	}
	w.number(uint64(len(s.States)))
	for _, state := range s.States {
		w.value(state.Value)
		w.number(state.Nanoseconds)
	}
}

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func consume[T any](r *reader, parse func([]byte) (T, int)) T {
	value, length := parse(r.rest)
	if length < 0 {
		r.failed, length = true, len(r.rest)
	}
	r.rest = r.rest[length:]
	return value
}

func (r *reader) number() uint64 { return consume(r, protowire.ConsumeVarint) }

func (r *reader) value() (p points.Point) {
	if p.Kind = points.Kind(r.number()); p.Kind == points.Text {
		p.Text = consume(r, protowire.ConsumeString)
	} else {
		p.Bits = r.number()
	}
	return p
}

func (r *reader) end() points.Point {
	at := int64(r.number())
	p := r.value()
	p.Time = at
	return p
}

func (r *reader) stretch(kind points.Kind) Stretch {
	s := Stretch{First: r.end(), Last: r.end()}
	if kind == points.Area {
		s.Area = math.Float64frombits(r.number())
		return s
	}
	for range min(r.number(), MostStates) {
		s.States = append(s.States, State{r.value(), r.number()})
	}
	return s
}
