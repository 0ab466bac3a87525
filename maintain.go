package keelson

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/model"
)

// maintain does the role's share of maintenance until ctx ends. A writer's authority for it is the
// term that it leads, and nothing else.
func (n *Node) maintain(ctx context.Context, executor model.Executor) error {
	if n.config.Role == model.Reader {
		return nil
	}
	if err := n.awaitProbe(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	deps := maintenance.Deps{
		Node: n.config.Name, Replica: n.replica, Bucket: n.store, Objects: n.Objects(), Executor: executor,
		Runtime: machine.System(), Logger: n.config.Logger, Fenced: n.service.CountFencedWrite,
	}
	if n.config.Role == model.Compactor {
		n.awaitCurrent(ctx)
		maintenance.Compact(ctx, n.consensus, deps)
		return nil
	}
	for ctx.Err() == nil {
		lead, err := n.consensus.AwaitLead(ctx)
		if err != nil {
			break // the node is stopping
		}
		maintenance.Lead(lead.Context(), lead, deps)
		<-lead.Context().Done()
	}
	return nil
}

// awaitCurrent waits until the replica holds all that was saved before the call, or ctx ends. A
// compactor starts from a checkpoint, which shows claims that have long ended and lacks newer ones.
func (n *Node) awaitCurrent(ctx context.Context) {
	for ctx.Err() == nil {
		if _, _, err := n.service.Read(ctx, model.Freshness{Linearizable: true}); err == nil {
			return
		}
		machine.Sleep(ctx, probePause)
	}
}
