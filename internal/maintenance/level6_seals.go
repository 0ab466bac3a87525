package maintenance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// At level 6 all requests of an upload go to one key, so one may still be on its way when the object is deleted. The job's end
// names such a key, and the collection seals it after the delete. A key that was named before the raise is sealed after it too.

// noteUnanswered records keys that have an object, and that another request may still reach.
func (w *worker) noteUnanswered(job *logpb.Job, keys ...string) {
	if job.Kind == jobs.Checkpoint { // An empty pack would pass for a damaged one.
		return
	}
	w.amend(job.Id, func(own *ownedJob) {
		for _, key := range keys {
			if !slices.Contains(own.unanswered, key) {
				own.unanswered = append(own.unanswered, key)
			}
		}
	})
}

// noteTaken is for the keys at which a seal has met an object. Nothing shows how many requests their uploads had.
func (w *worker) noteTaken(job *logpb.Job, keys []string) {
	if !w.keepsCopiesApart(job) {
		w.noteUnanswered(job, keys...)
	}
}

func (w *worker) unansweredOf(job *logpb.Job) (keys []string) {
	w.amend(job.Id, func(own *ownedJob) { keys = slices.Clone(own.unanswered) })
	return keys
}

// reseal seals the deleted keys that a request may still reach. If one has come in between, the collection fails, and the
// next one deletes its object.
func (w *worker) reseal(ctx context.Context, deleted []string) (unsealed []string, err error) {
	view := w.Replica.View()
	keys := view.Jobs().Unanswered(deleted)
	slices.Sort(keys)
	// A key may have been buried twice, and its first seal would pass for such a request.
	return w.keysWhere(slices.Compact(keys), func(key string) (bool, error) {
		id, err := model.KeyID(key)
		if err != nil || id.Timestamp().Add(fence.SealLife).Before(time.Unix(0, view.Clock().Now)) {
			return false, nil
		}
		taken, err := fence.Seal(ctx, w.Bucket, key)
		if taken {
			err = fmt.Errorf("%s was written again before it could be sealed", key)
		}
		return err != nil, err
	})
}
