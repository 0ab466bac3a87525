package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	probeInterval       = time.Second
	leaderProbeInterval = 400 * time.Millisecond
	probeRetry          = 200 * time.Millisecond
	// A probe's timeout starts short, so that one slow request is no outage, and doubles, so that a
	// slow bucket is still reached.
	firstProbeTimeout = 600 * time.Millisecond
	maxProbeTimeout   = 5 * time.Second
)

// probeBucket keeps this writer's witness, and tells the Core how the bucket answers.
func (w *writer) probeBucket() error {
	keeper := discovery.NewKeeper(w.cfg.Bucket, w.witness)
	timeout := firstProbeTimeout
	for {
		began := time.Now()
		ctx, cancel := context.WithTimeout(w.ctx, timeout)
		err := keeper.Raise(ctx, w.progress())
		cancel()
		if errors.Is(err, discovery.ErrBehind) {
			return fmt.Errorf("%w: %w", voter.ErrStartOver, err)
		}
		took := time.Since(began)
		w.tell(func(c *voter.Core) { c.Probed(took, err) })

		wait := probeInterval
		if w.node.Status().Leading {
			wait = leaderProbeInterval
		}
		if err != nil {
			wait, timeout = probeRetry, min(2*timeout, maxProbeTimeout)
		} else {
			timeout = max(firstProbeTimeout, timeout/2)
		}
		if !machine.Sleep(w.ctx, wait-took) {
			return nil
		}
	}
}

// testify reads the witnesses each time that the Core asks.
func (w *writer) testify() error {
	for {
		select {
		case <-w.wantTestimony:
		case <-w.ctx.Done():
			return nil
		}
		ctx, cancel := context.WithTimeout(w.ctx, maxProbeTimeout)
		newest, err := discovery.Testify(ctx, w.cfg.Bucket, w.witness)
		cancel()
		if err == nil {
			w.tell(func(c *voter.Core) { c.Testified(voter.Testimony{Term: newest.Term, Commit: newest.Commit}) })
		}
	}
}

// dismissWitnesses has the leader delete the witnesses of writers that have left.
func (w *writer) dismissWitnesses() error {
	var newest uint64
	for machine.Sleep(w.ctx, probeInterval) {
		retired := w.cfg.Replica.Roster().Retired
		if n := len(retired); n > 0 && retired[n-1].ID != newest && w.node.Status().Leading &&
			discovery.Dismiss(w.ctx, w.cfg.Bucket, retired) == nil {
			newest = retired[n-1].ID
		}
	}
	return nil
}
