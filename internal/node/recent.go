package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/trust"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// The mark of a directory vouches for its bucket only up to an index. A copy from just before a crash passes that, and
// so does one with no witness. But the log names the later files, and an object is uploaded before its file is committed.
// So a writer that starts looks for the objects of the newest ones, and uploads nothing until it has found them.
// After a crash that takes an executor whose files are private, since no commit shows that another program's file has an
// object. But once the bucket is shown to have lost objects, the other files are looked for too, and no change adds any meanwhile.
//
// It does not exit, since an object that is lost for good looks the same, and only a running cluster can drop its file.

// recentFiles is more than one, since uploads do not end in the order of their commits.
const recentFiles = 8

const lookingForObjects = "looking for the objects of the newest files"

var errLogNotApplied = errors.New("it has yet to apply its log")

// unchecked is a log for whose newest files the bucket has yet to show the objects.
type unchecked struct {
	// waiting says why the writer is not ready. It is empty while the bucket gives no answer.
	waiting string
}

// lack says why the bucket is taken to lack objects of saved files, or is empty.
func (n *Node) lack() string {
	if log := n.unchecked.Load(); log != nil && n.objectsLost.Load() {
		return cmp.Or(log.waiting, lookingForObjects)
	}
	return ""
}

// keepCheckingRecent returns once checkRecent has passed.
func (w *writer) keepCheckingRecent(ctx context.Context) {
	for w.node.uncompared.Load() != nil && !w.bucketFails.Load() && w.cfg.Runtime.Sleep(ctx, timers.Tick) == nil {
		continue // The first write of the witness compares that, with no further call.
	}
	for {
		pause := timers.Witness / 2
		err := w.node.checkRecent(ctx)
		if errors.Is(err, errLogNotApplied) {
			pause = timers.Tick
		}
		if err == nil || w.cfg.Runtime.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// awaitRecent is checkRecent with time for an election.
func (n *Node) awaitRecent(ctx context.Context) error {
	for began := n.cfg.Runtime.Now(); ; {
		err := n.checkRecent(ctx)
		if !errors.Is(err, errLogNotApplied) || n.cfg.Runtime.Now().Sub(began) >= witnessPatience || n.cfg.Runtime.Sleep(ctx, timers.Tick) != nil {
			return err
		}
	}
}

// checkRecent returns nil once the bucket has shown the objects of the newest files in the log that this writer started with.
func (n *Node) checkRecent(ctx context.Context) error {
	log := n.unchecked.Load()
	if log == nil {
		return nil
	}
	last, view := n.logEnd.Load(), n.cfg.Replica.View()
	if last == nil || view == nil || trust.Newer(*last, view.Position()) {
		return errLogNotApplied
	}
	var absent []model.File
	err := n.checkNotBehind(ctx)
	if err == nil {
		absent, err = n.absentOfNewest(ctx, view, last.Index)
	}
	left := &unchecked{}
	switch {
	case err != nil:
	case len(absent) == 0:
		n.unchecked.CompareAndSwap(log, nil) // A loss may have been found meanwhile.
		return n.checkRecent(ctx)
	default:
		err = fmt.Errorf("%v may be %w: it lacks %q of table %q. Put the newer objects back. If they are lost for good, run `keelson audit`",
			n.cfg.Place, errOlderCopy, model.ObjectKey(absent[0].Key), absent[0].Table)
		left.waiting = err.Error()
	}
	n.unchecked.CompareAndSwap(log, left)
	return err
}

// absentOfNewest returns those of the newest files through an index whose objects should be there, and are not.
func (n *Node) absentOfNewest(ctx context.Context, view *state.View, through uint64) ([]model.File, error) {
	if n.maintainer.private {
		absent, err := n.absentOf(ctx, newestFiles(view, n.vouched.Load(), through, n.maintainer.owns))
		if err != nil || len(absent) > 0 {
			return absent, err
		}
	}
	if !n.objectsLost.Load() {
		return nil, nil
	}
	isOther := func(file model.File) bool {
		// A dropped file stays listed until maintenance removes it, and that waits for this check.
		dropped := view.Jobs().Table(file.Table).HidesAll(&file)
		return !dropped && (!n.maintainer.private || !n.maintainer.owns(file))
	}
	newest := newestFiles(view, 0, through, isOther)
	absent, err := n.absentOf(ctx, newest)
	if err != nil || len(absent) < len(newest) || len(newest) == 0 {
		return absent, err
	}
	// A program may keep its objects elsewhere. So such files count only if some have objects here.
	sample := firstFiles(view, isOther)
	alsoAbsent, err := n.absentOf(ctx, sample)
	if err != nil || len(alsoAbsent) == len(sample) {
		return nil, err
	}
	return absent, nil
}

// absentOf leaves out an object that is denied or has changed, which fails only its own queries.
func (n *Node) absentOf(ctx context.Context, files []model.File) ([]model.File, error) {
	found, err := inventory.Ask(ctx, n.cfg.Runtime, n.cfg.Bucket.As(transfer.Archive), files)
	return found.Absent, err
}

// firstFiles returns the first recentFiles of a kind, in the order of the catalog.
func firstFiles(view *state.View, wanted func(model.File) bool) (files []model.File) {
	for file := range view.Catalog().AddedAfter(0) {
		if wanted(file) {
			files = append(files, file)
		}
		if len(files) == recentFiles {
			break
		}
	}
	return files
}

// newestFiles returns the last recentFiles of a kind that were added after one index and through another.
func newestFiles(view *state.View, after, through uint64, wanted func(model.File) bool) (files []model.File) {
	newestFirst := func(a, b model.File) int { return cmp.Compare(b.Index, a.Index) }
	// It goes back in growing steps, so as not to read a large catalog whole.
	for end, step := through, uint64(recentFiles); end > after && len(files) < recentFiles; step *= 8 {
		start := end - min(step, end-after)
		for file := range view.Catalog().AddedAfter(start) {
			if file.Index > end || !wanted(file) {
				continue
			}
			place, _ := slices.BinarySearchFunc(files, file, newestFirst)
			files = slices.Insert(files, place, file)
			files = files[:min(len(files), recentFiles)]
		}
		end = start
	}
	return files
}
