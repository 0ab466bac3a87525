package hedge_test

import (
	"context"
	"errors"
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
