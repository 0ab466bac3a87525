package transfer_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

// byChance returns a store that takes 40 ms at the median and 300 at p99.
func byChance() *fake {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return answering(func(int64) (time.Duration, error) {
		mu.Lock()
		defer mu.Unlock()
		return time.Duration(float64(40*time.Millisecond) * math.Exp(0.866*random.NormFloat64())), nil
	})
}

// inTurn makes uploads one after another, and returns their p99 and the requests for each.
func inTurn(t *testing.T, s *fake, store transfer.Store, size int) (p99 time.Duration, requests float64) {
	const uploads = 1000
	body, took := make([]byte, size), make([]time.Duration, uploads)
	for i := range took {
		began := time.Now()
		if _, err := store.Create(t.Context(), "key", body); err != nil {
			t.Fatal(err)
		}
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	return took[uploads*99/100], float64(s.requests.Load()) / uploads
}

func TestEarlyCopiesCutTheTailOfWhatAWriteWaitsFor(t *testing.T) {
	for name, c := range map[string]struct {
		store    func(transfer.Store) transfer.Store
		size     int
		p99      time.Duration
		requests float64
	}{
		"a flush":        {func(s transfer.Store) transfer.Store { return s.As(transfer.Ingest) }, 100 << 10, 190 * time.Millisecond, 1.35},
		"an eager write": {func(s transfer.Store) transfer.Store { return s.As(transfer.Archive).Eager() }, 1 << 10, 170 * time.Millisecond, 1.65},
		"a small file":   {func(s transfer.Store) transfer.Store { return s.As(transfer.Ingest) }, 1 << 10, time.Second, 1},
		"a large upload": {func(s transfer.Store) transfer.Store { return s.As(transfer.Ingest) }, 4 << 20, time.Second, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := byChance()
			p99, requests := inTurn(t, s, c.store(s.behind(plenty)), c.size)
			if t.Log(name, p99, requests); p99 > c.p99 || requests > c.requests {
				t.Errorf("%s takes %v at p99, and %.2f requests", name, p99, requests)
			}
		})
	}
}

func TestEarlyCopiesThatNeverWinAllButCease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := answering(func(int64) (time.Duration, error) { // It is slow in spells, in which a copy is as slow.
			if time.Now().UnixMilli()/125%2 == 0 {
				return 125 * time.Millisecond, nil
			}
			return 10 * time.Millisecond, nil
		})
		if _, requests := inTurn(t, s, s.behind(plenty).As(transfer.Ingest), 100<<10); requests > 1.07 {
			t.Errorf("an upload takes %.2f requests", requests)
		}
	})
}

func TestUploadsThatWaitForSlotsGetNoEarlyCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads = 2000
		s, body := byChance(), make([]byte, 100<<10)
		store := s.behind(few).As(transfer.Ingest)
		inTurn(t, s, store, len(body)) // It learns the usual time.
		s.requests.Store(0)
		all(t, uploads, time.Minute, func(ctx context.Context, _ int) error {
			_, err := store.Create(ctx, "key", body)
			return err
		})
		if copies := s.requests.Load() - uploads; copies > few {
			t.Errorf("%d copies were sent", copies)
		}
	})
}

func TestANewLeadersFirstSealsGetEarlyCopiesByItsFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takeovers, seals = 100, 12
		s := byChance()
		var took time.Duration
		for range takeovers {
			store := s.behind(plenty)
			for range 50 {
				_, _ = store.As(transfer.Ingest).Create(t.Context(), "flush", make([]byte, 1<<10))
			}
			began := time.Now()
			var all sync.WaitGroup
			for range seals {
				all.Go(func() { _, _ = store.As(transfer.Archive).Eager().Create(t.Context(), "seal", nil) })
			}
			all.Wait()
			took += time.Since(began)
		}
		if t.Log(took / takeovers); took/takeovers > 130*time.Millisecond {
			t.Errorf("the slowest of %d takes %v on average", seals, took/takeovers)
		}
	})
}
