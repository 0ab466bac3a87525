package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// hedgedStore is the bucket for the ledger and the witnesses, on which saves may wait. A write may get
// 412 from its own twin, so its caller must read the object again to learn who won.
type hedgedStore struct {
	bucket.Store
	runtime machine.Runtime
	// tries is how often a call is made that fails.
	tries int
	// usual is how long the slower of the recent calls took. A bucket that is slow for all gets no twins.
	usual *atomic.Int64
}

func newHedgedStore(cfg Config, tries int) hedgedStore {
	return hedgedStore{cfg.Bucket, cfg.Runtime, tries, new(atomic.Int64)}
}

func hedge[T any](ctx context.Context, s hedgedStore, call func(context.Context) (T, error)) (result T, err error) {
	ctx, cancel := s.runtime.WithTimeout(ctx, timers.SilentBucket)
	defer cancel()
	timed := func(ctx context.Context) (T, error) {
		began := s.runtime.Now()
		result, err := call(ctx)
		if err == nil {
			s.usual.Store(max(int64(s.runtime.Now().Sub(began)), s.usual.Load()*3/4))
		}
		return result, err
	}
	for range s.tries {
		interval := min(max(timers.Hedge, 2*time.Duration(s.usual.Load())), timers.SilentBucket*3/4)
		if result, err = machine.Hedge(ctx, s.runtime, interval, timed); err == nil || errors.Is(err, bucket.ErrNotFound) || ctx.Err() != nil {
			break
		}
	}
	return result, err
}

func (s hedgedStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	type object struct {
		body []byte
		etag string
	}
	o, err := hedge(ctx, s, func(ctx context.Context) (o object, err error) {
		o.body, o.etag, err = s.Store.Get(ctx, key)
		return o, err
	})
	return o.body, o.etag, err
}

func (s hedgedStore) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	type page struct {
		objects []bucket.Object
		more    bool
	}
	p, err := hedge(ctx, s, func(ctx context.Context) (p page, err error) {
		p.objects, p.more, err = s.Store.List(ctx, prefix, after)
		return p, err
	})
	return p.objects, p.more, err
}

func (s hedgedStore) Create(ctx context.Context, key string, body []byte) (string, error) {
	return s.Swap(ctx, key, body, "")
}

func (s hedgedStore) Swap(ctx context.Context, key string, body []byte, etag string) (string, error) {
	return hedge(ctx, s, func(ctx context.Context) (string, error) { return bucket.Replace(ctx, s.Store, key, body, etag) })
}
