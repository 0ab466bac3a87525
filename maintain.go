package keelson

import (
	"context"

	"github.com/tidewell-grid/keelson/model"
)

// maintain does the role's share of maintenance until ctx ends.
func (n *Node) maintain(ctx context.Context, _ model.Executor) error {
	if n.config.Role == model.Reader {
		return nil
	}
	if err := n.awaitProbe(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}
