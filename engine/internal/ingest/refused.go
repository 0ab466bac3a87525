package ingest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/model"
)

// markPatience bounds how long the bucket may hold up the answer to a write that was not saved, beyond what the last upload took.
const markPatience = 500 * time.Millisecond

// markRefused keeps objects that will never be committed from being taken back after a restore. It notes in their writes if that fails.
func (f *flusher) markRefused(ctx context.Context, files []model.File, writes []write) {
	if len(files) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), markPatience+time.Duration(f.rounds.last.Load()))
	defer cancel()
	var marks errgroup.Group
	marks.SetLimit(parallelUploads)
	for _, file := range files {
		marks.Go(func() error { return f.objects.Upload(ctx, file.Key+model.RefusedSuffix, nil) })
	}
	if marks.Wait() != nil {
		for i := range writes {
			writes[i].unmarked = true
		}
	}
}

// answer ends a write. An object with no mark looks like a saved write's to a restore, so its points are not called refused.
func (w write) answer(err error) {
	if err != nil && w.unmarked && !errors.Is(err, errInDoubt) {
		err = fmt.Errorf("%w: %s", errInDoubt, strings.TrimPrefix(err.Error(), errCommitRefused.Error()+": "))
	}
	w.done <- err
}
