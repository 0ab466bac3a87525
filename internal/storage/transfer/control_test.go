package transfer_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

func TestWhatEndsAWriteOfControl(t *testing.T) {
	const slow = 250 * time.Millisecond
	type answer struct {
		after time.Duration
		err   error
	}
	for name, c := range map[string]struct {
		first, later, want answer
		requests           int64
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
				s := answering(func(n int64) (time.Duration, error) {
					if n == 1 {
						return c.first.after, c.first.err
					}
					return c.later.after, c.later.err
				})
				began := time.Now()
				err := upload(t.Context(), s.behind(few), "key")
				if took := time.Since(began); !errors.Is(err, c.want.err) || took != c.want.after || s.requests.Load() != c.requests {
					t.Errorf("got %v after %v and %d requests; want %v after %v and %d", err, took, s.requests.Load(), c.want.err, c.want.after, c.requests)
				}
			})
		})
	}
}

func TestAStoreThatIsAlwaysSlowIsHeardAndThenGetsNoCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := answering(func(int64) (time.Duration, error) { return 6 * time.Second, nil })
		control := s.behind(few)
		write := func() error { return upload(t.Context(), control, "key") }
		list := func() error { _, _, err := control.List(t.Context(), "", ""); return err }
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

func TestTheWaitForAListingGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		control := answering(func(int64) (time.Duration, error) { return 45 * time.Second, nil }).behind(few)
		_, _, _ = control.List(t.Context(), "", "") // It meets the first limit.
		if _, _, err := control.List(t.Context(), "", ""); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyAStoreThatStaysSlowDelaysASteadyCopy(t *testing.T) {
	const interval, late = 250 * time.Millisecond, 1200 * time.Millisecond
	for lateAnswers, want := range map[int]time.Duration{1: interval, 2: 2 * late} {
		synctest.Test(t, func(t *testing.T) {
			var missing atomic.Int64 // the number of the request that is lost. Those before it are late, and those after it quick.
			s := answering(func(n int64) (time.Duration, error) {
				switch missing.Load() {
				case 0:
					return late, nil
				case n:
					return lost, nil
				}
				return 0, nil
			})
			steady := s.behind(few).Steady(interval)
			for range lateAnswers {
				_ = upload(t.Context(), steady, "key")
			}
			missing.Store(s.requests.Load() + 1)
			began := time.Now()
			if err := upload(t.Context(), steady, "key"); err != nil || time.Since(began) != want {
				t.Errorf("after %d late answers, a lost request cost %v, want %v: %v", lateAnswers, time.Since(began), want, err)
			}
		})
	}
}

func TestAnEagerWriteIsCopiedOnceItIsSlowerThanMost(t *testing.T) {
	const usual, early, slow = 40 * time.Millisecond, 45 * time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		first, took  time.Duration
		ofCopy, want error
		requests     int64
	}{
		"the usual time":          {first: usual, took: usual, requests: 1},
		"the copy lands":          {first: lost, took: early + usual, requests: 2},
		"the first lands":         {first: slow, ofCopy: bucket.ErrPrecondition, took: slow, requests: 2},
		"the first's reply fails": {first: lost, ofCopy: bucket.ErrPrecondition, took: 2*early + usual, want: bucket.ErrPrecondition, requests: 2},
		"they may not overlap":    {first: slow, ofCopy: bucket.ErrConflict, took: slow, requests: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			const earlier = 3
			s := answering(func(n int64) (time.Duration, error) {
				switch {
				case n <= earlier:
					return usual, nil
				case n == earlier+1:
					return c.first, nil
				}
				return usual, c.ofCopy
			})
			eager := s.behind(few).Eager()
			for range earlier {
				_ = upload(t.Context(), eager, "key")
			}
			began := time.Now()
			err := upload(t.Context(), eager, "key")
			if took, requests := time.Since(began), s.requests.Load()-earlier; !errors.Is(err, c.want) || took != c.took || requests != c.requests {
				t.Errorf("%s: got %v after %v and %d requests", name, err, took, requests)
			}
		})
	}
}

// The early copy goes by what the store took before it slowed, and the answers are then much further apart than that.
func TestAnEagerWriteAwaitsItsWinnerOnAStoreThatHasJustSlowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const earlier, usual, winner, loser = 3, 10 * time.Millisecond, 130 * time.Millisecond, 70 * time.Millisecond
		eager := answering(func(n int64) (time.Duration, error) {
			switch {
			case n <= earlier:
				return usual, nil
			case n == earlier+1:
				return winner, nil
			}
			return loser, bucket.ErrPrecondition
		}).behind(few).Eager()
		for range earlier + 1 {
			if err := upload(t.Context(), eager, "key"); err != nil {
				t.Error(err)
			}
		}
	})
}
