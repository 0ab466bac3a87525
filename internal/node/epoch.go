package node

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A restore ends an epoch while its writers are down, and only the claim says so. The voter takes a peer's word
// on that for changes to the catalog. But until it has seen the claim, a writer takes no order and no upload. Neither
// is of use without the bucket, and the peer may be one that a restore has passed by, because it was cut off.
// An older copy of the bucket has the claim too, so in a new place the writer must also have compared its witness.

// ConfirmEpoch returns nil unless this is a writer that has yet to see its epoch in the bucket, and cannot now.
func (n *Node) ConfirmEpoch(ctx context.Context) error {
	if id := n.unconfirmed.Load(); id != nil {
		if _, err := n.checkClaim(ctx, *id); errors.Is(err, errNoCluster) { // The writers fill an emptied bucket again.
			n.unconfirmed.Store(nil)
		}
	}
	if n.unconfirmed.Load() == nil {
		_ = n.checkNotBehind(ctx) // Any failure leaves the place unconfirmed. On an older copy, keepWitness ends the process.
	}
	return n.checkConfirmed()
}

func (n *Node) confirmed() bool { return n.unconfirmed.Load() == nil && n.moved.Load() == nil }

func (n *Node) checkConfirmed() error {
	switch {
	case n.confirmed():
		return nil
	case n.unconfirmed.Load() == nil:
		return model.Refuse(model.Unreachable, "%s has restarted on another bucket, which has not yet shown that it is no older copy", n.cfg.Name)
	}
	return model.Refuse(model.Unreachable, "%s has restarted, and the bucket has not yet shown that no restore has ended its cluster", n.cfg.Name)
}

// checkOrder refuses an order on a writer that has yet to see its epoch. It never waits.
func (n *Node) checkOrder(command []byte) error {
	if err := n.checkConfirmed(); err != nil && state.IsOrder(command) {
		return err
	}
	return nil
}
