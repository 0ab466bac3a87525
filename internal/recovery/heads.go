package recovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// Only its epoch's head shows that a backup which has not halted is a fork, and a restore replaces that head. So it
// keeps a copy first, for the next restore or the next attempt at this one.

func keptHeadKey(epoch uint64) string { return layout.ReportKey(epoch) + ".head" }

func (r *Restore) keepHead(ctx context.Context) error {
	if r.found.head.Epoch == 0 {
		return nil
	}
	body, err := bucket.MarshalRecord(r.found.head)
	if err != nil {
		return err
	}
	return r.overwrite(ctx, keptHeadKey(r.found.head.Epoch), body)
}

// lastHead returns an epoch's, or the zero Head if that is unknown.
func (r *Restore) lastHead(ctx context.Context, epoch uint64) (head layout.Head, _ error) {
	if r.found.head.Epoch == epoch {
		return r.found.head, nil
	}
	body, _, err := r.store.Get(ctx, keptHeadKey(epoch))
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return head, fmt.Errorf("read %s: %w", keptHeadKey(epoch), err)
	}
	if bucket.UnmarshalRecord(body, &head) != nil || head.Cluster != r.found.cluster {
		return layout.Head{}, nil //nolint:nilerr // it is absent, or not this cluster's
	}
	return head, nil
}
