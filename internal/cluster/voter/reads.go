package voter

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// confirmInterval is how often an idle writer refreshes its staleness bound.
	confirmInterval = 50 * time.Millisecond
	// readRetry is when a round is taken to be lost, as Raft drops them without a word.
	readRetry = 100 * time.Millisecond
	maxRounds = 32
)

// reads batches linearizable reads into rounds of ReadIndex. Each round also bounds staleness.
type reads struct {
	// waiting and rounds are in order of seq.
	waiting []waitingRead
	rounds  []round
	seq     uint64
	// asked is when the newest round began, and inFlight whether it may still be answered.
	asked    time.Duration
	inFlight bool
}

type waitingRead struct {
	// after is the last round that began before the read arrived, and so cannot serve it.
	after uint64
	since time.Duration
	done  Done
}

type round struct {
	seq   uint64
	asked time.Time
}

// restart makes the next round begin at once, for a new leader.
func (r *reads) restart() { r.inFlight, r.asked = false, -confirmInterval }

// read asks for an index at or above every change that was saved before this call.
func (c *Core) read(done Done) {
	if len(c.reads.waiting) >= maxRequests {
		done(model.Position{}, model.Refuse(model.Overloaded, "%s has too many reads waiting", c.Self.Name))
		return
	}
	c.reads.waiting = append(c.reads.waiting, waitingRead{after: c.reads.seq, since: c.awake, done: done})
}

// mayConfirmReads guards against the library's shortcut for a sole voter, which answers with the
// commit index before that is known to be current.
func (c *Core) mayConfirmReads() bool { return len(c.voters.New) > 1 || c.appliedOwnEntry() }

func (c *Core) startRead() {
	r := &c.reads
	var pause time.Duration
	switch {
	case r.inFlight:
		pause = readRetry
	case len(r.waiting) == 0:
		pause = confirmInterval
	}
	if c.awake < r.asked+pause || c.leader() == nil && (c.tenure == nil || !c.mayConfirmReads()) {
		return
	}
	r.seq, r.asked, r.inFlight = r.seq+1, c.awake, true
	r.rounds = append(r.rounds[max(0, len(r.rounds)+1-maxRounds):], round{r.seq, c.now})
	// The boot makes the context unique across restarts, so no old answer can serve a new read.
	c.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.Boot), r.seq))
}

func (c *Core) finishRead(confirmed raft.ReadState) {
	r, context := &c.reads, confirmed.RequestCtx
	if len(context) != 16 || binary.BigEndian.Uint64(context) != c.Boot {
		return
	}
	seq := binary.BigEndian.Uint64(context[8:])
	i := slices.IndexFunc(r.rounds, func(x round) bool { return x.seq == seq })
	if i < 0 {
		return
	}
	c.Replica.Confirm(confirmed.Index, r.rounds[i].asked)
	r.rounds, r.inFlight = r.rounds[i+1:], r.inFlight && seq != r.seq
	for len(r.waiting) > 0 && r.waiting[0].after < seq {
		r.pop().done(model.Position{Index: confirmed.Index}, nil)
	}
}

func (c *Core) expireReads() {
	for r := &c.reads; len(r.waiting) > 0 && c.awake-r.waiting[0].since >= peerpb.GapPatience; {
		r.pop().done(model.Position{}, peerpb.ErrNoMajority)
	}
}

func (r *reads) pop() waitingRead {
	first := r.waiting[0]
	r.waiting[0], r.waiting = waitingRead{}, r.waiting[1:]
	return first
}

func (c *Core) staleness() time.Duration {
	_, read := c.Replica.Read(c.now)
	return read.Staleness
}
