package maintenance

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// foldReads is the bucket as a fold reads it.
type foldReads struct {
	runtime machine.Runtime
	bucket  model.Objects
	// ofJob is those of the job's call while there is one, which thus sees the life of the fold's call that it waits for.
	ofJob atomic.Pointer[watchedObjects]
	fresh freshObjects

	// awaited counts the reads under way. Bytes have been read since the call began, and life is its last sign of life.
	awaited, bytes atomic.Int64
	life           atomic.Pointer[time.Time]
}

func (r *foldReads) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	r.awaited.Add(1)
	defer r.awaited.Add(-1)
	data, err := r.get(ctx, key, offset, length)
	r.bytes.Add(int64(len(data)))
	r.life.Store(new(r.runtime.Now()))
	return data, err
}

func (r *foldReads) beginCall() {
	r.bytes.Store(0)
	r.life.Store(new(r.runtime.Now()))
}

// computing records a turn on a core as a sign of life.
func (r *foldReads) computing() {
	r.life.Store(new(r.runtime.Now()))
	if job := r.ofJob.Load(); job != nil {
		job.alive()
	}
}

// hangs reports whether the call has neither read, computed nor returned for longer than a job's may, with sums of a size.
func (r *foldReads) hangs(size int64) bool {
	return r.awaited.Load() == 0 && r.runtime.Now().Sub(*r.life.Load()) > stallAfter+timeFor(size+r.bytes.Load())
}

func (r *foldReads) get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if body := r.fresh.get(key); offset >= 0 && length > 0 && length <= int64(len(body))-offset {
		return slices.Clone(body[offset : offset+length]), nil
	}
	if objects := r.ofJob.Load(); objects != nil {
		return objects.GetRange(ctx, key, offset, length)
	}
	return r.bucket.GetRange(ctx, key, offset, length)
}

// freshFor is how long a fold keeps an output of a job below it, which has mostly landed and been summed by then.
const freshFor = 3 * time.Second

// freshObjects holds what this writer is uploading to a fold's table, so that an hour need not fetch the last minute, for
// which it waits. Only one body is ever written to a key, so a listed file with such a key has that body.
type freshObjects struct {
	mu  sync.Mutex
	all []freshObject
}

type freshObject struct {
	object
	made time.Time
}

func (f *freshObjects) add(o object, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all = append(f.all, freshObject{o, now})
}

// get returns nil for any other key.
func (f *freshObjects) get(key string) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.all, func(o freshObject) bool { return o.key == key }); i >= 0 {
		return f.all[i].body
	}
	return nil
}

// expire returns the size of those that are left.
func (f *freshObjects) expire(now time.Time) (bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all = slices.DeleteFunc(f.all, func(o freshObject) bool { return now.Sub(o.made) > freshFor })
	for _, o := range f.all {
		bytes += int64(len(o.body))
	}
	return bytes
}
