package transfer_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

const (
	// A process with 128 open files has few connections.
	few, plenty = 25, 4096
	lost        = time.Hour
)

// fake is a store that serves each request as a test says. It numbers them from 1.
type fake struct {
	serve                func(ctx context.Context, n int64, r bucket.Request) error
	requests, open, most atomic.Int64
}

func (f *fake) Time() time.Time { return time.Now() }

func (f *fake) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	open := f.open.Add(1)
	defer f.open.Add(-1)
	for most := f.most.Load(); open > most && !f.most.CompareAndSwap(most, open); {
		most = f.most.Load()
	}
	return bucket.Reply{}, f.serve(ctx, f.requests.Add(1), r)
}

// behind puts a new queue in front of the store.
func (f *fake) behind(connections int) transfer.Store {
	return transfer.New(machine.System(), bucket.Methods{Client: f}, connections)
}

func after(ctx context.Context, d time.Duration, err error) error {
	if !machine.Sleep(ctx, d) {
		return ctx.Err()
	}
	return err
}

// answering returns a store that answers its nth request so late, and with that error.
func answering(answer func(n int64) (time.Duration, error)) *fake {
	return &fake{serve: func(ctx context.Context, n int64, _ bucket.Request) error {
		d, err := answer(n)
		return after(ctx, d, err)
	}}
}

// hanging returns a store that answers no request below "hung", and loses the first few for any other key.
func hanging(lose int32) *fake {
	var seen sync.Map
	return &fake{serve: func(ctx context.Context, _ int64, r bucket.Request) error {
		count, _ := seen.LoadOrStore(r.Key, new(atomic.Int32))
		if strings.HasPrefix(r.Key, "hung") || count.(*atomic.Int32).Add(1) <= lose {
			return after(ctx, lost, nil)
		}
		if r.ETag == bucket.NoETag {
			return bucket.ErrPrecondition
		}
		return nil
	}}
}

// operation is a read or an upload of one key.
type operation func(ctx context.Context, store bucket.Store, key string) error

func read(ctx context.Context, store bucket.Store, key string) error {
	_, err := store.GetRange(ctx, key, 0, 1)
	return err
}

func upload(ctx context.Context, store bucket.Store, key string) error {
	_, err := store.Create(ctx, key, nil)
	return err
}

// all makes so many calls side by side, and demands that they succeed within the limit.
func all(t *testing.T, calls int, limit time.Duration, call func(ctx context.Context, i int) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var failed atomic.Int64
	_ = machine.Each(machine.System(), make([]int, calls), func(i, _ int) error {
		if call(ctx, i) != nil {
			failed.Add(1)
		}
		return nil
	})
	if failed.Load() > 0 {
		t.Errorf("%d of %d calls had not succeeded after %v", failed.Load(), calls, limit)
	}
}

// background starts so many calls, which end with the test.
func background(t *testing.T, calls int, op operation, store bucket.Store, key string) {
	for range calls {
		go func() { _ = op(t.Context(), store, key) }()
	}
}
