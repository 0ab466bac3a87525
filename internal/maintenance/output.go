package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

var errSealed = errors.New("the key has been sealed")

func (w *worker) uploadAll(ctx context.Context, job *logpb.Job, objects []object) error {
	moved := make([]atomic.Int64, len(objects))
	step := w.progress.beginUpload(job, objects, func() (all int64) {
		for i, o := range objects {
			all += min(moved[i].Load(), int64(len(o.body))) // Copies get it no further.
		}
		return all
	})
	defer step.end()
	// A denial is told at once, since a request that hangs beside it and the seals may take seconds.
	store := w.Bucket.For(job.GetTable()).Watch(func(err error) {
		if errors.Is(err, bucket.ErrDenied) {
			step.fail(err)
		}
	})
	return machine.Each(w.Runtime, objects, func(i int, o object) error {
		began := w.Runtime.Now()
		err := w.upload(ctx, store, job, o, &moved[i])
		if err == nil {
			w.progress.uploaded(len(o.body), w.Runtime.Now().Sub(began))
			step.advance(0)
		}
		return err
	})
}

func sizeOf(objects []object) (size int64) {
	for _, o := range objects {
		size += int64(len(o.body))
	}
	return size
}

// furtherUploads is small, since each leaves keys to be sealed.
const furtherUploads = 2

// upload creates a reserved key. Only its job writes content there, so any other object is a seal.
//
// If the store has given no answer, it goes on at fresh keys for as long as the job had run by then. To begin
// anew would cost that time too, and would first need the seals of the very keys that are in trouble.
func (w *worker) upload(ctx context.Context, store transfer.Store, job *logpb.Job, o object, moved *atomic.Int64) error {
	giveUp := w.Runtime.Now().Add(time.Duration(w.Replica.View().Clock().Wall - job.GetAt()))
	err := w.create(ctx, store, job, o, o.key, moved)
	for range furtherUploads {
		if !isUnanswered(err) || !w.keepsCopiesApart(job) || !w.Runtime.Now().Before(giveUp) {
			break
		}
		key, refused := w.reserveCopy(ctx, job, o.shard)
		if refused != nil {
			break
		}
		err = w.create(ctx, store, job, o, key, moved)
	}
	if errors.Is(err, bucket.ErrPrecondition) {
		w.countFenced()
		err = errSealed
	}
	if err != nil {
		return fmt.Errorf("%s to %s: %w", uploadOf(o), o.key, err)
	}
	return nil
}

func isUnanswered(err error) bool {
	return err != nil && !bucket.IsRefusal(err) && !errors.Is(err, bucket.ErrThrottled)
}

func (w *worker) checkContent(ctx context.Context, key string) error {
	ctx, cancel := w.Runtime.WithTimeout(ctx, maxPatience)
	defer cancel()
	start, err := w.Bucket.GetRange(ctx, key, 0, 1)
	if errors.Is(err, bucket.ErrRange) || err == nil && len(start) == 0 {
		return errSealed
	}
	return err
}

// withContent returns the keys that are seen to have an object which is no seal. The sweep finds any other.
func (w *worker) withContent(ctx context.Context, keys []string) []string {
	ctx, cancel := w.Runtime.WithTimeout(ctx, minPatience)
	defer cancel()
	written, _ := w.keysWhere(keys, func(key string) (bool, error) { return w.checkContent(ctx, key) == nil, nil })
	return written
}

// keysWhere tests all keys at once.
func (w *worker) keysWhere(keys []string, test func(string) (bool, error)) ([]string, error) {
	passed := make([]string, len(keys))
	err := machine.Each(w.Runtime, keys, func(i int, key string) error {
		ok, err := test(key)
		if ok {
			passed[i] = key
		}
		return err
	})
	return slices.DeleteFunc(passed, func(key string) bool { return key == "" }), err
}
