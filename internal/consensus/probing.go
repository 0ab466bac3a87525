package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/discovery"
	"github.com/tidewell-grid/keelson/internal/voter"
)

const (
	probeInterval       = time.Second
	leaderProbeInterval = 400 * time.Millisecond
	probeRetry          = 200 * time.Millisecond
	// A probe's timeout starts short, so that one slow request is no outage, and doubles, so that a
	// slow bucket is still reached.
	firstProbeTimeout = 600 * time.Millisecond
	maxProbeTimeout   = 5 * time.Second

	firstSearchInterval = 100 * time.Millisecond
	maxSearchInterval   = 2 * time.Second
)

// probeBucket keeps this writer's witness, and tells the Core how the bucket answers.
func (r *run) probeBucket() error {
	keeper := discovery.NewKeeper(r.cfg.Bucket, r.witness)
	timeout := firstProbeTimeout
	for {
		began := time.Now()
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		err := keeper.Raise(ctx, r.progress())
		cancel()
		if errors.Is(err, discovery.ErrBehind) {
			return fmt.Errorf("%w: %w", voter.ErrStartOver, err)
		}
		took := time.Since(began)
		r.tell(func(c *voter.Core) { c.Probed(took, err) })

		wait := probeInterval
		if r.node.Status().Leading {
			wait = leaderProbeInterval
		}
		if err != nil {
			wait, timeout = probeRetry, min(2*timeout, maxProbeTimeout)
		} else {
			timeout = max(firstProbeTimeout, timeout/2)
		}
		if !pause(r.ctx, wait-took) {
			return nil
		}
	}
}

// testify reads the witnesses each time that the Core asks.
func (r *run) testify() error {
	for {
		select {
		case <-r.wantTestimony:
		case <-r.ctx.Done():
			return nil
		}
		ctx, cancel := context.WithTimeout(r.ctx, maxProbeTimeout)
		newest, err := discovery.Testify(ctx, r.cfg.Bucket, r.witness)
		cancel()
		if err == nil {
			r.tell(func(c *voter.Core) { c.Testified(voter.Testimony{Term: newest.Term, Commit: newest.Commit}) })
		}
	}
}

// search looks in the bucket for writers while this node has no leader, and checks that the bucket
// is still this cluster's.
func (r *run) search() error {
	for wait := firstSearchInterval; ; {
		if status := r.node.Status(); status.Leader != "" && status.Tolerance >= 0 {
			wait = firstSearchInterval
		} else {
			if err := r.searchOnce(); err != nil {
				return err
			}
			wait = min(2*wait, maxSearchInterval)
		}
		if !pause(r.ctx, wait) {
			return nil
		}
	}
}

func (r *run) searchOnce() error {
	ctx, cancel := context.WithTimeout(r.ctx, maxProbeTimeout)
	defer cancel()
	if reached, err := checkClaim(ctx, r.cfg.Bucket, r.witness.Cluster); err != nil || !reached {
		return err
	}
	witnesses, err := discovery.Witnesses(ctx, r.cfg.Bucket, r.witness.Cluster)
	if err != nil {
		r.cfg.Logger.Warn("could not look for writers in the bucket", "error", err)
	}
	for _, w := range witnesses {
		r.tell(func(c *voter.Core) { c.Introduce(w.Member()) })
	}
	return nil
}

// dismissWitnesses has the leader delete the witnesses of writers that have left.
func (r *run) dismissWitnesses() error {
	var newest uint64
	for pause(r.ctx, probeInterval) {
		retired := r.cfg.Replica.Roster().Retired
		if n := len(retired); n > 0 && retired[n-1].ID != newest && r.node.Status().Leading &&
			discovery.Dismiss(r.ctx, r.cfg.Bucket, retired) == nil {
			newest = retired[n-1].ID
		}
	}
	return nil
}
