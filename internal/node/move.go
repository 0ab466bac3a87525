package node

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
)

// moveInterval is how often the leader of a cluster with a standby looks for a promotion's announcement.
const moveInterval = 500 * time.Millisecond

// watchForMove passes that on to the Core. A look that fails changes nothing, since a promotion goes only by the log.
func (w *writer) watchForMove(ctx context.Context) error {
	for wasAnnounced := false; w.cfg.Runtime.Sleep(ctx, moveInterval) == nil; {
		if !w.node.Status().Leading {
			continue
		}
		isAnnounced, err := w.lookForMove(ctx)
		if err == nil && (isAnnounced || wasAnnounced || w.cfg.Replica.View().MoveAnnounced()) {
			wasAnnounced = isAnnounced
			w.tell(func(c *voter.Core) { c.NoteMove(isAnnounced) })
		}
	}
	return nil
}

func (w *writer) lookForMove(ctx context.Context) (bool, error) {
	if !w.cfg.Replica.View().HasStandby() {
		return false, nil
	}
	ctx, cancel := w.cfg.Runtime.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return discovery.IsMoveAnnounced(ctx, w.records, w.cluster)
}
