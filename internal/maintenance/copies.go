package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// Only one request with rows is ever sent to a job's key. Each copy or repeat of an upload first reserves a key of its own.
//
// So a key that holds rows has had its only request, and nothing can write it again once it is deleted. A key whose request
// may still be on its way stays reserved until it is sealed, and no DELETE names a seal. The two kinds of key never mix, which
// is why no DELETE, however late, can let an upload through.

// sentKeys records where a job's uploads have gone.
type sentKeys struct {
	// unsettled holds the keys whose request may yet be stored, and denied is set once the bucket has denied an upload.
	unsettled []string
	denied    bool
	// stored leads from the key that an output was given to the one whose request was answered.
	stored map[string]string
}

func (s *sentKeys) settle(keys ...string) {
	s.unsettled = slices.DeleteFunc(s.unsettled, func(key string) bool { return slices.Contains(keys, key) })
}

func (s *sentKeys) store(given, answered string) {
	s.settle(answered)
	if s.stored == nil {
		s.stored = map[string]string{}
	}
	s.stored[given] = answered
}

// create uploads an object, beginning at a key that has had no request. It records each key that it sends one to.
func (w *worker) create(ctx context.Context, store transfer.Store, job *logpb.Job, o object, first string, moved *atomic.Int64) error {
	var used []string // guarded as the job's record is
	use := func(key string) {
		w.amend(job.Id, func(own *ownedJob) { used, own.unsettled = append(used, key), append(own.unsettled, key) })
	}
	apart := w.keepsCopiesApart(job)
	if apart {
		store = store.Apart(func(ctx context.Context) (string, error) {
			key, err := w.reserveCopy(ctx, job, o.shard)
			if err != nil {
				return "", err
			}
			use(key)
			return key, ctx.Err() // If the call has ended meanwhile, its job may have landed without knowing of this key.
		})
	}
	if apart && o.lags != nil {
		store = store.Pressed(o.lags)
	}
	use(first)
	reply, err := store.Do(ctx, bucket.Request{Op: bucket.Create, Key: first, Body: o.body, Moved: moved})
	if reply.Unanswered && !apart {
		w.noteUnanswered(job, first)
	}
	w.amend(job.Id, func(own *ownedJob) {
		switch {
		case err == nil:
			own.store(o.key, cmp.Or(reply.Key, first))
		case transfer.NotApplied(err) && errors.Is(err, bucket.ErrDenied):
			own.settle(used...)
			own.denied = true
		}
	})
	return err
}

// keepsCopiesApart is false for a checkpoint, whose objects name each other and hold no rows.
func (w *worker) keepsCopiesApart(job *logpb.Job) bool {
	return job.Kind != jobs.Checkpoint && w.Replica.View().Level() >= level.Seven
}

func (w *worker) reserveCopy(ctx context.Context, job *logpb.Job, shard string) (string, error) {
	c := &logpb.JobsCommand_Copy{Job: job.Id, Key: w.Executor.Key(jobs.Written(job), shard, w.newID())}
	if _, err := w.commit(ctx, &logpb.JobsCommand{Change: &logpb.JobsCommand_Copy_{Copy: c}}); err != nil {
		// The log's refusal is not wrapped, since it would pass for that of the job's end.
		return "", fmt.Errorf("reserve a key to send it again: %s", err.Error())
	}
	return c.Key, nil
}

// landing returns the end of a job that has acted. It names each output by the key at which that has been stored.
func (w *worker) landing(job *logpb.Job, e effects) (*logpb.JobEnd, error) {
	var sent sentKeys
	w.amend(job.Id, func(own *ownedJob) { sent.stored, sent.unsettled = maps.Clone(own.stored), slices.Clone(own.unsettled) })
	end := &logpb.JobEnd{Result: e.result}
	if w.keepsCopiesApart(job) {
		end.Unsettled = sent.unsettled
	}
	for _, given := range e.needless() {
		end.Written = append(end.Written, sent.stored[given])
	}
	for _, output := range e.result.Outputs {
		key, found := sent.stored[output.Key]
		if !found {
			return nil, fmt.Errorf("output %s has not been uploaded", output.Key)
		}
		output.Key = key
	}
	return end, nil
}

// land commits an end, and then seals the keys that it has left unsettled.
func (w *worker) land(ctx context.Context, job *logpb.Job, end *logpb.JobEnd, failure error) error {
	if len(end.Unsettled) == 0 {
		return w.end(ctx, job, end, failure)
	}
	id := jobs.RemainderID(job)
	w.own(id)
	defer w.disown(id)
	err := w.end(ctx, job, end, failure)
	if remainder := w.Replica.View().Jobs().Job(id); remainder != nil {
		w.abandon(ctx, remainder, nil)
	}
	return err
}
