package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

var errAwaitsTakeBack = errors.New("a restore has left points that only the old program's `take-back` can bring back. " +
	"Start the writers on that program, run `take-back`, which is safe to repeat, and then `job release-sweep`. Convert the cluster a minute later")

// checkTakenBack refuses to convert a cluster whose restore at level 3 or 4 is unfinished.
func (n *Node) checkTakenBack(ctx context.Context, at level.Level, epoch uint64) error {
	var awaited bool
	var err error
	switch {
	case epoch == 1:
	case at == level.Three:
		awaited, err = n.awaitsTakeBackAtLevel3(ctx, epoch)
	case at == level.Four:
		awaited, err = n.awaitsTakeBackAtLevel4(ctx, epoch)
	}
	if err != nil {
		return fmt.Errorf("cannot tell whether the last restore is finished: %w", err)
	}
	if awaited {
		return errAwaitsTakeBack
	}
	return nil
}

// awaitsTakeBackAtLevel4 asks the epoch's newest state in the bucket. That may lag, but only a restore begins the wait.
func (n *Node) awaitsTakeBackAtLevel4(ctx context.Context, epoch uint64) (bool, error) {
	newest, err := checkpoint.Load(ctx, n.cfg.Runtime, n.cfg.Bucket.As(transfer.Archive), epoch)
	if errors.Is(err, snapshot.ErrNone) {
		newest, err = n.loadSeed(ctx)
	}
	if err != nil {
		return false, err
	}
	return newest.View().Jobs().AwaitsTakeBack(), nil
}

// awaitsTakeBackAtLevel3 has nothing that shows whether take-back has run. But the step after that, which is the release
// of the sweep, does show.
func (n *Node) awaitsTakeBackAtLevel3(ctx context.Context, epoch uint64) (bool, error) {
	store := n.cfg.Bucket.As(transfer.Archive)
	left, err := leftByRestore(ctx, store, epoch)
	if err != nil || len(left) == 0 {
		return false, err
	}
	newest, err := checkpoint.Load(ctx, n.cfg.Runtime, store, epoch)
	switch {
	case errors.Is(err, snapshot.ErrNone): // An epoch begins with the sweep held.
	case err != nil:
		return false, err
	case !newest.View().Jobs().Sweep().Held:
		return false, nil
	}
	const atOnce = 64
	for files := range slices.Chunk(left, atOnce) {
		absent, err := n.absentOf(ctx, files)
		if err != nil || len(absent) < len(files) {
			return true, err
		}
	}
	return false, nil
}

// leftByRestore returns the keys and sizes of the objects that an old restore's report calls unlisted.
func leftByRestore(ctx context.Context, store bucket.Store, epoch uint64) (files []model.File, _ error) {
	key := layout.ReportKey(epoch)
	var report struct {
		Unlisted []struct {
			Key   string `json:"key"`
			Bytes uint64 `json:"bytes"`
		} `json:"unlisted"`
	}
	body, _, err := store.Get(ctx, key)
	if err == nil {
		err = json.Unmarshal(body, &report)
	}
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	for _, object := range report.Unlisted {
		files = append(files, model.File{Key: object.Key, Bytes: object.Bytes})
	}
	return files, nil
}
