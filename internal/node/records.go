package node

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
)

// WriteLedger implements voter.World.
func (w *writer) WriteLedger(next trust.Stored) {
	w.group.Go(func() {
		result, err := w.runErrand(w.ctx, errand{Write: &next})
		w.helpers.wrote(w.cfg.Runtime.Now(), err)
		w.tell(func(c *voter.Core) { c.LedgerWritten(result.Stands, err) })
	})
}

// readRecords tells the Core, once, what the bucket knows to have been saved.
func (w *writer) readRecords(ctx context.Context) error {
	// The first tries come quickly, so that a bucket which is down is known to be by timers.LastAnswer.
	for pause := timers.Retry / 2; ; pause = min(pause*5/4, timers.Witness) {
		result, err := w.runErrand(ctx, errand{})
		w.recordsRead.Store(err == nil)
		if !w.tell(func(c *voter.Core) { c.RecordsRead(result.Records, err) }) || err == nil || w.cfg.Runtime.Sleep(ctx, pause) != nil {
			return nil
		}
	}
}

// keepWitness writes this writer's witness and reads the ledger, in turn, and tells the Core how the
// bucket answers. While its own calls or its leader's fail, it only writes, and more often: the lead
// must not move to a writer that has merely not tried.
func (w *writer) keepWitness(ctx context.Context) error {
	keeper := discovery.NewKeeper(w.records, w.cfg.witness(w.cluster, w.self.ID, w.self.Boot))
	var err error
	for write := true; ctx.Err() == nil; write = !write || err != nil || w.doubts.Load().Bucket {
		began := w.cfg.Runtime.Now()
		w.tell((*voter.Core).CallingBucket)
		var ledger trust.Stored
		if write {
			err = keeper.Raise(ctx, w.witnessable())
		} else {
			ledger, err = discovery.ReadLedger(ctx, w.records, w.cluster)
		}
		result := err
		w.bucketFails.Store(err != nil)
		w.tell(func(c *voter.Core) { c.CalledBucket(ledger, result) })

		due := func() time.Time {
			if err != nil || w.doubts.Load().Bucket {
				return began.Add(timers.Retry)
			}
			return began.Add(timers.Witness / 2)
		}
		for w.cfg.Runtime.Now().Before(due()) && w.doubted.WaitUntil(ctx, due()) == nil {
			continue
		}
	}
	return nil
}

// witnessable is nothing until the records have been read. Writers that went on from old disks while
// the bucket was down would otherwise overwrite the proof of that, before any of them had seen it.
// It is also nothing while the log is applied again, whose steps would look like changes being saved.
func (w *writer) witnessable() discovery.Progress {
	if !w.recordsRead.Load() || w.replaying.Load() {
		return discovery.Progress{}
	}
	return *w.progress.Load()
}

// dismissWitnesses has the leader delete the witnesses of writers that have left.
func (w *writer) dismissWitnesses(ctx context.Context) error {
	var newest uint64
	for w.cfg.Runtime.Sleep(ctx, timers.Witness) == nil {
		retired := w.cfg.Replica.Roster().Retired
		if n := len(retired); n > 0 && retired[n-1].ID != newest && w.node.Status().Leading &&
			discovery.Dismiss(ctx, w.cfg.Bucket, retired) == nil {
			newest = retired[n-1].ID
		}
	}
	return nil
}
