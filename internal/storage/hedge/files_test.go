package hedge_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

func (s *store) GetRange(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	return nil, s.serve(ctx)
}

func TestAReadOutlivesALostRequestAndABusyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &store{answer: func(n int32) (time.Duration, error) {
			return map[int32]time.Duration{3: time.Hour}[n], map[int32]error{1: bucket.ErrThrottled, 2: bucket.ErrThrottled}[n]
		}}
		began := time.Now()
		if _, err := hedge.NewFiles(machine.System()).GetRange(t.Context(), s, "key", 0, 1); err != nil || time.Since(began) > time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

// losing loses its first upload, or only the reply to it.
type losing struct {
	*bucket.Memory
	first  chan struct{}
	stores bool
}

func (l losing) Create(ctx context.Context, key string, body []byte) (string, error) {
	select {
	case l.first <- struct{}{}:
		if l.stores {
			_, _ = l.Memory.Create(ctx, key, body)
		}
		<-ctx.Done()
		return "", ctx.Err()
	default:
		return l.Memory.Create(ctx, key, body)
	}
}

func TestAnUploadOutlivesALostRequestAndKnowsItsOwnObject(t *testing.T) {
	for name, c := range map[string]struct {
		stores, taken bool
		want          error
	}{
		"a lost request":   {},
		"a lost reply":     {stores: true},
		"another's object": {taken: true, want: bucket.ErrPrecondition},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := losing{bucket.NewMemory(time.Now), make(chan struct{}, 1), c.stores}
				if c.taken {
					_, _ = s.Memory.Create(t.Context(), "key", []byte("theirs"))
				}
				began := time.Now()
				if err := hedge.NewFiles(machine.System()).Upload(t.Context(), s, "key", []byte("ours")); !errors.Is(err, c.want) || time.Since(began) > 2*time.Second {
					t.Errorf("got %v after %v", err, time.Since(began))
				}
			})
		})
	}
}

func TestTheWaitForAListingGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hedged := hedge.New(machine.System(), &store{answer: func(int32) (time.Duration, error) { return 45 * time.Second, nil }})
		_, _, _ = hedged.List(t.Context(), "", "") // It meets the first limit.
		if _, _, err := hedged.List(t.Context(), "", ""); err != nil {
			t.Error(err)
		}
	})
}

// narrow sends each reply over ten seconds, at so many bytes in each tenth of a second.
type narrow struct {
	bytes    int64
	requests atomic.Int32
}

func (n *narrow) GetRange(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	n.requests.Add(1)
	for i := 0; i < 100 && machine.Sleep(ctx, 100*time.Millisecond); i++ {
		bucket.Arrivals(ctx).Add(n.bytes)
	}
	return nil, ctx.Err()
}

// cutOff brings bytes for a second, and then fails.
type cutOff struct{}

func (cutOff) GetRange(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	for range 10 {
		bucket.Arrivals(ctx).Add(1 << 20)
		time.Sleep(100 * time.Millisecond)
	}
	return nil, io.ErrUnexpectedEOF
}

func TestAReadThatGotNoCopyFailsWithItsOwnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := hedge.NewFiles(machine.System()).GetRange(t.Context(), cutOff{}, "key", 0, 1); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Error(err)
		}
	})
}

func TestAReadGetsNoCopyWhileItsBytesArrive(t *testing.T) {
	for bytes, copied := range map[int64]bool{8 << 10: false, 1: true} {
		synctest.Test(t, func(t *testing.T) {
			link := &narrow{bytes: bytes}
			if _, err := hedge.NewFiles(machine.System()).GetRange(t.Context(), link, "key", 0, 1); err != nil || link.requests.Load() > 1 != copied {
				t.Errorf("at %d bytes a time: %d requests, and %v", bytes, link.requests.Load(), err)
			}
		})
	}
}
