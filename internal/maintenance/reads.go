package maintenance

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/fence"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// objectsFor returns the bucket as work on a table reads it. A table's reads are sent in order of arrival, and a backlog
// asks for thousands at once. So those of its live windows take their turns as if they were another table's.
func (d Deps) objectsFor(table string, live bool) model.Objects {
	if live {
		table += " (live)"
	}
	return d.Bucket.For(table).Objects()
}

// watchedObjects is the bucket as one call to the executor reads it. Each read that succeeds is a sign of
// life. All that a call has read adds to its time, since it may compute on that at the end, without reading.
type watchedObjects struct {
	bucket model.Objects
	step   *step
	read   atomic.Int64
	// answered is when a read last succeeded, or nil.
	answered atomic.Pointer[time.Time]
	// failed is set once a read has been given up.
	failed atomic.Bool
}

// GetRange makes a read again for as long as the call's others get through. One ailing machine of the store would
// otherwise fail every job of many files, and each would begin anew. The job counts as failing meanwhile.
func (o *watchedObjects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	o.step.allow(timeFor(o.read.Load() + min(length, 1<<32)))
	o.step.requests.Add(1)
	defer o.step.requests.Add(-1)
	runtime := o.step.progress.runtime
	var repeating *step
	for failures := 0; ; failures++ {
		data, err := o.attempt(ctx, failures == 0, key, offset, length)
		if err == nil {
			o.read.Add(int64(len(data)))
			o.answered.Store(new(runtime.Now()))
			o.alive()
			return data, nil
		}
		if isFinal(err) || ctx.Err() != nil || !o.worthWaiting(runtime.Now()) {
			if ctx.Err() == nil {
				o.failed.Store(true)
			}
			return nil, err
		}
		if repeating == nil {
			repeating = o.step.progress.begin(o.step.job, aRepeatedRead, 0)
			defer repeating.end()
		}
		repeating.fail(err)
		_ = runtime.Sleep(ctx, fence.RetryPause(failures)) // The next read sees ctx end.
	}
}

// attempt counts only a first one among the silent reads. A read that has failed is the bucket's fault, and not lost.
func (o *watchedObjects) attempt(ctx context.Context, first bool, key string, offset, length int64) ([]byte, error) {
	if first {
		o.step.reads.Add(1)
		defer o.step.reads.Add(-1)
	}
	return o.bucket.GetRange(ctx, key, offset, length)
}

// worthWaiting reports whether a read has succeeded lately enough. A call waits the longer, the more it has to lose.
// Its first read may lie on the ailing machine too, but one that fails at once is left to the job's next attempt.
func (o *watchedObjects) worthWaiting(now time.Time) bool {
	if last := o.answered.Load(); last != nil {
		return now.Sub(*last) < maxPatience+last.Sub(o.step.began)
	}
	waited := now.Sub(o.step.began)
	return waited >= requestLimit && waited < maxPatience
}

// isFinal reports whether the store has answered a read, and would answer the same again.
func isFinal(err error) bool {
	return errors.Is(err, model.ErrNoObject) || errors.Is(err, bucket.ErrRange) || errors.Is(err, bucket.ErrDenied)
}

// alive records a sign of life: a read, or a turn on a core.
func (o *watchedObjects) alive() { o.step.advance(timeFor(o.read.Load())) }
