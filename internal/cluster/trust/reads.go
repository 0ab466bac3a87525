package trust

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// Reads holds back a leader's answers to reads until they have the same evidence as a save: the heartbeats of
// a strong quorum, or those of a majority and then a look at the ledger that shows no later term.
//
// Without it: of three writers, A leads, and is cut off with B. B is taken for dead, and is started elsewhere from
// a copy of its disk. The copy elects C, which saves. The first B never restarts, and confirms A's reads for ever.
//
// It lasts one term. The zero value is ready for use.
type Reads struct {
	// marks holds the number of the newest heartbeat that each peer has answered.
	marks map[uint64]uint64
	held  []confirmed
	// looking is set during a look at the ledger, and nextLook is when another may start.
	looking  bool
	nextLook time.Duration
	// pause follows a look that has failed, and doubles, so that a bucket which throttles is not made worse.
	pause time.Duration
}

// confirmed is an answer that Raft has given, since a majority has answered the heartbeat at mark.
type confirmed struct {
	mark   uint64
	since  time.Duration
	answer func()
	// covered is set if it was held before the present look began.
	covered bool
}

// Answered takes a peer's answer to a numbered heartbeat, before Raft does.
func (r *Reads) Answered(id, mark uint64) {
	if r.marks == nil {
		r.marks = map[uint64]uint64{}
	}
	r.marks[id] = max(r.marks[id], mark)
}

// mark counts the leader as having answered whatever a peer has.
func (r *Reads) mark(self uint64) func(id uint64) uint64 {
	return func(id uint64) uint64 {
		if id == self {
			return ^uint64(0)
		}
		return r.marks[id]
	}
}

// Hold takes an answer that Raft has just given.
func (r *Reads) Hold(s Situation, self uint64, answer func()) {
	r.held = append(r.held, confirmed{mark: s.Quorums.majorityMark(r.mark(self)), since: s.Now, answer: answer})
}

// Release gives the answers that a strong quorum has confirmed, and drops those that nobody waits for any more.
func (r *Reads) Release(s Situation, self uint64) {
	if len(r.held) == 0 {
		return
	}
	strong := s.Quorums.strongMark(r.mark(self))
	r.give(func(c confirmed) bool { return strong > 0 && c.mark <= strong })
	r.held = slices.DeleteFunc(r.held, func(c confirmed) bool { return !c.covered && s.Now-c.since > timers.NoLeader })
}

func (r *Reads) give(proven func(confirmed) bool) {
	r.held = slices.DeleteFunc(r.held, func(c confirmed) bool {
		if proven(c) {
			c.answer()
		}
		return proven(c)
	})
}

// Look reports whether the ledger is to be read now, which is answered by Looked. live tells the voters
// whose answers may yet come.
func (r *Reads) Look(s Situation, live func(id uint64) bool) bool {
	if len(r.held) == 0 || r.looking || s.Now < r.nextLook || s.Now-r.held[0].since < timers.Straggler && s.Quorums.Strong(live) {
		return false
	}
	for i := range r.held {
		r.held[i].covered = true
	}
	if r.looking = true; !s.Quorums.Sole() {
		r.nextLook = s.Now + timers.Pulse
	}
	return true
}

// Looked takes the term that the ledger had.
func (r *Reads) Looked(s Situation, term uint64, err error) {
	if r.looking = false; err == nil && term <= s.Term {
		r.pause = 0
		r.give(func(c confirmed) bool { return c.covered })
		return
	}
	r.pause = min(max(2*r.pause, timers.LedgerGap), timers.Witness)
	r.nextLook = s.Now + r.pause
	for i := range r.held {
		r.held[i].covered = false
	}
}
