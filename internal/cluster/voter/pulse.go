package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/model"
)

const pulseInterval = 50 * time.Millisecond

func (c *Core) tickPulses() {
	if c.awake < c.contacts.nextPulse {
		return
	}
	c.contacts.nextPulse = c.awake + pulseInterval
	c.forgetStrangers()
	matches := c.matches()
	var successors []uint64
	if c.tenure != nil {
		for _, p := range c.successors() {
			successors = append(successors, p.ID)
		}
		c.election.successors = successors // If it is unseated, it stands after all of them.
	}
	for _, p := range c.contacts.all {
		if _, retired := c.roster.Retirement(p.ID); !retired || c.present(p) {
			pulse := c.pulseFor(p, matches[p.ID])
			pulse.Successors = successors
			c.World.Send(p.Member, pulse)
		}
	}
}

// matches returns, on a leader, the last index that each peer has acknowledged.
func (c *Core) matches() map[uint64]uint64 {
	if c.tenure == nil {
		return nil
	}
	matches := map[uint64]uint64{}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) { matches[id] = pr.Match })
	return matches
}

func (c *Core) pulseFor(to *contact, match uint64) *peerpb.Pulse {
	matchTerm, _ := c.log.Term(match) // zero, which matches any term, if it is trimmed or not yet durable
	if match > c.hard.GetCommit() {
		matchTerm = 0 // the durable log may still hold an entry that is being overwritten
	}
	return &peerpb.Pulse{
		Term:         c.disk.term,
		Leader:       c.leaderInDurableTerm(),
		Last:         peerpb.NewPosition(c.last),
		PendingTerm:  c.term(),
		AppliedTerm:  c.applied.Term,
		Applied:      c.applied.Index,
		Staleness:    int64(c.staleness()),
		Wall:         c.wall.UnixNano(),
		Health:       peerpb.NewHealth(c.health.held),
		ProbedAgo:    int64(c.awake - c.health.probed),
		FailedAgo:    int64(c.awake - c.health.probeFailed),
		Eligible:     c.eligible(),
		Leaving:      c.leaving,
		Voters:       c.voters.New,
		OldVoters:    c.voters.Old,
		Reconfigured: c.roster.Reconfigured,
		Stalled:      c.stalled(),
		Sidelined:    c.sidelined(),
		Abandoned:    c.abandoned,
		Trusted:      c.trusted(),
		Fence:        c.clearing.fence(),
		Sent:         int64(c.awake),
		Echo:         to.pulse.GetSent(),
		YourBoot:     to.boot,
		YourMatch:    peerpb.NewPosition(model.Position{Index: match, Term: matchTerm}),
		Build:        peerpb.NewBuild(c.Build),
		Objection:    c.objectionTo(to),
	}
}

func (c *Core) leaderInDurableTerm() uint64 {
	if c.disk.term != c.term() {
		return raft.None
	}
	return c.lead
}

func (c *Core) receivePulse(from *contact, pulse *peerpb.Pulse) {
	switch objection := pulse.GetObjection(); {
	case objection == peerpb.Objection_OBJECTION_DUPLICATE && pulse.GetYourBoot() != c.Boot:
		return // It answers the last words of an earlier process at this address.
	case objection != peerpb.Objection_OBJECTION_NONE:
		c.heedObjection(from, objection)
		return
	}
	from.pulse, from.pulsed, from.abandoned = pulse, c.awake, max(from.abandoned, pulse.GetAbandoned())
	if from.ID == c.lead && pulse.GetLeader() == from.ID {
		c.election.successors = pulse.GetSuccessors()
	} else if status := c.raft.BasicStatus(); from.ID == status.Lead && (pulse.GetTerm() > status.GetTerm() || from.abandoned >= status.GetTerm()) {
		c.forgetLeader(reasonStepDown)
	}
	c.checkAcknowledged(from)
	c.helpClear(pulse)
	c.learnConfiguration(from, pulse)
}
