package maintenance

import (
	"context"
	"sync/atomic"
)

// watchedObjects is the bucket as one call to the executor reads it. Each read that succeeds is a sign of
// life. All that a call has read adds to its time, since it may compute on that at the end, without reading.
type watchedObjects struct {
	worker *worker
	step   *step
	read   atomic.Int64
}

func (o *watchedObjects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	o.step.allow(timeFor(o.read.Load() + min(length, 1<<32)))
	data, err := o.worker.Bucket.For(o.step.job.GetTable()).Objects().GetRange(ctx, key, offset, length)
	if err == nil {
		o.read.Add(int64(len(data)))
		o.alive()
	}
	return data, err
}

// alive records a sign of life: a read, or a turn on a core.
func (o *watchedObjects) alive() { o.step.advance(timeFor(o.read.Load())) }
