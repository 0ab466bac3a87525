package voter

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/requests"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// This file connects the driver to requests.Admission. Demands and grants travel in pulses.

// admitLongChanges settles whether this writer may send its own, and on a leader whether the others may.
func (c *Core) admitLongChanges() {
	own := c.requests.Demand(c.Self.ID)
	if c.leading == nil {
		leader := c.leader()
		if c.requests.Withheld = leader != nil && leader.pulse.GetWithhold(); own != c.demand && c.requests.Withheld {
			c.peers.pulseSoon()
		}
		c.demand = own
		return
	}
	c.demand = requests.Demand{}
	if own.Waiting > 0 || slices.ContainsFunc(c.peers.all, func(p *peer) bool { return p.pulse.GetLongWaiting() > 0 }) {
		demands := []requests.Demand{own}
		for _, p := range c.peers.all {
			if p.present() && p.pulse.GetLeader() == c.Self.ID {
				demands = append(demands, requests.Demand{Writer: p.ID, Waiting: int(p.pulse.GetLongWaiting()), Sent: int(p.pulse.GetLongSent())})
			}
		}
		if c.leading.admission.Review(c.awake, 2*(timers.Pulse+c.Lead.RoundTrip()), c.requests.Window(), demands) {
			c.peers.pulseSoon()
		}
	}
	c.requests.Withheld = !c.leading.admission.Admits(c.awake, c.Self.ID)
}
