package hedge_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

// store answers its nth request of any kind as a test says.
type store struct {
	bucket.Store
	requests atomic.Int32
	answer   func(n int32) (after time.Duration, err error)
}

func (s *store) serve(ctx context.Context) error {
	after, err := s.answer(s.requests.Add(1))
	if !machine.Sleep(ctx, after) {
		return ctx.Err()
	}
	return err
}

func (s *store) Create(ctx context.Context, _ string, _ []byte) (string, error) {
	return "", s.serve(ctx)
}

func (s *store) List(ctx context.Context, _, _ string) ([]bucket.Object, bool, error) {
	return nil, false, s.serve(ctx)
}

func TestWhatEndsAWrite(t *testing.T) {
	const lost, slow = time.Hour, 250 * time.Millisecond
	type answer struct {
		after time.Duration
		err   error
	}
	for name, c := range map[string]struct {
		first, later, want answer
		requests           int32
	}{
		"a quick answer":                  {answer{}, answer{}, answer{}, 1},
		"a refusal is not repeated":       {answer{0, bucket.ErrThrottled}, answer{}, answer{0, bucket.ErrThrottled}, 1},
		"a lost request":                  {answer{after: lost}, answer{}, answer{after: timers.Hedge}, 2},
		"a lost reply":                    {answer{after: lost}, answer{0, bucket.ErrPrecondition}, answer{timers.Hedge, bucket.ErrPrecondition}, 2},
		"the copy overlaps the first":     {answer{after: slow}, answer{0, bucket.ErrConflict}, answer{after: slow}, 2},
		"the copy is throttled":           {answer{after: slow}, answer{0, bucket.ErrThrottled}, answer{after: slow}, 2},
		"the first gives way to the copy": {answer{slow, bucket.ErrConflict}, answer{after: slow}, answer{after: timers.Hedge + slow}, 2},
		"silence":                         {answer{after: lost}, answer{after: lost}, answer{timers.SilentBucket, context.DeadlineExceeded}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &store{answer: func(n int32) (time.Duration, error) {
					if n == 1 {
						return c.first.after, c.first.err
					}
					return c.later.after, c.later.err
				}}
				began := time.Now()
				_, err := hedge.New(machine.System(), s).Create(t.Context(), "key", nil)
				if took := time.Since(began); !errors.Is(err, c.want.err) || took != c.want.after || s.requests.Load() != c.requests {
					t.Errorf("got %v after %v and %d requests; want %v after %v and %d", err, took, s.requests.Load(), c.want.err, c.want.after, c.requests)
				}
			})
		})
	}
}

func TestAStoreThatIsAlwaysSlowIsHeardAndThenGetsNoCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &store{answer: func(int32) (time.Duration, error) { return 6 * time.Second, nil }}
		hedged := hedge.New(machine.System(), s)
		write := func() error { _, err := hedged.Create(t.Context(), "key", nil); return err }
		list := func() error { _, _, err := hedged.List(t.Context(), "", ""); return err }
		_ = write() // It meets the first limit.
		if err := errors.Join(write(), list()); err != nil {
			t.Fatal(err)
		}
		s.requests.Store(0)
		if err := errors.Join(write(), list()); err != nil || s.requests.Load() != 2 {
			t.Fatalf("two calls made %d requests, and got %v", s.requests.Load(), err)
		}
	})
}

func TestOnlyAStoreThatStaysSlowDelaysASteadyCopy(t *testing.T) {
	const interval, late = 250 * time.Millisecond, 1200 * time.Millisecond
	for lateAnswers, want := range map[int]time.Duration{1: interval, 2: 2 * late} {
		synctest.Test(t, func(t *testing.T) {
			var lost atomic.Int32 // the number of the request that is lost. Those before it are late, and those after it quick.
			s := &store{answer: func(n int32) (time.Duration, error) {
				switch lost.Load() {
				case 0:
					return late, nil
				case n:
					return time.Hour, nil
				}
				return 0, nil
			}}
			steady := hedge.New(machine.System(), s).Steady(interval)
			for range lateAnswers {
				_, _ = steady.Create(t.Context(), "key", nil)
			}
			lost.Store(s.requests.Load() + 1)
			began := time.Now()
			if _, err := steady.Create(t.Context(), "key", nil); err != nil || time.Since(began) != want {
				t.Errorf("after %d late answers, a lost request cost %v, want %v: %v", lateAnswers, time.Since(began), want, err)
			}
		})
	}
}
