package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// SealLife is how long a seal stays. No state is kept for it: it is an empty object, and its id gives
// its age. A write that is stored later still makes an orphan, since its job is closed and its id is spent.
const SealLife = 30 * 24 * time.Hour

// Seal makes the bucket refuse every later write of a key. An object that is already there does
// that just as well, and must be left alone: its job may have landed after all.
func Seal(ctx context.Context, store bucket.Store, key string) (taken bool, err error) {
	_, err = store.Create(ctx, key, nil)
	if taken = errors.Is(err, bucket.ErrPrecondition); err != nil && !taken {
		return false, fmt.Errorf("%s%s: %w", jobs.SealFailure, key, err)
	}
	return taken, nil
}

// IsKeptSeal reports whether an object, whose key has the id, is a seal that nothing may delete yet.
func IsKeptSeal(o bucket.Object, id model.ID, now time.Time) bool {
	return o.Size == 0 && !id.Timestamp().Add(SealLife).Before(now)
}
