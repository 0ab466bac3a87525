package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Writers that all start on one copy of the bucket see each other at work there, however old it is. So each
// directory remembers how far its witness had come. A witness never falls, and is written every second.

// recordInterval bounds how much older than a crash a copy can be, and still pass. A stop records at once.
const recordInterval = 10 * time.Second

var errOlderCopy = errors.New("an older copy")

// keepRecord keeps the identity's Witnessed up with the witness.
func (w *writer) keepRecord(ctx context.Context) error {
	for w.cfg.Runtime.Sleep(ctx, recordInterval) == nil {
		w.recordWitnessed()
	}
	return nil
}

func (w *writer) recordWitnessed() {
	index := w.witnessed.Load()
	if index > w.recorded.Load() && w.node.amendIdentity(func(id *identity) { id.Witnessed = max(id.Witnessed, index) }) == nil {
		w.recorded.Store(index)
	}
}

// recordLateMove records a new place that answered only after the start, or the old one would not be compared at the
// next. It waits until most writers are shown to use it: one that is alone on a copy must be free to go back.
func (w *writer) recordLateMove(ctx context.Context) error {
	var users discovery.Users
	for wait := timers.MinSearch; w.cfg.Runtime.Sleep(ctx, wait) == nil; {
		if !w.node.confirmed() || !w.node.led() {
			continue
		}
		wait = min(wait*5/4, timers.MaxSearch)
		witnesses, err := discovery.Witnesses(ctx, w.cfg.Runtime, w.node.records, w.cluster)
		if err != nil {
			continue
		}
		users = users.After(witnesses, w.cfg.Place.String())
		writers := w.cfg.Replica.Roster().Writers()
		if shown := slices.DeleteFunc(slices.Clone(writers), func(m roster.Member) bool { return !users.Has(m) }); 2*len(shown) > len(writers) {
			w.node.recordPlace()
			break
		}
	}
	return nil
}

// witnessStop follows the end of ctx. It witnesses the last second too, or a copy from within that would pass.
func (w *writer) witnessStop(ctx context.Context, keeper *discovery.Tenure) {
	ctx, cancel := w.cfg.Runtime.WithTimeout(context.WithoutCancel(ctx), timers.Witness)
	defer cancel()
	for keeper.Held() && keeper.Stored() < w.witnessable().Commit.Index && ctx.Err() == nil && w.raiseWitness(ctx, keeper) == nil {
		continue // A write that the stop had cut off may have landed first.
	}
}

// checkNotBehind refuses a new place that lacks what this directory has written to its bucket. It would lack
// saved files too, and new ones would be split between the two. A store that does not answer proves nothing, and
// is asked again before the witness is written, which would erase the proof.
func (n *Node) checkNotBehind(ctx context.Context) error {
	id := n.moved.Load()
	if id == nil {
		return nil
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, tracesTimeout)
	defer cancel()
	witness, err := discovery.ReadWitness(ctx, n.records, id.ID)
	if err != nil {
		return err
	}
	if witness.Commit.Index < id.Witnessed {
		return fmt.Errorf("%v is %w of %s: it knows this writer up to index %d, and not %d. "+
			"Correct the bucket, or copy it again with every node stopped", n.cfg.Place, errOlderCopy, id.Bucket, witness.Commit.Index, id.Witnessed)
	}
	n.moved.Store(nil)
	return nil
}
