package voter

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Stir tells the Core that somebody has asked how the cluster is. Its peers hear of that too.
func (c *Core) Stir() { c.stirredUntil = c.awake + timers.Presence }

// Calm reports whether nothing is known that a fresh witness, or a trial of the bucket, could help with.
//
// A sole writer never is, since its witness is its lease. Nor is one whose cluster an earlier release may restore.
func (c *Core) Calm() bool {
	if c.roster.Level < level.Seven || len(c.quorums.New) < 2 || c.quorums.Joint() || c.awake < c.stirredUntil {
		return false
	}
	troubled := func(id uint64) bool {
		p := c.peers.byID[id]
		return id != c.Self.ID && (!p.live() || p.pulse.GetStirred() || p.pulse.GetBucketInDoubt() || p.pulse.GetBehind() || p.pulse.GetFaults().Model() != roster.Faults{})
	}
	led := c.leading != nil || c.leader() != nil
	archives := c.archive.failure == nil && c.archive.Lag(c.awake) < 3*timers.ArchiveIdle
	sound := c.Epoch.Standing() == epoch.Trusted && !c.Lead.BucketInDoubt() && c.peers.faults == roster.Faults{}
	return led && archives && sound && !slices.ContainsFunc(c.quorums.New, troubled)
}
