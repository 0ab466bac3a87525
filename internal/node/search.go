package node

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// search looks in the bucket for writers while this node has no leader, and checks that the bucket
// is still this cluster's.
func (n *Node) search(ctx context.Context, cluster discovery.Cluster, introduce func(roster.Member)) error {
	// The first search comes at once. A later one waits a round, which a mere election does not last.
	for wait, lost := timers.MinSearch, true; ; {
		status := n.Status()
		switch {
		case status.Leader != "" && status.Tolerance >= 0:
			wait, lost = timers.MinSearch, false
		case lost:
			if err := n.searchOnce(ctx, cluster, introduce); err != nil {
				return err
			}
			wait = min(wait*3/2, timers.MaxSearch)
		default:
			lost = true
		}
		if n.cfg.Runtime.Sleep(ctx, wait) != nil {
			return nil
		}
	}
}

func (n *Node) searchOnce(ctx context.Context, cluster discovery.Cluster, introduce func(roster.Member)) error {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, timers.SearchTimeout)
	defer cancel()
	if reached, err := checkClaim(ctx, n.cfg.Bucket, cluster); err != nil || !reached {
		return err
	}
	witnesses, err := discovery.Witnesses(ctx, n.cfg.Runtime, n.cfg.Bucket, cluster)
	if err != nil {
		n.cfg.Logger.Warn("could not look for writers in the bucket", "error", err)
	}
	for _, witness := range witnesses {
		introduce(witness.Member())
	}
	return nil
}
