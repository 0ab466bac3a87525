package voter

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/model"
)

const (
	heartbeatInterval = 20 * time.Millisecond
	// usualSilence allows for one lost heartbeat.
	usualSilence = 2*heartbeatInterval + TickInterval
	// quorumCheckInterval is how often a leader makes sure that a majority still answers.
	quorumCheckInterval = 750 * time.Millisecond

	// standStep separates the successors' first campaigns, so that they seldom split the vote.
	standStep = 20 * time.Millisecond
	// A real vote gets this long to be counted, and twice as long each time that it elects nobody.
	firstBallot = 60 * time.Millisecond
	maxBallot   = 1200 * time.Millisecond
	// sickHoldBack is how long a sick writer leaves an election to a healthy one.
	sickHoldBack = time.Second
)

// Why a writer took the lead.
const (
	reasonStart    = "start"
	reasonCrash    = "crash"
	reasonSilence  = "silence"
	reasonStepDown = "step-down"
	reasonTransfer = "transfer"
	reasonShutdown = "shutdown"
	reasonRemoval  = "removal"
	reasonSick     = "sick: "
)

// election decides when a follower gives up on its leader, and when it stands.
//
// The library's own timer is never ticked on a follower: its random wait is the service gap. In its
// place, the leader names its successors in order, and each follower forgets the leader as soon as
// its connection closes or it has been silent for too long. The first successor then stands at once.
// Pre-vote keeps that harmless: unless a majority has lost the leader too, nothing changes.
type election struct {
	heardLeader time.Duration
	heardTerm   uint64
	// successors is the last leader's order.
	successors []uint64

	// leaderless holds from the loss of a leader until another is heard. The rest is of that time.
	leaderless bool
	// since is when it began, and next when this node is to stand.
	since, next time.Duration
	// ballot is the time that the last real vote was given.
	ballot time.Duration
	// yielded is set once this node has put off its turn for another candidate.
	yielded bool
	// early is a pre-vote that came just before this node lost the leader too.
	early   *raftpb.Message
	earlyAt time.Duration

	// reason and forHealth go into the record if this node wins.
	reason    string
	forHealth bool
}

func (c *Core) heardLeader(m *raftpb.Message) {
	e := &c.election
	if m.GetTerm() < c.raft.BasicStatus().GetTerm() {
		return
	}
	if gap := c.leaderSilence(); m.GetTerm() == e.heardTerm && gap > usualSilence {
		c.noteSilence(gap)
		c.Logger.Info("the leader was silent", "for", gap, "patience", c.patience())
	}
	*e = election{heardLeader: c.awake, heardTerm: m.GetTerm(), reason: reasonSilence, successors: e.successors}
}

func (c *Core) leaderSilence() time.Duration { return c.awake - c.election.heardLeader }

// leader returns the peer that leads, or nil. Raft follows any message of the term, even one that
// arrives after its sender has said that it no longer leads. To pass changes to that peer would leave
// them in doubt, where they could have been refused.
func (c *Core) leader() *contact {
	if p := c.contacts.byID[c.lead]; p != nil && p.abandoned < c.term() {
		return p
	}
	return nil
}

func (c *Core) tickElection() {
	switch {
	case c.tenure != nil:
		c.election.heardLeader = c.awake
		c.raft.Tick()
		c.abdicateIfStuck()
	case c.lead != raft.None && c.leaderSilence() >= c.patience():
		c.forgetLeader(reasonSilence)
	}
}

func (c *Core) forgetLeader(reason string) {
	e := &c.election
	_ = c.raft.ForgetLeader() // It cannot fail.
	e.reason = reason
	if p := c.contacts.byID[c.lead]; p != nil && reason == reasonSilence {
		p.givenUp = true
	}
	c.noticeLeaderless()
	if early := e.early; early != nil && c.awake-e.earlyAt <= 2*standStep {
		if from := c.contacts.byID[early.GetFrom()]; from != nil {
			c.receiveRaft(from, early)
		}
	}
	e.early = nil
}

