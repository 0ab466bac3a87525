package maintenance

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

const (
	// Each trim lists the whole archive, which is as long as the grace. So there are only so many in that time.
	trimsPerGrace   = 15
	minTrimInterval = time.Minute
	trimPatience    = 10 * time.Minute
)

// trimIfDue follows a checkpoint, and starts to delete the segments of the archive that no checkpoint precedes any more.
// A checkpoint outlives its successors by the grace, so that is how far back a restore can go. A term's first checkpoint
// starts none as a rule, since a takeover has more urgent work for the bucket. The view is from before the checkpoint.
func (l *leader) trimIfDue(ctx context.Context, view *state.View) {
	now := l.Runtime.Now()
	switch {
	case l.nextTrim.IsZero() && !inheritsTrim(view):
		l.nextTrim = now
	case !now.Before(l.nextTrim) && !l.choreRuns[trimming].Load():
		l.nextTrim = now.Add(trimInterval(view))
		l.startChore(ctx, trimming, func() error { return l.trimArchives(ctx, l.Replica.View()) })
	}
}

func trimInterval(view *state.View) time.Duration {
	return max(minTrimInterval, view.Settings().Grace/trimsPerGrace)
}

// inheritsTrim reports whether a term's first checkpoint must start a trim, since the term before wrote only one too. Otherwise
// short terms would never trim. They share no memory, so the log's clock spaces their trims: one in each interval.
func inheritsTrim(view *state.View) bool {
	interval := int64(trimInterval(view))
	return view.Jobs().CheckpointOpenedItsTerm() && view.Jobs().Checkpoint().Wall/interval != view.Clock().Wall/interval
}

// trimArchives leaves those of earlier epochs whole while the sweep is held, since the restore may yet be made again.
func (l *leader) trimArchives(ctx context.Context, view *state.View) error {
	ctx, cancel := l.Runtime.WithTimeout(ctx, trimPatience)
	defer cancel()
	current := view.Roster().Epoch
	err := l.trimArchive(ctx, view, current)
	for epoch := uint64(1); epoch < current && !view.Jobs().Sweep().Held; epoch++ {
		err = errors.Join(err, l.trimArchive(ctx, view, epoch))
	}
	return err
}

func (l *leader) trimArchive(ctx context.Context, view *state.View, epoch uint64) error {
	oldest, err := checkpoint.OldestIndex(ctx, l.Bucket, epoch)
	switch {
	case errors.Is(err, snapshot.ErrNone) && epoch < view.Roster().Epoch:
		oldest = math.MaxUint64
	case err != nil:
		return err
	}
	recall := func(after, through uint64) ([]*logpb.Order, bool) {
		// A restore may have gone back over the orders of an earlier epoch.
		return archive.OrdersBetween(view, after, through), epoch == view.Roster().Epoch && archive.RemembersAfter(view, after)
	}
	return archive.Chain{Runtime: l.Runtime, Store: l.Bucket, Cluster: view.Roster().Cluster, Epoch: epoch}.Trim(ctx, oldest, recall)
}
