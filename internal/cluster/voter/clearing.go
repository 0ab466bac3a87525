package voter

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// witnessAfter is how long a writer waits for its peers before it turns to the bucket.
	witnessAfter = 2 * time.Second
	// lastAnswerPatience is how long it waits for the remaining peers once enough have answered.
	lastAnswerPatience = 300 * time.Millisecond
	testifyInterval    = 500 * time.Millisecond
)

// clearing decides when a restarted writer may take part in Raft again.
//
// A restored copy of a disk looks healthy from inside, so every restart is assumed to have lost
// acknowledgements and votes. Peers' answers bound what those can have been:
//
//   - A lost acknowledgement that has counted is in some answer's log, so the writer votes only for
//     logs as new as the floor. One that has yet to count is held by a leader. That leader must
//     answer too, or be shut out by the answering peers moving past its term.
//   - A lost vote is in a term at most one above the highest answered, because nobody stands in
//     term t+1 before a majority is in term t (see considerVote). That vote was also a promise to
//     follow no earlier leader, so the writer enters that term, and casts no vote in it. This costs
//     an election, which is spared when every other voter has answered from a trusted disk.
//
// With too few answers it falls back on the witnesses, which cannot tell a copy made since the last
// probe from the real disk. spec/ holds the model of these rules.
type clearing struct {
	restarted, cleared bool
	// highest is the highest term in the first sufficient set of answers; zero until then.
	highest uint64
	// sufficed is when those answers were in.
	sufficed time.Duration
	// barred is the term that the node was cleared into. It casts no vote there.
	barred uint64
	// floor is the oldest log that it may vote for.
	floor model.Position

	testimony   *Testimony
	nextTestify time.Duration
}

// Testimony is what the witnesses in the bucket say, once this disk has passed its own.
type Testimony struct {
	// Term and Commit are the newest in any witness.
	Term   uint64
	Commit model.Position
}

// Testified answers World.Testify.
func (c *Core) Testified(t Testimony) { c.clearing.testimony = &t }

// fence returns the term that leaderless peers are asked to adopt, or zero. It shuts out a silent
// leader, and has nothing to do with the fence in the bucket.
func (cl *clearing) fence() uint64 {
	if cl.cleared || cl.highest == 0 {
		return 0
	}
	return cl.highest + 1
}

// answerFrom returns the peer's pulse if it was made after this process started.
func (c *Core) answerFrom(id uint64) *peerpb.Pulse {
	if p := c.contacts.byID[id]; p != nil && p.pulse.GetYourBoot() == c.Boot {
		return p.pulse
	}
	return nil
}

// takesPartWith reports whether Raft may hear from a peer. After a restart a writer must have
// answered first, so that what it saw this node acknowledge has been checked.
func (c *Core) takesPartWith(p *contact) bool {
	return c.clearing.cleared && (!c.clearing.restarted || c.answerFrom(p.ID) != nil)
}

// checkAcknowledged stops a node whose disk is behind what its leader saw it acknowledge.
func (c *Core) checkAcknowledged(from *contact) {
	pulse := c.answerFrom(from.ID)
	match := pulse.GetYourMatch().Model()
	if pulse.GetLeader() == from.ID && pulse.GetTerm() >= c.term() && c.log.lacks(match) {
		c.stopForLostEntry(from, match.Index)
	}
}

func (c *Core) stopForLostEntry(leader *contact, index uint64) {
	c.stop(fmt.Errorf("%w: %s saw it acknowledge entry %d, which it lacks", ErrStartOver, leader.Name, index))
}

// helpClear shuts out a silent leader for a restarted peer, if this node has none either.
func (c *Core) helpClear(pulse *peerpb.Pulse) {
	if c.clearing.cleared && c.lead == raft.None {
		c.adoptTerm(pulse.GetFence())
	}
}

// answers summarizes the peers' answers.
type answers struct {
	// voters is the newest configuration that anyone knows.
	voters roster.Voters
	// term is the highest that is durable, and pendingTerm the highest of all.
	term, pendingTerm uint64
	// led is set if the leader of term answered.
	led bool
	// last is the newest log, and liveLast the newest among peers that could still win with it.
	last, liveLast model.Position
}

