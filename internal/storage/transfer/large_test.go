package transfer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

func uploadOutputs(t *testing.T, store transfer.Store, outputs int, limit time.Duration) {
	t.Helper()
	body := make([]byte, 480_000)
	all(t, outputs, limit, func(ctx context.Context, _ int) error {
		_, err := store.As(transfer.Maintenance).Create(ctx, "key", body)
		return err
	})
}

// The store takes each body at once, and then works it off at 400 kB a second, which all requests share.
func TestLargeOutputsOnASlowStoreGetFewCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outputs, step = 6, 10 * time.Millisecond
		s := &fake{}
		s.serve = func(ctx context.Context, _ int64, r bucket.Request) (err error) {
			for left := int64(len(r.Body)); left > 0 && err == nil; left -= 4000 / s.open.Load() {
				err = after(ctx, step, nil)
			}
			return err
		}
		uploadOutputs(t, s.behind(plenty), outputs, 10*time.Second)
		if copies := s.requests.Load() - outputs; copies > 2 {
			t.Errorf("%d copies were sent", copies)
		}
	})
}

func TestLargeOutputsThatAreLostAreSoonSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := answering(func(n int64) (time.Duration, error) {
			if n <= 64 && n%8 == 0 {
				return lost, nil
			}
			return 40 * time.Millisecond, nil
		})
		uploadOutputs(t, s.behind(plenty), 64, time.Second/2)
	})
}

func TestLargeOutputsGoOnSoonAfterASilentStoreReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 15 * time.Second
		var back atomic.Bool
		time.AfterFunc(outage+time.Second/2, func() { back.Store(true) })
		s := answering(func(int64) (time.Duration, error) {
			if !back.Load() {
				return lost, nil
			}
			return 40 * time.Millisecond, nil
		})
		uploadOutputs(t, s.behind(plenty), 32, outage+7*time.Second)
	})
}
