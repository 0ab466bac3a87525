package voter

import (
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A restore ends an epoch while all its writers are down, and only the bucket says so. To writers that then start
// without the bucket it looks like a power cut, and what they confirmed would be lost. So a writer takes nothing
// from clients until it has seen its epoch in the bucket, or has heard a peer that knows the epoch to stand.

var errEpochInDoubt = model.Refuse(model.NoMajority, "every writer has restarted, and the bucket has not yet shown that no restore has ended the cluster")

// SawEpoch tells the Core that the bucket has shown its epoch since this process started.
func (c *Core) SawEpoch() { c.epochStands = true }

func (c *Core) hearOfEpoch(from *peer) {
	if pulse := from.answer(c.Boot); pulse != nil && !pulse.GetEpochInDoubt() {
		c.epochStands = true
	}
}

func (c *Core) mayBeLostToARestore(op *peerpb.Op) bool {
	return !c.epochStands && (state.IsChange(op.GetCommand()) || state.IsOrder(op.GetCommand()))
}
