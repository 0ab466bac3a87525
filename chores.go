package keelson

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// WhileLeading calls work again and again, a period apart, whenever this node leads, and logs its errors and panics.
// Nothing fences it: a call may outlast the node's term, so it must be safe beside another node's. Call WhileLeading before Run.
func (n *Node) WhileLeading(period time.Duration, work func(context.Context) error) {
	n.chores = append(n.chores, func(ctx context.Context) {
		for machine.System().Sleep(ctx, period) == nil {
			if !n.consensus.Status().Leading {
				continue
			}
			err := guard.CallOf("the work", func() error { return work(ctx) })
			if err != nil && ctx.Err() == nil {
				n.config.Logger.Warn("the leader's periodic work failed", "error", err)
			}
		}
	})
}
