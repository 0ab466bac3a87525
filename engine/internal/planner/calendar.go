package planner

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Month stands for a month of the calendar in a Step's Every. It is a month's mean length, so estimates can take it as a duration,
// and a nanosecond more, so that no round step is a multiple of it.
const Month = 2_629_746*time.Second + 1

// Months returns how many months of the calendar each step has, or zero for steps of a fixed length. They are counted from January 1970.
func (s Step) Months() int {
	if s.Every%Month != 0 {
		return 0
	}
	return int(s.Every / Month)
}

func (s Step) monthsOf(at int64) model.Span {
	number := int(at / int64(s.Every))
	for s.edge(number) > at {
		number--
	}
	next := s.edge(number + 1)
	for ; next <= at && next < math.MaxInt64; next = s.edge(number + 1) {
		number++
	}
	if next == math.MaxInt64 {
		return model.Span{Min: s.edge(number), Max: next}
	}
	return model.Span{Min: s.edge(number), Max: next - 1}
}

// edge returns the start of a step, or the end of all times that lies nearest to it.
func (s Step) edge(number int) int64 {
	start := time.Date(1970, time.Month(1+number*s.Months()), 1, 0, 0, 0, 0, time.UTC).Add(s.Offset)
	if s.Location != nil {
		start = firstAt(start, s.Location)
	}
	switch {
	case start.Before(time.Unix(0, math.MinInt64)):
		return math.MinInt64
	case start.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	}
	return start.UnixNano()
}

// firstAt returns the first instant at which a zone's clocks show a time, given in UTC, or have jumped over it.
func firstAt(clock time.Time, zone *time.Location) time.Time {
	before := clock.Add(-day).In(zone) // No zone is a day ahead.
	_, ahead := before.Zone()
	instant := clock.Add(-time.Duration(ahead) * time.Second)
	_, change := before.ZoneBounds()
	if change.IsZero() || instant.Before(change) {
		return instant
	}
	_, ahead = change.Zone()
	if instant = clock.Add(-time.Duration(ahead) * time.Second); instant.Before(change) {
		return change
	}
	return instant
}
