package planner

import (
	"iter"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// Step divides time into the rows of an answer. The zero value is one step for all time.
type Step struct {
	// Steps begin at multiples of Every, plus Offset. If it is a multiple of Month, they follow the calendar.
	Every, Offset time.Duration
	// Location, if set, counts those multiples in local time, so that a day follows a change of the clocks.
	Location *time.Location
}

// Of returns the step that holds an instant.
func (s Step) Of(at int64) model.Span {
	if s.Every == 0 {
		return model.AllTime()
	}
	if s.Months() > 0 {
		return s.monthsOf(at)
	}
	step := s.inZoneOf(at)
	if s.Location == nil {
		return step
	}
	// The step in which the clocks change keeps all of its time, though an edge may be skipped or repeated there.
	local := time.Unix(0, at).In(s.Location)
	if change, _ := local.ZoneBounds(); !change.IsZero() && local.Sub(change)/2 < s.Every {
		changing := s.inZoneOf(change.UnixNano() - 1)
		if changing.Holds(at) {
			return changing
		}
		step.Min = max(step.Min, changing.Max+1)
	}
	return step
}

// inZoneOf returns the step of an instant by the local time that it has.
func (s Step) inZoneOf(at int64) model.Span {
	every := int64(s.Every)
	zone, _ := s.zone(at)
	shifted := plus(at, (zone-int64(s.Offset))%every)
	start := plus(at, points.WindowStart(shifted, s.Every)-shifted)
	last := plus(at, points.WindowEnd(shifted, s.Every)-shifted)
	// An edge beyond a change of the clocks moves with them, unless the change is as long as a step.
	moved := func(edge int64) int64 {
		if other, _ := s.zone(edge); max(zone-other, other-zone) < every {
			return zone - other
		}
		return 0
	}
	next := plus(last, 1)
	if by := moved(next); moved(plus(next, by)) == by { // Otherwise it is a local time that was skipped, and stays.
		last = plus(last, by)
	}
	return model.Span{Min: plus(start, moved(start)), Max: last}
}

// zone returns how far local time is ahead of UTC at an instant, and the last instant for which that holds.
func (s Step) zone(at int64) (ahead, until int64) {
	if s.Location == nil {
		return 0, math.MaxInt64
	}
	local := time.Unix(0, at).In(s.Location)
	_, seconds := local.Zone()
	until = math.MaxInt64
	if _, end := local.ZoneBounds(); !end.IsZero() && end.Before(time.Unix(0, until)) {
		until = max(at, end.UnixNano()-1)
		if !end.After(local) { // Past a zone's recorded changes, Go ends a leap year a day early.
			until = plus(at, int64(24*time.Hour))
		}
	}
	return int64(seconds) * int64(time.Second), until
}

// Changes yields the instants within a span at which the clocks may change.
func (s Step) Changes(span model.Span) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, until := s.zone(span.Min); until < span.Max && yield(until+1); {
			_, until = s.zone(until + 1)
		}
	}
}

// fitting returns the parts of a span in which no edge of a step cuts a window of the given width.
func (s Step) fitting(window time.Duration, span model.Span) (parts spanSet) {
	if s.Every == 0 {
		return spanSet{span}
	}
	if s.Months() > 0 { // A month begins where a day does.
		s.Every = day
	}
	if s.Every%window != 0 {
		return nil
	}
	for at := span.Min; ; {
		ahead, until := s.zone(at)
		if (ahead-int64(s.Offset))%int64(window) == 0 {
			parts = parts.union(spanSet{{Min: at, Max: min(until, span.Max)}})
		}
		if until >= span.Max {
			return parts
		}
		at = until + 1
	}
}

// KeepsEdgesIn reports whether the steps of a span would be the same in another zone, as hours are in most.
func (s Step) KeepsEdgesIn(zone *time.Location, span model.Span) bool {
	other, every := Step{Location: zone}, int64(s.Every)
	if s.Every == 0 || s.Location.String() == zone.String() {
		return true
	}
	for at := span.Min; ; at++ {
		ahead, until := s.zone(at)
		otherAhead, otherUntil := other.zone(at)
		if (ahead-otherAhead)%every != 0 {
			return false
		}
		if at = min(until, otherUntil); at >= span.Max {
			return true
		}
	}
}

// plus adds without overflow.
func plus(a, b int64) int64 {
	if b > 0 {
		return min(a, math.MaxInt64-b) + b
	}
	return max(a, math.MinInt64-b) + b
}
