package recovery

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// A hold is saved after the state that it keeps, so a backup does not have its own, and no checkpoint has it for
// some seconds. Until one does, a copy waits in the bucket as a receipt, under the index at which it was saved.

func receiptPrefix(view *state.View) string {
	return model.OwnPrefix + "holds/" + view.Roster().Cluster + "/"
}

// LeaveReceipt is for a hold that was saved at an index. It is safe to repeat, and clears away the receipts
// that a checkpoint has made needless.
func LeaveReceipt(ctx context.Context, store bucket.Store, view *state.View, index uint64, hold *logpb.Hold) error {
	body, err := proto.Marshal(hold)
	if err == nil {
		_, err = store.Create(ctx, receiptPrefix(view)+strconv.FormatUint(index, 10), body)
	}
	if err != nil && !errors.Is(err, bucket.ErrPrecondition) {
		return err
	}
	if old, _, _ := listReceipts(ctx, store, view, view.Jobs().Checkpoint().GetIndex()); len(old) > 0 {
		_ = store.Delete(ctx, old[:min(len(old), bucket.MaxBatch)]) // or the next backup does
	}
	return nil
}

// listReceipts returns the keys of the receipts up to an index, and of those after it.
func listReceipts(ctx context.Context, store bucket.Store, view *state.View, index uint64) (upTo, after []string, _ error) {
	for o, err := range bucket.Objects(ctx, store, receiptPrefix(view)) {
		if err != nil {
			return nil, nil, err
		}
		switch saved, err := strconv.ParseUint(strings.TrimPrefix(o.Key, receiptPrefix(view)), 10, 64); {
		case err != nil: // it is not Keelson's
		case saved <= index:
			upTo = append(upTo, o.Key)
		default:
			after = append(after, o.Key)
		}
	}
	return upTo, after, nil
}

// readReceipts returns the holds that were saved after a state.
func readReceipts(ctx context.Context, store bucket.Store, view *state.View) (holds []*logpb.Hold, _ error) {
	_, keys, err := listReceipts(ctx, store, view, view.Position().Index)
	for _, key := range keys {
		body, _, err := store.Get(ctx, key)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		if hold := new(logpb.Hold); proto.Unmarshal(body, hold) == nil && len(hold.Id) == len(model.ID{}) {
			holds = append(holds, hold)
		}
	}
	return holds, err
}
