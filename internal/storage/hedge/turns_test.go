package hedge_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/hedge"
)

// uplink carries a byte in each millisecond, for its requests in turn.
type uplink struct {
	bucket.Store
	wire chan struct{}
}

func (u uplink) Create(ctx context.Context, _ string, body []byte) (string, error) {
	for i := 0; i < len(body) && ctx.Err() == nil; i++ {
		u.wire <- struct{}{}
		time.Sleep(time.Millisecond)
		<-u.wire
	}
	return "", ctx.Err()
}

// uploadAll sends so many objects side by side, and gives them so long on the test's clock.
func uploadAll(t *testing.T, to bucket.Store, objects, size int, limit time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	files := hedge.NewFiles(machine.System())
	var uploads sync.WaitGroup
	var failed atomic.Int32
	for range objects {
		uploads.Go(func() {
			if files.Upload(ctx, to, "key", make([]byte, size)) != nil {
				failed.Add(1)
			}
		})
	}
	uploads.Wait()
	if failed.Load() > 0 {
		t.Errorf("%d of %d uploads had not ended after %v", failed.Load(), objects, limit)
	}
}

func TestUploadsThatFillTheirLinkAreHardlySlowedByCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploadAll(t, uplink{wire: make(chan struct{}, 1)}, 32, 250, 9*time.Second) // Their bytes take 8.
		time.Sleep(time.Second)                                                    // The cancelled copies leave the link.
	})
}

func TestManyLostUploadsAreAllSentAgainSoon(t *testing.T) {
	const objects = 256
	for lost, limit := range map[int32]time.Duration{objects: 3 * time.Second, objects + 1: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			uploadAll(t, &store{answer: func(n int32) (time.Duration, error) {
				if n <= lost {
					return time.Hour, nil
				}
				return 100 * time.Millisecond, nil
			}}, objects, 1, limit)
		})
	}
}
