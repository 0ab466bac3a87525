package ingest

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// uploadPatience bounds a flush's wait for its first turn, and leaves it time to upload and commit.
const uploadPatience = txn.Timeout / 3

var errNoUploads = model.Refuse(model.Overloaded, "this writer has as many uploads under way as its limit on open files allows")

// uploadTurns gives the node's uploads to wide flushes in the order that they come. Flushes that shared too few
// of them would all run out of time together, and so would their retries. A narrow one needs a single round, and no turn.
type uploadTurns chan struct{}

// each uploads some files, up to so many at once. A worker keeps its turn until no file is left to begin.
func (u uploadTurns) each(ctx context.Context, files, parallel int, upload func(ctx context.Context, file int) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	waiting, allBegun := context.WithCancel(ctx)
	defer allBegun()
	var begun atomic.Int64
	workers.Go(func() error {
		if pause(waiting, uploadPatience) && begun.CompareAndSwap(0, int64(files)) {
			return errNoUploads
		}
		return nil
	})
	for range min(files, parallel) {
		workers.Go(func() error {
			if files > parallelUploads {
				select {
				case u <- struct{}{}:
					defer func() { <-u }()
				case <-waiting.Done():
					return ctx.Err()
				}
			}
			defer allBegun()
			for file := int(begun.Add(1)) - 1; file < files; file = int(begun.Add(1)) - 1 {
				if err := upload(ctx, file); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
