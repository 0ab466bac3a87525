package archiving

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// Urgency says what the entries that the chain lacks are.
type Urgency int

// The urgencies, of which a higher one includes the lower.
const (
	// Idle entries are the cluster's own, such as its ticks.
	Idle Urgency = iota
	// Changed entries include a change that a client has saved.
	Changed
	// Awaited entries include one for which somebody waits.
	Awaited
)

var gaps = [...]time.Duration{Idle: timers.ArchiveIdle, Changed: timers.ArchiveChanged, Awaited: timers.ArchiveAwaited}

// Turn is a writer's place among those that may extend the chain: zero for the leader, and from 1 for the followers.
type Turn int

// Schedule says when one writer makes an attempt at the next segment. It makes one at a time.
type Schedule struct {
	// paced is when the last segment was begun here, or was heard of.
	paced time.Duration
	// overdue is when a follower first saw the next segment due, or zero.
	overdue time.Duration
	// standsIn is set while the last segment is this writer's own. A follower then goes on without waiting, so a
	// leader that cannot write the archive costs one delay, and not one for each answer.
	standsIn bool
	term     uint64

	busy  bool
	began time.Duration
	// took is the time of the last attempt that was answered.
	took time.Duration
	// backoff is the pause after the attempt that failed last, which ended at failed.
	backoff, failed time.Duration
}

// Enter takes the writer's term. A new leader goes first again: a follower that raced it could win the key
// with fewer entries, and those that wait for the rest would need a second segment.
func (s *Schedule) Enter(term uint64) {
	if term != s.term {
		s.term, s.standsIn = term, false
	}
}

// Due reports whether a writer that has something to add should make an attempt now.
func (s *Schedule) Due(now time.Duration, urgency Urgency, turn Turn) bool {
	if s.busy || now < s.paced+gaps[urgency] {
		return false
	}
	if turn > 0 && !s.standsIn {
		if s.overdue == 0 {
			s.overdue = now
		}
		// A bucket that is slow for all is no reason to send each segment several times.
		if now < s.overdue+max(timers.ArchiveStandIn, 2*s.took)+time.Duration(turn-1)*timers.ArchiveTurn {
			return false
		}
	}
	if urgency > Idle { // Until a change is archived, it can be lost.
		return now >= s.failed+min(s.backoff, timers.ArchiveStandIn)
	}
	return now >= s.failed+s.backoff
}

// Begin notes that an attempt is under way.
func (s *Schedule) Begin(now time.Duration) { s.busy, s.began = true, now }

// Answered ends an attempt to which the bucket has given an answer.
func (s *Schedule) Answered(now time.Duration) {
	s.busy, s.took, s.backoff = false, min(now-s.began, timers.SilentBucket), 0
}

// Failed ends an attempt that has shown nothing.
func (s *Schedule) Failed(now time.Duration) {
	s.backoff = min(max(2*s.backoff, timers.Retry), timers.ArchiveIdle)
	s.busy, s.failed, s.standsIn = false, now, false
}

// Grew notes a new segment, and whether this writer's attempt has made it.
func (s *Schedule) Grew(now time.Duration, own bool) {
	s.paced, s.overdue, s.standsIn = now, 0, own
	if own {
		s.paced = s.began
	}
}
