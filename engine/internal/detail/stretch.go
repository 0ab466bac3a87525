package detail

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// MostStates is how many values a window keeps the time of. With more it keeps none.
const MostStates = 32

// Stretch is what a field of one series did from one of its points to another.
type Stretch struct {
	First, Last points.Point
	// Area is that under the straight lines between the points, in seconds times the field's unit.
	Area float64
	// States has each value that lasted for some time. It lasts from its point to the next.
	// Once there are over MostStates it grows no further, and means nothing.
	States []State
}

// State is the Identity of a value, and the time for which a field had it.
type State struct {
	Value       points.Point
	Nanoseconds uint64
}

// TimeIn returns the nanoseconds for which the field had a value.
func (s *Stretch) TimeIn(value points.Point) uint64 {
	if i := s.find(value.Identity()); i >= 0 {
		return s.States[i].Nanoseconds
	}
	return 0
}

func (s *Stretch) find(identity points.Point) int {
	return slices.IndexFunc(s.States, func(state State) bool { return state.Value == identity })
}

func (s *Stretch) addState(state State) {
	if i := s.find(state.Value); i >= 0 {
		s.States[i].Nanoseconds += state.Nanoseconds
	} else if len(s.States) <= MostStates {
		s.States = append(s.States, state)
	}
}

// extend goes on to the field's next point. It fails if that is not later.
func (s *Stretch) extend(kind points.Kind, next points.Point) bool {
	if next.Time <= s.Last.Time {
		return false
	}
	if gap := uint64(next.Time - s.Last.Time); kind == points.Area {
		s.Area += (s.Last.Number() + next.Number()) / 2 * (float64(gap) / float64(time.Second))
	} else {
		s.addState(State{s.Last.Identity(), gap})
	}
	s.Last = next
	return true
}

// join goes on through the field's next stretch. It fails, and changes nothing, if that is not later.
func (s *Stretch) join(kind points.Kind, next *Stretch) bool {
	if !s.extend(kind, next.First) {
		return false
	}
	s.Area, s.Last = s.Area+next.Area, next.Last
	for _, state := range next.States {
		s.addState(state)
	}
	return true
}
