package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// foldReads is the bucket as a fold reads it.
type foldReads struct {
	runtime machine.Runtime
	bucket  model.Objects
	// ofJob is those of the job's call while there is one, which thus sees the life of the reads that it waits for.
	ofJob atomic.Pointer[model.Objects]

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

// hangs reports whether the call has neither read nor returned for longer than a job's may, with sums of a size.
func (r *foldReads) hangs(size int64) bool {
	return r.awaited.Load() == 0 && r.runtime.Now().Sub(*r.life.Load()) > stallAfter+timeFor(size+r.bytes.Load())
}

func (r *foldReads) get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if objects := r.ofJob.Load(); objects != nil {
		return (*objects).GetRange(ctx, key, offset, length)
	}
	return r.bucket.GetRange(ctx, key, offset, length)
}
