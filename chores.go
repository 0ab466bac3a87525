package keelson

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/guard"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// termKey finds, in the context of the leader's work, the term in which that call began.
type termKey struct{}

// WhileLeading calls work again and again, a period apart, whenever this node leads, and logs its errors and panics.
// A call may outlast the node's term. A [Node.CompareAndSet] with its context is then refused, and anything else
// that it does must be safe beside another node's call. Call WhileLeading before Run.
func (n *Node) WhileLeading(period time.Duration, work func(context.Context) error) {
	n.chores = append(n.chores, func(ctx context.Context) {
		for machine.System().Sleep(ctx, period) == nil {
			status := n.consensus.Status()
			if !status.Leading {
				continue
			}
			inTerm := context.WithValue(ctx, termKey{}, status.Term)
			err := guard.CallOf("the work", func() error { return work(inTerm) })
			if err != nil && ctx.Err() == nil {
				n.config.Logger.Warn("the leader's periodic work failed", "error", err)
			}
		}
	})
}
