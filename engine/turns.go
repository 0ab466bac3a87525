package engine

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/model"
)

// uploadPatience bounds a flush's wait for its turn, and leaves it time to upload and commit.
const uploadPatience = flushTimeout / 3

var errNoUploads = model.Refuse(model.Overloaded, "this writer has as many uploads under way as its limit on open files allows")

// uploadTurns gives the node's uploads to whole flushes, in the order that they come. Flushes that shared too few
// of them would all run out of time together, and so would their retries.
type uploadTurns struct {
	all  int
	free *semaphore.Weighted
}

func newUploadTurns(all int) uploadTurns { return uploadTurns{all, semaphore.NewWeighted(int64(all))} }

// begin waits until a flush may make as many uploads at once as it wants, or as there can be.
func (u uploadTurns) begin(ctx context.Context, wanted int) (uploads int, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, uploadPatience, errNoUploads)
	defer cancel()
	uploads = min(wanted, u.all)
	if u.free.Acquire(ctx, int64(uploads)) != nil {
		return 0, context.Cause(ctx)
	}
	return uploads, nil
}

func (u uploadTurns) end(uploads int) { u.free.Release(int64(uploads)) }
