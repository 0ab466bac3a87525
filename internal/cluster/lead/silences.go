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
// and teach nothing. Each writer learns for itself, so its near misses do not slow the failover of the next.
type silences struct {
	jitter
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

func (s *silences) end(now time.Duration) {
	if s.since != 0 {
		s.learn(now, s.length)
	}
	s.since, s.length = 0, 0
}

// jitter is the longest recent silence of a leader that was alive, as of some time.
type jitter struct{ longest, at time.Duration }

// learn takes a silence, so that the next one like it costs no election. One far beyond the patience was a
// real fault, and teaches nothing.
func (j *jitter) learn(now, silence time.Duration) {
	if patience := j.patience(now); 2*silence > patience && silence < 3*max(patience, timers.ShortPause)/2 {
		*j = jitter{silence, now}
	}
}

// patience is twice the jitter that is still remembered.
func (j *jitter) patience(now time.Duration) time.Duration {
	remembered := time.Duration(float64(j.longest) * math.Exp2(-ratio(now-j.at, jitterHalfLife)))
	return min(max(timers.MinSilence, 2*remembered), timers.MaxSilence)
}
