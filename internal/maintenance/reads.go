package maintenance

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// throttledReads is how often a read is repeated that the store turns away. Were one to fail its job, a job of
// many reads would never land on a busy store, and would read all its inputs again at each attempt.
const throttledReads = 5

// watchedObjects is the bucket as one call to the executor reads it. Each read that succeeds is a sign of
// life. All that a call has read adds to its time, since it may compute on that at the end, without reading.
type watchedObjects struct {
	worker *worker
	step   *step
	read   atomic.Int64
}

func (o *watchedObjects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	o.step.allow(timeFor(o.read.Load() + min(length, 1<<32)))
	data, err := o.worker.read(ctx, key, offset, length)
	if err == nil {
		o.step.advance(timeFor(o.read.Add(int64(len(data)))))
	}
	return data, err
}

func (w *worker) read(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := w.readHedged(ctx, key, offset, length)
	for again := 0; again < throttledReads && errors.Is(err, bucket.ErrThrottled) && w.Runtime.Sleep(ctx, retryPause(again)) == nil; again++ {
		data, err = w.readHedged(ctx, key, offset, length)
	}
	return data, err
}

// readHedged asks again, beside a first request that is slow or lost. The wait follows the recent reads, so a
// store that is slow for all of them gets no more.
func (w *worker) readHedged(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	transfer := quickTimeFor(length)
	hedging := machine.Hedging{
		Delay: max(timers.Hedge, 2*w.usualRead.Time()) + transfer, MaxDelay: maxPatience,
		Settles: func(err error) bool { return errors.Is(err, model.ErrNoObject) },
	}
	return machine.Hedge(ctx, w.Runtime, hedging, func(ctx context.Context, _ int) ([]byte, error) {
		began := w.Runtime.Now()
		data, err := w.Objects.GetRange(ctx, key, offset, length)
		if err == nil {
			w.usualRead.Observe(w.Runtime.Now().Sub(began) - transfer)
		}
		return data, err
	})
}
