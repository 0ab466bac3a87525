package maintenance

import (
	"context"
	"strings"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// A store may answer every write whose condition fails, and yet keep none of the leader's in some folder. Only an object that is
// stored shows that another writer does better. A follower may store one kind there: the seal that a failed job is waiting for.
//
// It is also the proof that matters. A successor that could not seal that job would hold up the work of every table.

// maxProvingSeals bounds the keys that a follower goes through to find one with no object.
const maxProvingSeals = 16

// cannotBeSealed reports whether a job has failed, and stays open since its seals fail too. Writes that cannot land show
// a denial or throttling.
func cannotBeSealed(view *state.View, s *logpb.Setback) bool {
	shown := strings.Contains(s.Failure, bucket.ErrDenied.Error()) || strings.Contains(s.Failure, bucket.ErrThrottled.Error())
	return strings.HasPrefix(s.Failure, fence.SealFailure) && !shown && view.Jobs().Job(s.Job.Id) != nil
}

func sealingOf(s *logpb.Setback) undone {
	u := undoneJob(s.Job)
	u.name, u.seals = "sealing "+u.name, true
	return u
}

// sealFirstFree is a follower's check. A key that has an object already shows nothing.
func (c *checker) sealFirstFree(ctx context.Context, keys []string) error {
	for _, key := range keys[:min(len(keys), maxProvingSeals)] {
		if taken, err := c.sealOnce(ctx, key); !taken {
			return err
		}
	}
	return errNoEvidence
}

// sealLast is the leader's, at the key that the followers come to last.
func (c *checker) sealLast(keys []string) task {
	return func(ctx context.Context) error {
		_, err := c.sealOnce(ctx, keys[len(keys)-1])
		return err
	}
}

func (c *checker) sealOnce(ctx context.Context, key string) (taken bool, _ error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, requestLimit)
	defer cancel()
	return fence.Seal(ctx, c.Bucket.As(transfer.Control).Once(), key)
}
