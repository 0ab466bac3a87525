package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/model"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// quorumCheckInterval is the library's election timeout.
	quorumCheckInterval = time.Second
	// sickHoldBack is how long a sick writer leaves an election to others.
	sickHoldBack = 3 * time.Second
)

// Why a writer took the lead.
const (
	reasonStart    = "start"
	reasonSilence  = "silence"
	reasonTransfer = "transfer"
	reasonShutdown = "shutdown"
	reasonRemoval  = "removal"
	reasonSick     = "sick: "
)

type election struct {
	heardLeader time.Duration
	// reason and forHealth go into the record if this node wins.
	reason    string
	forHealth bool
}

func (c *Core) heardLeader(m *raftpb.Message) {
	if m.GetTerm() >= c.term() {
		c.election = election{heardLeader: c.awake, reason: reasonSilence}
	}
}

func (c *Core) leaderSilence() time.Duration { return c.awake - c.election.heardLeader }

// leader returns the peer that leads, if it has been heard from lately.
func (c *Core) leader() *contact {
	if c.tenure != nil || c.leaderSilence() > liveWindow {
		return nil
	}
	return c.contacts.byID[c.lead]
}

func (c *Core) tickElection() {
	if c.tenure != nil {
		c.election.heardLeader = c.awake
	} else if c.leaderSilence() > quorumCheckInterval {
		c.adoptTerm(c.clearing.barred)
	}
	c.raft.Tick()
}

// eligible reports whether this node could stand in the next term.
func (c *Core) eligible() bool {
	cl := &c.clearing
	return cl.cleared && !c.leaving && c.voters.Has(c.Self.ID) && c.term() >= cl.barred && !newer(cl.floor, c.last)
}

func (c *Core) mayStand() bool {
	return c.eligible() && (!c.health.held.Sick() || c.leaderSilence() > sickHoldBack)
}

// considerVote reports whether a request for a vote or pre-vote may reach Raft.
func (c *Core) considerVote(from *contact, m *raftpb.Message) bool {
	preVote := m.GetType() == raftpb.MsgPreVote
	if preVote {
		if c.tenure != nil || c.lead != raft.None && c.leaderSilence() < quorumCheckInterval {
			return false
		}
		// Nobody stands in term t+1 before a majority is durably in term t. Clearing relies on it.
		c.adoptTerm(max(m.GetTerm()-1, c.clearing.barred))
	}
	if m.GetTerm() <= c.clearing.barred {
		if preVote { // The refusal moves the candidate on to a term in which this node may vote.
			c.World.Send(from.Member, &raftpb.Message{
				Type: raftpb.MsgPreVoteResp.Enum(), From: m.To, To: m.From, Term: new(c.clearing.barred), Reject: new(true),
			})
		}
		return false
	}
	return !newer(c.clearing.floor, model.Position{Index: m.GetIndex(), Term: m.GetLogTerm()})
}