func (c *Core) noticeLeaderless() {
	if e := &c.election; !e.leaderless {
		e.leaderless, e.since, e.next = true, c.awake, c.awake+time.Duration(c.rank())*standStep
	}
}

// rank counts the live voters that stand before this one.
func (c *Core) rank() int {
	order := slices.Concat(c.election.successors, c.voters.New)
	var before []uint64
	for _, id := range order {
		if id == c.Self.ID {
			break
		}
		if c.live(id) && !slices.Contains(before, id) {
			before = append(before, id)
		}
	}
	return len(before)
}

// voted gives a real vote, for this node or another, time to be counted. Writers that disagree on
// their ranks could split every vote in step, so from the second on each also waits a time of its own.
func (c *Core) voted() {
	e := &c.election
	c.noticeLeaderless()
	e.ballot = min(max(firstBallot, 2*e.ballot), maxBallot)
	e.next = c.awake + e.ballot + time.Duration(c.rank())*e.ballot/2
	if e.ballot > firstBallot {
		e.next += time.Duration(rand.NewPCG(c.Boot, c.term()).Uint64() % uint64(e.ballot/2))
	}
}

// stand campaigns when it is this node's turn, and again each step until the others agree.
func (c *Core) stand() {
	e := &c.election
	if c.lead != raft.None || !c.clearing.cleared {
		return
	}
	c.noticeLeaderless()
	// A vote of its own that is still on its way to the disk may yet win.
	if c.awake >= e.next && c.eligible() && len(c.disk.pending) == 0 && !c.holdsBack() {
		e.next = c.awake + 2*standStep
		_ = c.raft.Campaign() // It cannot fail.
	}
}

// holdsBack reports whether this node should leave the election to a healthier one. It does so for
// a limited time, since it may hold the only log that can win.
func (c *Core) holdsBack() bool {
	mine := c.health.held
	if !mine.Sick() || c.awake-c.election.since >= sickHoldBack {
		return false
	}
	return slices.ContainsFunc(c.contacts.all, func(p *contact) bool {
		couldStand := c.live(p.ID) && p.pulse.GetEligible() && p.pulse.GetLeader() != p.ID
		return couldStand && clearlyBetter(healthOf(p), mine)
	})
}

// eligible reports whether this node could stand in the next term.
func (c *Core) eligible() bool {
	return c.trusted() && c.willing()
}

func (c *Core) willing() bool {
	return !c.leaving && c.awake >= c.benchedUntil && c.voters.Has(c.Self.ID)
}

// sidelined reports whether this node could win no election, whatever its log.
func (c *Core) sidelined() bool {
	heard := func(id uint64) bool { return id == c.Self.ID || c.present(c.contacts.byID[id]) }
	return c.stalled() || !c.willing() || !c.voters.Quorum(heard)
}

// considerVote reports whether a request for a vote or pre-vote may reach Raft.
func (c *Core) considerVote(from *contact, m *raftpb.Message) bool {
	e, cl := &c.election, &c.clearing
	log := model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()}
	if m.GetType() == raftpb.MsgVote {
		// A majority has given up on the leader and the candidate's term has risen, so that leader is
		// lost even if it has just spoken again. To ignore the vote would only cost another election.
		c.adoptTerm(m.GetTerm())
		return m.GetTerm() > cl.barred && !newer(cl.floor, log)
	}
	if c.raft.BasicStatus().Lead != raft.None {
		e.early, e.earlyAt = m, c.awake
		return false
	}
	// Nobody stands in term t+1 before a majority is durably in term t. Clearing relies on it.
	c.adoptTerm(m.GetTerm() - 1)
	switch {
	case m.GetTerm() <= cl.barred:
		// The refusal moves the candidate on to a term in which this node may vote.
		c.World.Send(from.Member, &raftpb.Message{
			Type: raftpb.MsgPreVoteResp.Enum(), From: m.To, To: m.From, Term: new(cl.barred), Reject: new(true),
		})
		return false
	case !e.yielded && !newer(c.last, log):
		// Once only, so that a candidate that cannot hear its answers holds nobody back for long.
		e.yielded, e.next = true, max(e.next, c.awake+standStep)
	}
	return !newer(cl.floor, log)
}
