package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// WriteLedger implements voter.World.
func (w *writer) WriteLedger(next trust.Stored) {
	w.group.Go(func() {
		result, err := w.runErrand(w.ctx, errand{Write: &next})
		w.helpers.wrote(w.cfg.Runtime.Now(), err)
		w.tell(func(c *voter.Core) { c.LedgerWritten(result.Stands, err) })
	})
}

// LookAtLedger implements voter.World.
func (w *writer) LookAtLedger(term uint64) {
	w.group.Go(func() {
		result, err := w.runErrand(w.ctx, errand{Look: true})
		w.tell(func(c *voter.Core) { c.LookedAtLedger(term, result.Records.Ledger.Term, err) })
	})
}

// readRecords tells the Core, once, what the bucket knows to have been saved.
func (w *writer) readRecords(ctx context.Context, last model.Position) error {
	// The log names the writers, whose witnesses can then be read beside the listing and not after it.
	patience, cancel := w.cfg.Runtime.WithTimeout(ctx, timers.Retry)
	for w.replaying.Load() && w.cfg.Runtime.Sleep(patience, timers.Tick) == nil {
		continue
	}
	cancel()
	// The first tries come quickly, so that a bucket which is down is known to be by timers.LastAnswer.
	for pause := timers.Retry / 8; ; pause = min(pause*5/4, timers.Witness/2) {
		result, err := w.runErrand(ctx, errand{Epoch: !w.node.confirmed()})
		mayLead := func() bool { return !trust.Newer(result.Records.Saved(), last) && !w.lacksSaved.Load() }
		for err == nil && w.alone() && !w.tenured.Load() && mayLead() && w.cfg.Runtime.Sleep(ctx, timers.Tick) == nil {
			continue // The records would clear it to take part.
		}
		w.recordsRead.Store(err == nil)
		if !w.tell(func(c *voter.Core) { c.RecordsRead(result.Records, err) }) || err == nil || w.cfg.Runtime.Sleep(ctx, pause) != nil {
			return nil
		}
	}
}

// keepWitness calls the bucket at the pace that the lead.Policy sets, and tells it how that goes. Once a
// second the call is a write of this writer's witness, and otherwise a read of the ledger. A write that
// fails is repeated, and while the leader is in doubt the other calls try a write too, as the leader's are.
func (w *writer) keepWitness(ctx context.Context, last model.Position, stopped func() bool) error {
	store := w.node.records.Steady(timers.Witness / 4) // A few lost requests must not look like a long outage.
	store = store.Watch(func(err error) {
		if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrPrecondition) {
			w.tell(func(c *voter.Core) { c.Lead.Stumbled() })
		}
	})
	own := w.cfg.witness(w.cluster, w.self.ID, w.self.Boot)
	own.Count = w.id.Count // The stored witness may have been lost.
	keeper := discovery.Tenure{Keeper: discovery.NewKeeper(store, own), Last: last}
	keeper.Vet = func(stored discovery.Witness, damaged bool) error {
		if stored.Left.Index != 0 {
			w.mayHaveTail.Store(true)
		}
		return w.node.compareWitness(stored, damaged)
	}
	for w.alone() && w.replaying.Load() && w.cfg.Runtime.Sleep(ctx, timers.Tick) == nil {
		continue // The rest of the log may add writers.
	}
	others := otherKeys{writer: w}
	for wrote := (time.Time{}); ctx.Err() == nil; {
		began := w.cfg.Runtime.Now()
		w.tell(func(c *voter.Core) { c.Lead.Calling() })
		var ledger trust.Stored
		var err error
		endOthers := others.begin(ctx)
		switch {
		case began.Sub(wrote) >= w.witnessPace():
			if err = w.raiseWitness(ctx, &keeper); err == nil {
				wrote = w.cfg.Runtime.Now()
			}
		case w.chores.Load().Doubted:
			err = others.try(ctx, store)
		default:
			ledger, err = discovery.ReadLedger(ctx, store, w.cluster)
		}
		reached := endOthers(err)
		if errors.Is(err, discovery.ErrTwin) || errors.Is(err, errOlderCopy) {
			return err
		} else if ctx.Err() != nil {
			break
		}
		w.bucketFails.Store(err != nil)
		w.tell(func(c *voter.Core) {
			if !reached {
				c.Lead.Called(err)
			}
			c.LedgerRead(ledger)
		})

		due := func() time.Time { // The next write does not wait for the pace.
			next, write := began.Add(w.callPace()), wrote.Add(w.witnessPace())
			if err == nil && write.After(began) && write.Before(next.Add(timers.Retry)) {
				return write
			}
			return next
		}
		for w.cfg.Runtime.Now().Before(due()) && w.doubted.WaitUntil(ctx, due()) == nil {
			continue
		}
	}
	if stopped() && w.tookPart.Load() && !w.bucketFails.Load() {
		w.witnessStop(ctx, &keeper)
	}
	w.recordWitnessed()
	return nil
}

// witnessPace is the time between two writes of the witness.
func (w *writer) witnessPace() time.Duration {
	if w.node.Rests() {
		return timers.RestingWrite
	}
	return timers.Witness
}

// callPace is the time between two calls of keepWitness.
func (w *writer) callPace() time.Duration {
	if w.node.Rests() {
		return timers.RestingRead
	}
	return cmp.Or(w.chores.Load().Pace, timers.Retry)
}

// alone reports whether this is the cluster's sole writer.
func (w *writer) alone() bool { return len(w.cfg.Replica.Roster().Writers()) == 1 }

func (w *writer) raiseWitness(ctx context.Context, keeper *discovery.Tenure) error {
	defer func() {
		if keeper.Held() && !w.tenured.Swap(true) {
			w.tell(func(c *voter.Core) { c.Epoch.Witnessed() })
		}
		// A witness that only catches up with the disk shows no new work in this bucket, so a copy lacks nothing by it.
		if w.tookPart.Load() {
			w.witnessed.Store(new(keeper.Stored()))
		}
	}()
	switch {
	case !w.alone():
		return keeper.Raise(ctx, w.witnessable())
	case w.lacksSaved.Load():
		return keeper.Watch(ctx, w.cfg.Runtime.Now())
	}
	return keeper.Renew(ctx, w.witnessable(), w.cfg.Runtime.Now())
}

// witnessable names no entry until the records have been read. Writers that went on from old disks while
// the bucket was down would otherwise overwrite the proof of that, before any of them had seen it.
// Nor does it while the log is applied again, whose steps would look like changes being saved.
func (w *writer) witnessable() (progress discovery.Progress) {
	if w.recordsRead.Load() && !w.replaying.Load() {
		progress = *w.progress.Load()
		progress.Segment = w.archiver.seen.Load()
	}
	if max(w.id.Version, w.cfg.Replica.Roster().Level) >= level.Seven {
		progress.Path = w.cfg.FullDir
	}
	if left := w.left.Load(); left != nil {
		progress.Left = *left
	}
	return progress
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
