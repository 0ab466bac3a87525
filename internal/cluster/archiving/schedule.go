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
	// reaches is the last entry that the attempt under way has offered, or zero if it is not to be outbid.
	reaches uint64
	// outbid is set once that attempt has made its second offer.
	outbid bool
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
func (s *Schedule) Begin(now time.Duration) {
	s.busy, s.began, s.reaches, s.outbid = true, now, 0, false
}

// Offered notes that the attempt has offered a segment which ends at an index, and that a longer one may take its place.
func (s *Schedule) Offered(index uint64) { s.reaches = index }

// OutbidDue reports whether the attempt under way should make a second offer for its key, with the entries that have
// come since. Somebody who waits for those would otherwise wait for two writes in turn, and for the slow ones among both.
//
// The bucket takes only one of the two, so the chain is as if the other had never been made. A bucket that has just
// failed or been slow gets no such extra work.
func (s *Schedule) OutbidDue(now time.Duration, awaited uint64) bool {
	healthy := s.backoff == 0 && s.took < timers.SlowCalls
	return s.busy && !s.outbid && healthy && s.reaches != 0 && awaited > s.reaches && now >= s.began+timers.ArchiveAwaited
}

// Outbid notes the second offer.
func (s *Schedule) Outbid() { s.outbid = true }

// HasOutbid reports whether the last attempt has made two offers.
func (s *Schedule) HasOutbid() bool { return s.outbid }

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
