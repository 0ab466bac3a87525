package voter

import (
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// Status returns this node's view of the cluster.
func (c *Core) Status() roster.Status {
	s := roster.Status{
		Self: c.Self, Term: c.term(), Leading: c.tenure != nil, Waiting: c.waiting(),
		Tolerance: c.voters.Spare(c.live), Fleet: c.learners.reports,
		Near: map[uint64]roster.Report{c.Self.ID: {
			Live: c.live(c.Self.ID), Applied: c.applied.Index, Staleness: c.staleness(), Health: c.health.held, Build: c.Build,
		}},
	}
	if self, ok := c.roster.Member(c.Self.ID); ok {
		s.Self.Seat = self.Seat
	}
	if s.Leading {
		s.Leader = c.Self.Name
	} else if leader := c.leader(); leader != nil {
		s.Leader = leader.Name
	}
	for _, p := range c.contacts.all {
		if p.pulse != nil {
			s.Near[p.ID] = roster.Report{
				Live: c.live(p.ID), Silence: c.awake - p.heard, Applied: p.pulse.GetApplied(),
				Staleness: time.Duration(p.pulse.GetStaleness()), Health: healthOf(p), Build: p.pulse.GetBuild().Model(),
			}
		}
	}
	return s
}

func (c *Core) waiting() string {
	self, member := c.roster.Member(c.Self.ID)
	switch {
	case !c.clearing.cleared:
		return "too few writers have answered, and the bucket has not yet vouched for this disk"
	case !member:
		return "waiting for a leader to admit this node"
	case self.Seat != roster.Voter, c.disk.commit < c.seated: // Until then a restart would be joint again.
		return "catching up before it votes"
	case !c.formed():
		return c.notFormed()
	case c.staleness() == model.UnknownStaleness:
		return "catching up with the leader"
	}
	return ""
}

// Progress returns the durable term and the newest applied entry, for this writer's witness.
func (c *Core) Progress() Testimony { return Testimony{Term: c.disk.term, Commit: c.applied} }

// Leader returns the term and the id of its leader, or zero. Status changes when they do.
func (c *Core) Leader() (term, id uint64) { return c.term(), c.lead }

// formed reports whether the expected writers have voted and set the clock, so that changes count.
func (c *Core) formed() bool { return c.applied.Index > 0 && c.Replica.View().Started() }

func (c *Core) notFormed() string {
	return fmt.Sprintf("the cluster is waiting for %d writers; %d vote so far", c.roster.ExpectWriters, len(c.voters.New))
}
