package node

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/level"
)

const (
	levelInterval = 100 * time.Millisecond
	raiseRetry    = 2 * time.Second
)

// raiseClaim keeps the level in the bucket's claim up with the cluster's, so that an older build is
// refused as it starts. Every writer does it, so no change of leader or crash can leave it undone.
func (w *writer) raiseClaim(ctx context.Context, cluster discovery.Cluster) error {
	for claimed, wait := level.Oldest, levelInterval; claimed < level.Newest && w.cfg.Runtime.Sleep(ctx, wait) == nil; {
		if wait = levelInterval; w.applied() == 0 || w.cfg.Replica.View().Level() <= claimed {
			continue
		}
		reached := w.cfg.Replica.View().Level()
		attempt, cancel := w.cfg.Runtime.WithTimeout(ctx, timers.SearchTimeout)
		if discovery.RaiseClaim(attempt, w.cfg.Bucket, cluster, reached) == nil {
			claimed = reached
		} else {
			wait = raiseRetry
		}
		cancel()
	}
	return nil
}
