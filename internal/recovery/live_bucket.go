package recovery

import (
	"context"
	"errors"
	"strings"

	"github.com/tidewell-grid/keelson/internal/cluster/archiving"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

var errArchiveBehind = model.Refuse(model.Unreachable, "an undo needs the bucket, and no writer can add to its archive now; `keelson undo --yes` waits for that, and nothing is deleted meanwhile")

// checkArchive returns errArchiveBehind unless the archive soon has all that is saved. Any writer may add to it, so that is a
// fault of them all.
func (u Undo) checkArchive(ctx context.Context) error {
	view, err := u.current(ctx)
	if err == nil {
		err = u.Writer.AwaitArchived(ctx, view.Position().Index)
	}
	return unchanged(err)
}

// outwaitArchive returns once an index is archived, however long the bucket is down.
func (u Undo) outwaitArchive(ctx context.Context, index uint64) error {
	for {
		err := u.persist(ctx, func() error { return u.Writer.AwaitArchived(ctx, index) })
		if !errors.Is(err, archiving.ErrNotArchived) || ctx.Err() != nil {
			return err
		}
		if _, err := u.current(ctx); err != nil { // A writer that is cut off would never hear of it.
			return err
		}
	}
}

// outageError is a failure of the bucket that may pass by itself.
type outageError struct{ error }

func (e outageError) Unwrap() error { return e.error }

// outageMarker tells such failures from the others of a redo.
type outageMarker struct{ bucket.Client }

func markOutages(store bucket.Store) bucket.Store {
	return bucket.Methods{Client: outageMarker{bucket.ClientOf(store)}}
}

func (m outageMarker) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	reply, err := m.Client.Do(ctx, request)
	if err == nil || bucket.IsRefusal(err) || errors.Is(err, bucket.ErrBadRequest) {
		return reply, err
	}
	return reply, outageError{err}
}

const outageNotice = "this writer cannot read the bucket"

func refuseForOutage(cause error) error {
	return model.Refuse(model.Unreachable, "%s: %v", outageNotice, cause)
}

// IsOutage reports whether a writer has refused an undo for a failure of the bucket that may pass by itself.
func IsOutage(refusal *model.Refusal) bool {
	return refusal != nil && refusal.Reason == model.Unreachable && strings.Contains(refusal.Message, outageNotice)
}

// whileBucketAnswers runs some work, and ends it if this writer loses the bucket. No limit on the work's own calls would
// do, since a listing may rightly take minutes. So it reads a small object beside them.
func (u Undo) whileBucketAnswers(ctx context.Context, work func(context.Context) error) error {
	return u.watched(ctx, u.watchBucket, work)
}

// whileBucketLists is whileBucketAnswers for work that holds no lease, and so uses up the grace. It lists one key too.
func (u Undo) whileBucketLists(ctx context.Context, work func(context.Context) error) error {
	return u.watched(ctx, u.watchListings, func(ctx context.Context) error { return u.whileBucketAnswers(ctx, work) })
}

// watched ends some work once its watch has returned.
func (u Undo) watched(ctx context.Context, watch, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var lost error
	watching := u.Runtime.NewGroup()
	watching.Go(func() {
		lost = watch(ctx)
		cancel()
	})
	err := work(ctx)
	cancel()
	watching.Wait()
	if lost != nil && model.ReasonOf(err) == model.Unreachable {
		return unchanged(lost)
	}
	return err
}

// watchBucket returns the error of the first read that fails, or nil once ctx has ended.
func (u Undo) watchBucket(ctx context.Context) error {
	for u.Runtime.Sleep(ctx, timers.SilentBucket) == nil {
		reading, cancel := u.Runtime.WithTimeout(ctx, timers.ArchiveAnswer)
		_, _, err := markOutages(u.Store).Get(reading, layout.HeadKey)
		cancel()
		if err != nil && !errors.Is(err, bucket.ErrNotFound) && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// watchListings returns the error of the first listing that hangs, or nil once ctx has ended. The work meets other failures itself.
func (u Undo) watchListings(ctx context.Context) error {
	for u.Runtime.Sleep(ctx, timers.SilentBucket) == nil {
		listing, cancel := u.Runtime.WithTimeout(ctx, longestListing)
		_, _, err := markOutages(u.Store).List(listing, layout.HeadKey, "")
		hung := listing.Err() != nil && ctx.Err() == nil
		cancel()
		if err != nil && hung {
			return err
		}
	}
	return nil
}
