package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Writers that all start on one copy of the bucket see each other at work there, however old it is. So each
// directory remembers how far its witness had come. A witness never falls, and is written every second.

// recordInterval bounds how much older than a crash a copy can be, and be left to a search for objects. A stop records at once.
const recordInterval = 10 * time.Second

// movePatience is the time for a few writes of each witness.
const movePatience = 5 * timers.Witness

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

// recordWitnessed records nothing in a place that may yet be refused, or a better copy of the old one would seem older.
func (w *writer) recordWitnessed() {
	mark := w.witnessed.Load()
	if mark != nil && w.compared.Load() && !w.node.away() && w.node.unchecked.Load() == nil {
		if err := w.node.amendIdentity(func(id *identity) { id.Mark, id.ObjectsLost = id.Max(*mark), false }); err != nil {
			w.cfg.Logger.Warn("could not record the witness", "error", err)
		}
	}
}

// recordMove records a new place, with a witness that the old one lacks, so that the next start refuses that. It
// waits until most writers are shown to use it: one that is alone on a copy must be free to go back. And
// it ends the process if the store is unfit, or lacks an object.
func (w *writer) recordMove(ctx context.Context, found model.Position) error {
	var users discovery.Users
	arrived := false
	mostAreShown := func() bool {
		members := w.cfg.Replica.Roster()
		return members.Voters().Quorum(func(id uint64) bool {
			m, _ := members.Member(id)
			return users.Has(m)
		})
	}
	var unproven error
	probing := w.cfg.Runtime.NewGroup()
	probing.Go(func() { unproven = w.node.checkFit(ctx) }) // Its calls go beside those of the election.
	defer probing.Wait()
	for wait := timers.Retry; ; {
		if mostAreShown() {
			wait = timers.Retry
		} else if wait = min(wait*5/4, timers.MaxSearch); w.node.confirmed() { // It looks beside the election, and not after it.
			if witnesses, err := discovery.Witnesses(ctx, w.cfg.Runtime, w.node.records, w.cluster); err == nil {
				users = users.After(witnesses, w.cfg.Place.String())
			}
		}
		mark := w.witnessed.Load()
		inUse := mark != nil && mark.Index > found.Index && mostAreShown() && w.node.confirmed() && w.node.led()
		if inUse && !arrived {
			probing.Wait()
			if unproven != nil && !errors.Is(unproven, bucket.ErrUnfit) {
				unproven = w.node.checkFit(ctx)
			}
			err := unproven
			if err == nil {
				err = w.checkArrived(ctx)
			}
			if errors.Is(err, bucket.ErrUnfit) || errors.Is(err, errPartialCopy) {
				return err
			}
			arrived = err == nil
			if !arrived && ctx.Err() == nil {
				w.cfg.Logger.Warn("cannot yet tell whether the bucket is fit and has every file", "error", err)
				wait = timers.Witness
			}
		}
		if inUse && arrived && w.node.recordPlace(*mark) {
			w.tell(func(c *voter.Core) { c.Epoch.RecordedMove() })
			return nil
		}
		if w.cfg.Runtime.Sleep(ctx, wait) != nil {
			return nil
		}
	}
}

// awaitMove keeps all new objects out of the catalog until a move is recorded. Otherwise the writers could go back, and leave saved files behind.
func (n *Node) awaitMove(ctx context.Context) error {
	for began := n.cfg.Runtime.Now(); n.moving(); {
		if n.cfg.Runtime.Now().Sub(began) >= movePatience || n.cfg.Runtime.Sleep(ctx, timers.Pulse) != nil {
			return model.Refuse(model.Unreachable, "%s has restarted on another bucket, which does not yet show most writers at work", n.cfg.Name)
		}
	}
	return nil
}

// witnessStop follows the end of ctx. It writes the witness once more, so that every copy from before the stop is behind.
// It does so even if nothing was applied since the last write, since a follower learns only later that an entry was saved.
func (w *writer) witnessStop(ctx context.Context, keeper *discovery.Tenure) {
	ctx, cancel := w.cfg.Runtime.WithTimeout(context.WithoutCancel(ctx), movePatience)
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
	if errors.Is(err, bucket.ErrDenied) && !n.away() { // Its uploads may be allowed all the same.
		return nil
	}
	if err != nil {
		return err
	}
	return n.compareWitness(stored, damaged)
}

// checkNewPlace is checkNotBehind in a new place. In the usual one, only uploads wait for that. The rest is left to the
// first write of the witness, which reads it anyway, so that a restart takes no further call to the bucket.
func (n *Node) checkNewPlace(ctx context.Context) error {
	if !n.inUncomparedPlace() {
		return nil
	}
	return n.checkNotBehind(ctx)
}

func (n *Node) inUncomparedPlace() bool { return n.uncompared.Load() != nil && n.away() }

// compareWitness must precede the first write of the witness, which would erase the proof.
func (n *Node) compareWitness(stored discovery.Witness, damaged bool) error {
	id := n.uncompared.Load()
	if id == nil {
		return nil
	}
	behind := fmt.Sprintf("it knows this writer up to index %d and write %d of its witness, and not %d and %d", stored.Commit.Index, stored.Count, id.Index, id.Count)
	switch {
	case damaged: // It proves nothing, and never will.
	case n.away() && (stored.ID == "" || stored.Commit.Index < id.Index || stored.Precedes(id.Mark)):
		return fmt.Errorf("%v is %w of %s: %s. Correct the bucket, or copy it again with every node stopped", n.cfg.Place, errOlderCopy, id.Bucket, behind)
	case stored.Precedes(id.Mark):
		return fmt.Errorf("%v has been replaced by %w: %s. Put the newer objects back. If they are lost for good, delete the objects under %s, "+
			"start the writers, and run `keelson audit`", n.cfg.Place, errOlderCopy, behind, layout.WitnessPrefix)
	}
	if stored.ID == "" && !n.away() {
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
