package node

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state"
)

const (
	// moveInterval is how often the leader of a cluster with a standby looks for a promotion's announcement.
	moveInterval = 500 * time.Millisecond
	// successorInterval is how often each writer looks for a promotion that has happened without it.
	successorInterval = time.Second
)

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
	if !w.hasStandby() {
		return false, nil
	}
	ctx, cancel := w.cfg.Runtime.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return discovery.IsMoveAnnounced(ctx, w.records, w.cluster)
}

// watchForSuccessor tells the Core of a standby that a mirror has reported as promoted. Every writer looks, so that no change of
// leader lets a write through. One that starts with a standby looks at once, which takes less than to prove its epoch.
func (w *writer) watchForSuccessor(ctx context.Context, hadStandby bool) error {
	var known discovery.Successor
	for ; hadStandby || w.cfg.Runtime.Sleep(ctx, successorInterval) == nil; hadStandby = false {
		if !hadStandby && !w.hasStandby() {
			continue
		}
		look, cancel := w.cfg.Runtime.WithTimeout(ctx, recordTimeout)
		successor, err := discovery.ReadSuccessor(look, w.records)
		cancel()
		if err == nil && successor != known {
			known = successor
			w.tell(func(c *voter.Core) { c.Successor = voter.Successor(successor) })
		}
	}
	return nil
}

func (w *writer) hasStandby() bool {
	view := w.cfg.Replica.View()
	return view != nil && view.HasStandby()
}

func addsStandby(e *raftpb.Entry) bool {
	return state.OrderIn(voter.StateEntry(e).Data).GetAddStandby() != nil
}
