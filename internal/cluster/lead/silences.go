package lead

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	// jitterHalfLife is how fast a writer forgets its silences.
	jitterHalfLife = 5 * time.Minute
	// busyMemory spans the rests of maintenance that is busy.
	busyMemory = time.Second
)

// silences is what a writer has learned, while it led, of how long its followers should wait for it.
//
// It times the stretches in which no majority answered its heartbeats, whether the cause was a pause of
// its own or the links. Only those could cost an election. One follower's silences are far more frequent,
// and teach nothing. Each writer learns for itself, so its near misses do not slow the failover of the next.
type silences struct {
	jitter
	// The present one began at since, or is not timed if that is zero. Its length includes pauses.
	since, length time.Duration
	// Until busyUntil, its maintenance counts as keeping the cores busy.
	busyUntil time.Duration
	// busy is the pause that this has caused. Every writer learns of it, so that no successor has to lose a term first.
	busy jitter
}

// asked allows for the pauses that maintenance causes. They come with a new leader's first jobs, before it
// could learn of them.
func (s *silences) asked(now time.Duration) time.Duration {
	if now < s.busyUntil {
		return max(s.patience(now), timers.ShortPause)
	}
	return s.patience(now)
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
		s.learn(now, s.length, timers.ShortPause)
	}
	s.since, s.length = 0, 0
}

// jitter is the longest recent silence of a writer that was alive, as of some time.
type jitter struct{ longest, at time.Duration }

// learn takes a silence, so that the next one like it costs no election. One far beyond both the patience and
// what is ordinary was a real fault, and teaches nothing. That margin must not grow with the patience, or each
// fault that heals soon after its failover would double the wait for the next.
func (j *jitter) learn(now, silence, ordinary time.Duration) {
	if patience := j.patience(now); 2*silence > patience && silence < max(patience, ordinary)+timers.ShortPause/2 {
		*j = jitter{silence, now}
	}
}

func (j *jitter) remembered(now time.Duration) time.Duration {
	return time.Duration(float64(j.longest) * math.Exp2(-ratio(now-j.at, jitterHalfLife)))
}

// patience is twice the jitter that is still remembered.
func (j *jitter) patience(now time.Duration) time.Duration {
	return min(max(timers.MinSilence, 2*j.remembered(now)), timers.MaxSilence)
}
