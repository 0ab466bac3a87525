package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// A restore ends an epoch whose cluster has stood still, and only the bucket says so. The voter takes a majority's word
// on that for changes to the catalog. But until it has seen the claim, a writer takes no order and no upload. Neither
// is of use without the bucket, and the peers may be ones that a restore has passed by, because they were cut off.
// An older copy of the bucket has the claim too, so in a new place the writer must also have compared its witness.

var (
	errEpochUnseen  = errors.New("cannot read " + layout.ClaimKey)
	errNotWitnessed = errors.New("this process has yet to store its witness")
)

// ConfirmEpoch returns nil unless this is a writer that has yet to see its epoch in the bucket, or to record a move, and cannot now.
func (n *Node) ConfirmEpoch(ctx context.Context) error {
	if id := n.unconfirmed.Load(); id != nil {
		_ = n.seeEpoch(ctx, *id) // Any failure leaves it unconfirmed.
	} else {
		_ = n.checkNotBehind(ctx) // On an older copy, keepWitness ends the process.
	}
	if err := n.checkConfirmed(); err != nil {
		return err
	}
	return n.awaitMove(ctx)
}

// seeEpoch returns nil if the bucket shows just now that the epoch stands, and is no older copy.
func (n *Node) seeEpoch(ctx context.Context, id identity) error {
	confirm, reading := n.lookForEpoch(), n.cfg.Runtime.NewGroup()
	var ending error
	reading.Go(func() { ending = n.checkHead(ctx, id) })
	reached, err := n.checkClaim(ctx, id)
	switch reading.Wait(); {
	case !reached:
		return errEpochUnseen
	case err != nil && !errors.Is(err, errNoCluster): // The writers fill an emptied bucket again.
		return err
	case ending != nil:
		return ending
	}
	confirm()
	return n.checkNotBehind(ctx)
}

// checkHead fails while a restore is ending the epoch. It replaces the head first and the claim last, and in
// between it no longer looks whether the cluster saves.
func (n *Node) checkHead(ctx context.Context, id identity) error {
	switch head, _, err := layout.ReadHead(ctx, n.records); {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, layout.ErrHeadDamaged):
		return nil
	case err == nil && (discovery.Cluster{ID: head.Cluster, Epoch: head.Epoch}).Ends(id.Cluster):
		return fmt.Errorf("a restore has begun epoch %d", head.Epoch)
	default:
		return err
	}
}

// lookForEpoch precedes a read of the claim, and returns what to call if that shows the epoch. It ends no doubt that
// begins in between, since the answer may have waited in a socket for all of a pause.
func (n *Node) lookForEpoch() (confirm func()) {
	doubt := n.unconfirmed.Load()
	return func() { n.unconfirmed.CompareAndSwap(doubt, nil) }
}

// DoubtEpoch implements voter.World.
func (w *writer) DoubtEpoch() {
	w.node.unconfirmed.Store(new(w.id))
	w.seekEpoch()
}

// seekEpoch looks for the epoch, here and through the peers, until it is seen or a new doubt begins. Whoever looks must
// have stored its witness first. A restore looks at the witnesses after it has replaced the head, so one of the two sees the other.
func (w *writer) seekEpoch() {
	doubt, search := w.node.unconfirmed.Load(), w.searches.Add(1)
	w.group.Go(func() {
		runtime := w.cfg.Runtime
		for until := runtime.Now().Add(timers.Witness); !w.tenured.Load() && !w.bucketFails.Load() && runtime.Now().Before(until); {
			if runtime.Sleep(w.ctx, timers.Tick) != nil {
				return
			}
		}
		for pause := timers.Retry / 2; w.searches.Load() == search; pause = min(pause*5/4, timers.Witness/2) {
			if _, err := w.runErrand(w.ctx, errand{Look: true, Epoch: true}); err == nil {
				w.node.unconfirmed.CompareAndSwap(doubt, nil)
				w.sawEpoch.Store(true)
				return
			}
			if runtime.Sleep(w.ctx, pause) != nil {
				return
			}
		}
	})
}

// awaitsBucket says why a writer whose bucket answers is not ready, though its Core is. Without the bucket it serves what it can.
func (w *writer) awaitsBucket() string {
	switch {
	case !w.node.confirmed():
	case w.node.moving.Load():
		return "recording the move to another bucket, which must show most writers at work"
	case !w.wasReady && !w.bucketFails.Load():
		if _, label := w.cfg.Replica.Read(w.cfg.Runtime.Now()); label.Staleness == model.UnknownStaleness {
			return "catching up with the bucket, which must show that no restore has begun"
		}
	}
	return ""
}

func (n *Node) confirmed() bool { return n.unconfirmed.Load() == nil && n.moved.Load() == nil }

func (n *Node) checkConfirmed() error {
	switch {
	case n.confirmed():
		return nil
	case n.unconfirmed.Load() == nil:
		return model.Refuse(model.Unreachable, "%s has restarted on another bucket, which has not yet shown that it is no older copy", n.cfg.Name)
	}
	return model.Refuse(model.Unreachable, "%s has restarted or stood still, and the bucket has not yet shown that no restore has ended its cluster", n.cfg.Name)
}

// checkOrder refuses an order on a writer that has yet to see its epoch. It never waits.
func (n *Node) checkOrder(command []byte) error {
	if err := n.checkConfirmed(); err != nil && state.IsOrder(command) {
		return err
	}
	return nil
}
