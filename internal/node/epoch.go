package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// This file does the I/O that the epoch.Machine asks for, and holds uploads to what it has concluded.

var errEpochUnseen = errors.New("cannot read " + layout.ClaimKey)

// ConfirmEpoch returns nil if this node may upload an object.
func (n *Node) ConfirmEpoch(ctx context.Context) error {
	if n.checkNotBehind(ctx) != nil { // On an older copy, keepWitness ends the process.
		return model.Refuse(model.Unreachable, "%s has restarted, and its bucket has not yet shown that it is no older copy", n.cfg.Name)
	}
	return n.awaitPlace(ctx)
}

// awaitPlace returns nil once the bucket has shown that it is the one in which new objects belong.
func (n *Node) awaitPlace(ctx context.Context) error {
	if err := n.awaitRecent(ctx); err != nil {
		return model.Refuse(model.Unreachable, "%s has restarted, and has not found the objects of its newest files: %v", n.cfg.Name, err)
	}
	return nil
}

// mayArchive reports whether the bucket is known to be the one that the other writers use, and not a copy of it.
func (n *Node) mayArchive() bool { return n.doubt.Load() == nil }

// confirmed reports whether the bucket has shown the epoch.
func (n *Node) confirmed() bool { return n.epoch.Load().Sighted }

// seeEpoch returns nil if the bucket shows just now that the epoch stands.
func (n *Node) seeEpoch(ctx context.Context, id identity) error {
	reading := n.cfg.Runtime.NewGroup()
	var ending error
	reading.Go(func() { ending = n.checkHead(ctx, id) })
	reached, err := n.checkClaim(ctx, id)
	switch reading.Wait(); {
	case !reached:
		return errEpochUnseen
	case err != nil && !errors.Is(err, errNoCluster): // The writers fill an emptied bucket again.
		return err
	}
	return ending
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

// seekEpoch looks for the epoch, here and through the peers, whenever the Machine asks for that.
func (w *writer) seekEpoch(ctx context.Context) error {
	var answered epoch.Instant
	for pause := timers.Retry / 2; ctx.Err() == nil; {
		status := w.node.epoch.Load()
		look := status.Look
		if look.IsZero() || look == answered {
			_ = w.looks.Wait(ctx) // The loop ends with ctx.
		} else if _, err := w.runErrand(ctx, errand{Look: true, Epoch: true}); err == nil {
			w.tell(func(c *voter.Core) { c.Epoch.Saw(look) })
			answered, pause = look, timers.Retry/2
			_ = w.cfg.Runtime.Sleep(ctx, 2*timers.Tick) // The Machine's next word is published by then.
		} else if w.cfg.Runtime.Sleep(ctx, pause) == nil {
			pause = min(pause*5/4, timers.Witness/2)
		}
	}
	return nil
}

// publishEpoch hands the Machine's conclusions to the other tasks.
func (w *writer) publishEpoch(core *voter.Core) {
	before := w.node.epoch.Load()
	status := core.Epoch.Status()
	if status != *before {
		w.node.epoch.Store(&status)
		w.looks.Raise()
	}
}

// awaitsBucket says why a writer whose bucket answers is not ready, though its Core is. Without the bucket it serves what it can.
func (w *writer) awaitsBucket() string {
	switch log := w.node.unchecked.Load(); {
	case w.node.lack() != "":
		return w.node.lack()
	case !w.node.confirmed():
	case log != nil && log.waiting != "" && !w.bucketFails.Load():
		return log.waiting
	case w.node.named.Load() != nil && !w.compared.Load() && !w.bucketFails.Load() && !w.wasReady:
		return "looking for the end of the archive that its log names"
	case !w.wasReady && !w.bucketFails.Load():
		if _, label := w.cfg.Replica.Read(w.cfg.Runtime.Now()); label.Staleness == model.UnknownStaleness {
			return "catching up with the bucket, which must show that no restore has begun"
		}
	}
	return ""
}