func (c *Core) answers() answers {
	a, reconfigured := answers{voters: c.voters, term: max(c.term(), 1)}, c.roster.Reconfigured
	for _, p := range c.contacts.all {
		pulse := c.answerFrom(p.ID)
		if pulse == nil {
			continue
		}
		if pulse.GetReconfigured() > reconfigured || len(a.voters.New) == 0 {
			a.voters, reconfigured = roster.Voters{New: pulse.GetVoters(), Old: pulse.GetOldVoters()}, pulse.GetReconfigured()
		}
		if pulse.GetTerm() > a.term {
			a.term, a.led = pulse.GetTerm(), false
		}
		a.pendingTerm = max(a.pendingTerm, pulse.GetPendingTerm())
		a.led = a.led || pulse.GetTerm() == a.term && pulse.GetLeader() == p.ID
		a.last = newest(a.last, pulse.GetLast().Model())
		if c.present(p) && !pulse.GetSidelined() {
			a.liveLast = newest(a.liveLast, pulse.GetLast().Model())
		}
	}
	return a
}

// suffice reports whether the answers from terms above the given one meet, in a trustworthy peer,
// every majority that this node was part of.
func (c *Core) suffice(voters roster.Voters, above uint64) bool {
	return voters.Each(func(half []uint64) bool {
		silent, suspect := c.doubts(half, above)
		return silent+suspect < roster.Majority(len(half))
	})
}

// doubts counts the other voters that have not answered from a term above the given one, and those of
// the rest that may be old copies. That is this node and any not yet trusted, but at most a minority.
func (c *Core) doubts(half []uint64, above uint64) (silent, suspect int) {
	for _, id := range half {
		switch answer := c.answerFrom(id); {
		case id != c.Self.ID && answer.GetTerm() <= above:
			silent++
		case !answer.GetTrusted():
			suspect++
		}
	}
	return silent, min(suspect, max(1, len(half)-roster.Majority(len(half))))
}

// allAnswered reports whether every voter has answered, with at most so many suspects.
func (c *Core) allAnswered(voters roster.Voters, suspects int) bool {
	return voters.Each(func(half []uint64) bool {
		silent, suspect := c.doubts(half, 0)
		return silent == 0 && suspect <= suspects
	})
}

// trusted reports whether this disk holds everything that it can ever have promised.
func (c *Core) trusted() bool {
	return c.reachedFloor() && c.disk.term >= c.clearing.barred
}

// reachedFloor reports whether this node is cleared, and could vote for its own log.
func (c *Core) reachedFloor() bool { return c.clearing.cleared && !newer(c.clearing.floor, c.last) }

func (c *Core) tickClearing() {
	if c.reachedFloor() {
		return
	}
	a := c.answers()
	if !c.clearing.cleared {
		c.clearByPeers(a)
	}
	if !c.reachedFloor() && c.needsWitnesses(a.voters) {
		c.clearByWitnesses(a)
	}
}

// needsWitnesses holds only where this node would complete a majority that has no leader, because
// the witnesses are the weaker evidence.
func (c *Core) needsWitnesses(voters roster.Voters) bool {
	self := func(id uint64) bool { return id == c.Self.ID }
	reached := func(id uint64) bool { return self(id) || c.answerFrom(id) != nil && c.present(c.contacts.byID[id]) }
	return voters.Quorum(self) || voters.Quorum(reached) && c.leaderSilence() >= witnessAfter
}

func (c *Core) clearByPeers(a answers) {
	cl := &c.clearing
	if !c.suffice(a.voters, 0) {
		return
	}
	if cl.highest == 0 {
		cl.highest, cl.sufficed = a.term, c.awake
	}
	waited := c.awake-cl.sufficed >= lastAnswerPatience
	// A leader that holds a lost acknowledgement has answered too, or is behind enough of its peers.
	noHiddenLeader := a.led || c.suffice(a.voters, cl.highest)
	switch {
	case c.allAnswered(a.voters, 1):
		c.clear("all peers", max(a.term, a.pendingTerm), a.last)
	case c.allAnswered(a.voters, roster.MaxWriters), waited && noHiddenLeader:
		c.clear("peers", max(a.term, cl.highest+1), a.last)
	}
}

// clearByWitnesses also lowers a floor that was set by an uncommitted entry of a peer that has since
// gone or been sidelined, which would otherwise keep the remaining majority from ever electing.
func (c *Core) clearByWitnesses(a answers) {
	cl := &c.clearing
	if c.awake >= cl.nextTestify {
		cl.nextTestify = c.awake + testifyInterval
		c.World.Testify()
	}
	if cl.testimony == nil {
		return
	}
	floor := newest(cl.testimony.Commit, a.liveLast)
	if !cl.cleared {
		c.clear("witnesses", max(a.term, cl.testimony.Term), floor)
	} else if newer(cl.floor, floor) {
		cl.floor = floor
	}
	cl.testimony = nil
}

func (c *Core) clear(by string, term uint64, floor model.Position) {
	c.clearing.cleared, c.clearing.barred, c.clearing.floor = true, term, floor
	c.adoptTerm(term)
	c.contacts.pulseSoon()
	c.Logger.Info("cleared to take part", "by", by, "term", term)
}
