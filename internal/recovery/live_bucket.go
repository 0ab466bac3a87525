package recovery

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/cluster/archiving"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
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
	if errors.Is(err, archiving.ErrNotArchived) {
		return errArchiveBehind
	}
	return unchanged(err)
}

// whileBucketAnswers runs some work, and ends it if this writer loses the bucket. No limit on the work's own calls would
// do, since a listing may rightly take minutes. So it reads a small object beside them.
func (u Undo) whileBucketAnswers(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var lost error
	watching := u.Runtime.NewGroup()
	watching.Go(func() {
		lost = u.watchBucket(ctx)
		cancel()
	})
	err := work(ctx)
	cancel()
	watching.Wait()
	if lost != nil && model.ReasonOf(err) == model.Unreachable {
		return model.Refuse(model.Unreachable, "this writer cannot read the bucket: %v", lost)
	}
	return err
}

// watchBucket returns the error of the first read that fails, or nil once ctx has ended.
func (u Undo) watchBucket(ctx context.Context) error {
	for u.Runtime.Sleep(ctx, timers.SilentBucket) == nil {
		reading, cancel := u.Runtime.WithTimeout(ctx, timers.ArchiveAnswer)
		_, _, err := u.Store.Get(reading, layout.HeadKey)
		cancel()
		if err != nil && !errors.Is(err, bucket.ErrNotFound) && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
