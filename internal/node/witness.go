package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	witnessInterval       = time.Second
	leaderWitnessInterval = 400 * time.Millisecond
	witnessRetry          = 200 * time.Millisecond
	// A write's timeout starts short, so that one slow request is no outage, and doubles, so that a
	// slow bucket is still reached.
	firstWitnessTimeout = 600 * time.Millisecond
	maxWitnessTimeout   = 5 * time.Second
)

// witnesses is a writer's dealings with the witnesses in the bucket.
type witnesses struct {
	// own describes the disk as this process found it.
	own    discovery.Witness
	wanted machine.Signal
}

func (w *writer) startWitnesses(cluster discovery.Cluster) {
	w.witnesses = witnesses{wanted: w.cfg.Runtime.NewSignal(), own: discovery.Witness{
		Cluster: cluster, Writer: w.self.ID, Name: w.self.Name, Address: w.self.Address, Boot: w.self.Boot,
		Progress: discovery.Progress{Writes: w.writes()},
	}}
	w.start(w.keepWitness)
	w.start(w.readWitnesses)
	w.start(w.dismissWitnesses)
}

// writes says how far the disk has come. A log of level 2 counts no writes, but its term and its
// commit index never fall either. They are put above any count of level 1.
func (w *writer) writes() uint64 {
	if w.log.Level() == level.One {
		return w.log.Writes()
	}
	hard := w.hardState.Load()
	return 1<<62 + hard.GetTerm() + hard.GetCommit()
}

// keepWitness keeps this writer's witness, and tells the Core how the bucket answers.
func (w *writer) keepWitness(ctx context.Context) error {
	runtime, keeper := w.cfg.Runtime, discovery.NewKeeper(w.cfg.Bucket, w.witnesses.own)
	for timeout := firstWitnessTimeout; ; {
		began, progress := runtime.Now(), w.progress.Load()
		call, cancel := runtime.WithTimeout(ctx, timeout)
		err := keeper.Raise(call, discovery.Progress{Writes: w.writes(), Term: progress.Term, Commit: progress.Commit})
		cancel()
		if errors.Is(err, discovery.ErrBehind) {
			return fmt.Errorf("%w: %w", voter.ErrStartOver, err)
		}
		took := runtime.Now().Sub(began)
		w.tell(func(c *voter.Core) { c.Probed(took, err) })

		wait := witnessInterval
		if w.node.Status().Leading {
			wait = leaderWitnessInterval
		}
		if err != nil {
			wait, timeout = witnessRetry, min(2*timeout, maxWitnessTimeout)
		} else {
			timeout = max(firstWitnessTimeout, timeout/2)
		}
		if runtime.Sleep(ctx, wait-took) != nil {
			return nil
		}
	}
}

// Testify implements voter.World.
func (w *writer) Testify() { w.witnesses.wanted.Raise() }

// readWitnesses reads them each time that the Core asks.
func (w *writer) readWitnesses(ctx context.Context) error {
	for w.witnesses.wanted.Wait(ctx) == nil {
		call, cancel := w.cfg.Runtime.WithTimeout(ctx, maxWitnessTimeout)
		newest, err := discovery.Testify(call, w.cfg.Bucket, w.witnesses.own)
		cancel()
		if err == nil {
			w.tell(func(c *voter.Core) { c.Testified(voter.Testimony{Term: newest.Term, Commit: newest.Commit}) })
		}
	}
	return nil
}

// dismissWitnesses has the leader delete the witnesses of writers that have left.
func (w *writer) dismissWitnesses(ctx context.Context) error {
	var newest uint64
	for w.cfg.Runtime.Sleep(ctx, witnessInterval) == nil {
		retired := w.cfg.Replica.Roster().Retired
		if n := len(retired); n > 0 && retired[n-1].ID != newest && w.node.Status().Leading &&
			discovery.Dismiss(ctx, w.cfg.Bucket, retired) == nil {
			newest = retired[n-1].ID
		}
	}
	return nil
}
