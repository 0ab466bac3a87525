package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// Writers that all start on a bucket that has been put back to an older copy see each other at work there, however old it is. So each
// directory remembers how far its witness had come. A witness never falls, and is written every second.

// recordInterval bounds how much older than a crash a copy can be, and be left to a search for objects. A stop records at once.
const recordInterval = 10 * time.Second

// witnessPatience is the time for a few writes of each witness.
const witnessPatience = 5 * timers.Witness

var errOlderCopy = errors.New("an older copy")

// keepRecord keeps the identity's Mark up with the witness, once the bucket has shown what lies beyond the old one.
func (w *writer) keepRecord(ctx context.Context) error {
	if err := w.compareNamed(ctx); err != nil {
		return err
	}
	w.compared.Store(true)
	w.keepCheckingRecent(ctx)
	for w.cfg.Runtime.Sleep(ctx, recordInterval) == nil {
		if w.node.unchecked.Load() != nil { // The bucket was down at the start, and has since shown no witness.
			w.keepCheckingRecent(ctx)
		}
		w.recordWitnessed()
	}
	return nil
}

// recordWitnessed records nothing of a bucket that may yet be refused, or a better copy would seem older.
func (w *writer) recordWitnessed() {
	mark := w.witnessed.Load()
	if mark == nil || !w.compared.Load() || w.node.unchecked.Load() != nil {
		return
	}
	if err := w.node.amendIdentity(func(id *identity) { id.Mark, id.ObjectsLost = id.Max(*mark), false }); err != nil {
		w.cfg.Logger.Warn("could not record the witness", "error", err)
	}
	if w.node.away() {
		w.node.recordPlace()
	}
}

// witnessStop follows the end of ctx. It writes the witness once more, so that every copy from before the stop is behind.
// It does so even if nothing was applied since the last write, since a follower learns only later that an entry was saved.
func (w *writer) witnessStop(ctx context.Context, keeper *discovery.Tenure) {
	ctx, cancel := w.cfg.Runtime.WithTimeout(context.WithoutCancel(ctx), witnessPatience)
	defer cancel()
	for before := keeper.Stored(); keeper.Stored() == before; { // A write that the stop had cut off may land first.
		if err := cmp.Or(ctx.Err(), w.raiseWitness(ctx, keeper)); err != nil {
			w.cfg.Logger.Warn("could not write the witness at the stop, so a copy of the bucket from just before would not be refused", "error", err)
			return
		}
	}
}

// checkNotBehind refuses a bucket that lacks what this directory has written to its own. It would lack saved files too,
// and new ones would be split between the two. A store that does not answer proves nothing.
func (n *Node) checkNotBehind(ctx context.Context) error {
	id := n.uncompared.Load()
	if id == nil {
		return nil
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, tracesTimeout)
	defer cancel()
	stored, damaged, err := discovery.Witnessed(ctx, n.records, id.ID)
	if errors.Is(err, bucket.ErrDenied) { // Its uploads may be allowed all the same.
		return nil
	}
	if err != nil {
		return err
	}
	return n.compareWitness(stored, damaged)
}

// compareWitness must precede the first write of the witness, which would erase the proof.
func (n *Node) compareWitness(stored discovery.Witness, damaged bool) error {
	id := n.uncompared.Load()
	if id == nil {
		return nil
	}
	if !damaged && stored.Precedes(id.Mark) { // One that is damaged proves nothing, and never will.
		return fmt.Errorf("%v has been replaced by %w: it knows this writer up to index %d and write %d of its witness, and not %d and %d. "+
			"Put the newer objects back. If they are lost for good, delete the objects under %s, start the writers, and run `keelson audit`",
			n.cfg.Place, errOlderCopy, stored.Commit.Index, stored.Count, id.Index, id.Count, layout.WitnessPrefix)
	}
	if stored.ID == "" {
		if err := n.forgetMark(damaged); err != nil {
			return err
		}
	}
	n.uncompared.Store(nil)
	return nil
}

// forgetMark follows the loss of the witness, since the next start would find this run's, and take its word. A log
// that names a segment tells better whether the bucket has lost more than that.
func (n *Node) forgetMark(damaged bool) error {
	if !damaged && n.named.Load() == nil {
		return n.noteObjectsLost()
	}
	n.vouched.Store(0)
	return n.amendIdentity(func(id *identity) { id.Index = 0 })
}
