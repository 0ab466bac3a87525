package checkpoint

import (
	"context"
	"fmt"
	"path"
	"strconv"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
)

// OldestIndex returns the index of the oldest checkpoint of an epoch whose manifest is in the bucket, or snapshot.ErrNone.
func OldestIndex(ctx context.Context, store bucket.Store, epoch uint64) (uint64, error) {
	var oldest string
	for o, err := range bucket.Objects(ctx, store, epochPrefix(epoch)) {
		if err != nil {
			return 0, fmt.Errorf("list the checkpoints: %w", err)
		}
		if o.Size > 0 && IsKey(o.Key) {
			oldest = max(oldest, o.Key)
		}
	}
	if oldest == "" {
		return 0, snapshot.ErrNone
	}
	digits, err := strconv.ParseUint(path.Base(path.Dir(oldest)), 16, 64)
	return ^digits, err
}
