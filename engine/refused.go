package engine

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

// markPatience bounds how long the bucket may hold up the answer to a write that was not saved.
const markPatience = 500 * time.Millisecond

// markRefused keeps objects that will never be committed from being taken back after a restore.
func (f *flusher) markRefused(ctx context.Context, files []model.File) {
	if len(files) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), markPatience)
	defer cancel()
	var marks errgroup.Group
	marks.SetLimit(parallelUploads)
	for _, file := range files {
		marks.Go(func() error { return f.objects.Upload(ctx, file.Key+model.RefusedSuffix, nil) })
	}
	_ = marks.Wait() // One that has no mark counts as a write that got no answer.
}
