package maintenance

import (
	"context"
	"sync/atomic"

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
}

func (o *watchedObjects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	o.step.allow(timeFor(o.read.Load() + min(length, 1<<32)))
	data, err := o.bucket.GetRange(ctx, key, offset, length)
	if err == nil {
		o.read.Add(int64(len(data)))
		o.alive()
	}
	return data, err
}

// alive records a sign of life: a read, or a turn on a core.
func (o *watchedObjects) alive() { o.step.advance(timeFor(o.read.Load())) }
