package requests

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// maxRounds bounds the rounds whose answers are still awaited. One begins at each retry, and in a bare majority its
// answer waits for the bucket, so it must be remembered for as long as a read may wait.
const maxRounds = int(timers.LongAnswer / timers.Retry)

// Reads batches linearizable reads into rounds, in each of which a majority confirms the commit
// index. Rounds go on when nobody reads, since each also bounds the node's staleness.
type Reads struct {
	// waiting and rounds are in order of seq.
	waiting []read
	rounds  []round
	seq     uint64
	// began is when the newest round did, and inFlight is set while it may be answered.
	began    time.Duration
	inFlight bool
}

type read struct {
	// after is the last round that began before the read arrived. That one may have been confirmed
	// before a change which the read must see, so it cannot serve it.
	after uint64
	since time.Duration
	done  Done
}

type round struct {
	seq   uint64
	asked time.Time
}

// Len counts the reads that wait.
func (r *Reads) Len() int { return len(r.waiting) }

// Add takes a read, whose answer is an index at or above every change that was saved before.
func (r *Reads) Add(now time.Duration, done Done) {
	r.waiting = append(r.waiting, read{after: r.seq, since: now, done: done})
}

// Restart makes the next round due at once, for a new leader.
func (r *Reads) Restart() { r.inFlight, r.began = false, -timers.Pulse }

// Begin starts a round if one is due, and returns its number, or zero. asked is the present time.
func (r *Reads) Begin(now time.Duration, asked time.Time) uint64 {
	if age := now - r.began; r.inFlight && age < timers.Retry || len(r.waiting) == 0 && age < timers.Pulse {
		return 0
	}
	r.seq, r.began, r.inFlight = r.seq+1, now, true
	r.rounds = append(r.rounds[max(0, len(r.rounds)+1-maxRounds):], round{r.seq, asked})
	return r.seq
}

// Confirmed ends a round. It tells fresh when the round was asked, and then answers its reads.
func (r *Reads) Confirmed(seq uint64, at model.Position, fresh func(index uint64, asked time.Time)) {
	if !r.end(seq, at, fresh) {
		return
	}
	r.inFlight = r.inFlight && seq != r.seq
	for len(r.waiting) > 0 && r.waiting[0].after < seq {
		r.pop().done(at, nil)
	}
}

// Postponed is Confirmed for a round that may answer no read. Those wait for another, which begins no sooner than a retry.
func (r *Reads) Postponed(seq uint64, at model.Position, fresh func(index uint64, asked time.Time)) {
	if r.end(seq, at, fresh) && len(r.waiting) == 0 {
		r.inFlight = r.inFlight && seq != r.seq
	}
}

func (r *Reads) end(seq uint64, at model.Position, fresh func(index uint64, asked time.Time)) (awaited bool) {
	i := slices.IndexFunc(r.rounds, func(x round) bool { return x.seq == seq })
	if i >= 0 {
		fresh(at.Index, r.rounds[i].asked)
		r.rounds = r.rounds[i+1:]
	}
	return i >= 0
}

// Expire refuses the reads that were taken by the given time.
func (r *Reads) Expire(by time.Duration, cause error) {
	for len(r.waiting) > 0 && r.waiting[0].since <= by {
		r.pop().done(model.Position{}, cause)
	}
}

func (r *Reads) pop() read {
	first := r.waiting[0]
	r.waiting[0], r.waiting = read{}, r.waiting[1:]
	return first
}
