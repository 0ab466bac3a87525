package sim

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// checkRoster goes by what each machine really is, not by what the roster says of it.
func (c *Cluster) checkRoster(r roster.Roster) {
	for _, m := range r.Members {
		if n := c.at(m.Address); m.Votes() && n.Role != model.Writer {
			c.violate(Roles, "%s votes", n.Name)
		}
	}
}

// checkLeader takes any node's word on who leads a term.
func (c *Cluster) checkLeader(term, leader uint64) {
	known := c.votes.leaders[term]
	switch {
	case known == leader:
	case known != 0:
		c.violate(Saved, "both %x and %x lead term %d", known, leader, term)
	case !slices.Contains(c.votes.writers, leader):
		c.violate(Roles, "%x leads term %d, and is no writer", leader, term)
	default:
		c.votes.leaders[term] = leader
		c.checkVote(leader, term, leader)
	}
}
