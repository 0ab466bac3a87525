package copies

import (
	"context"
	"errors"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Origin says which history a backup is of.
type Origin struct {
	Epoch, Index uint64
	// Nonce is that of the restore which began the epoch. It is zero if the backup has forgotten it.
	Nonce uint64
}

// OriginOf returns that of a backup.
func OriginOf(backup *state.View) Origin {
	origin := Origin{Epoch: backup.Roster().Epoch, Index: backup.Position().Index}
	if mayHaveForgotten := backup.Jobs().HasIntent(0, 0, 0); !mayHaveForgotten {
		origin.Nonce = backup.Jobs().FirstIntent().GetNonce()
	}
	return origin
}

// Check refuses a backup of a second cluster on a copy, whose indexes do not show which deletes are later.
func (o Origin) Check(ctx context.Context, store bucket.Store, now *state.View) error {
	err := past.CheckNonce(ctx, store, o.Epoch, o.Nonce)
	if o.Index > now.Position().Index || errors.Is(err, past.ErrOtherHistory) {
		return model.Refuse(model.Precondition, "%v", past.ErrOtherHistory)
	}
	return err
}
