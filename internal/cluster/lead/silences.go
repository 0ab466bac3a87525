package lead

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

// jitterHalfLife is how fast a writer forgets its silences.
const jitterHalfLife = 5 * time.Minute

// silences is what a writer has learned, while it led, of how long its followers should wait for it.
//
// It times the stretches in which no majority answered its heartbeats, whether the cause was a pause of
// its own or the links. Only those could cost an election. One follower's silences are far more frequent,
// and teach nothing. Each writer learns for itself, so one that pauses does not slow the failover of the next.
type silences struct {
	// jitter is the longest recent one, as of jitterAt.
	jitter, jitterAt time.Duration
	// The present one began at since, or is not timed if that is zero. Its length includes pauses.
	since, length time.Duration
}

// review ends the present silence of a leader, if a majority has answered. The first is timed from
// their first answer after the term began.
func (s *silences) review(o *Observation, began time.Duration) {
	if o.quorum(func(w Writer) bool { return w.Answered >= max(s.since, began) }) {
		s.end(o.Now)
		s.since = o.Now
	}
}

// end learns from the present silence, so that the next one like it costs no election. One far beyond the
// patience was a real fault, and teaches nothing.
func (s *silences) end(now time.Duration) {
	if patience := s.patience(now); s.since != 0 && 2*s.length > patience && s.length < 3*max(patience, timers.ShortPause)/2 {
		s.jitter, s.jitterAt = s.length, now
	}
	s.since, s.length = 0, 0
}

// patience is twice the jitter that is still remembered.
func (s *silences) patience(now time.Duration) time.Duration {
	jitter := time.Duration(float64(s.jitter) * math.Exp2(-ratio(now-s.jitterAt, jitterHalfLife)))
	return min(max(timers.MinSilence, 2*jitter), timers.MaxSilence)
}
