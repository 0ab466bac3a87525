package checkpoint

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strconv"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// OldestIndex returns the index of the oldest checkpoint of an epoch whose manifest is in the bucket, or snapshot.ErrNone.
func OldestIndex(ctx context.Context, store bucket.Store, epoch uint64) (uint64, error) {
	indexes, err := Indexes(ctx, store, epoch)
	if len(indexes) == 0 {
		return 0, cmp.Or(err, snapshot.ErrNone)
	}
	return indexes[0], nil
}

// Indexes returns those of all such checkpoints, oldest first.
func Indexes(ctx context.Context, store bucket.Store, epoch uint64) (indexes []uint64, _ error) {
	keys, err := Keys(ctx, store, epoch)
	for _, key := range slices.Backward(keys) {
		digits, err := strconv.ParseUint(path.Base(path.Dir(key)), 16, 64)
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, ^digits)
	}
	return indexes, err
}
