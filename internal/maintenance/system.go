package maintenance

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/sleep"
)

// System is the Runtime of a real process.
func System() Runtime { return system{} }

type system struct{}

func (system) Now() time.Time             { return time.Now() }
func (system) Read(p []byte) (int, error) { return rand.Read(p) }
func (system) NewGroup() Group            { return new(sync.WaitGroup) }

func (system) Sleep(ctx context.Context, d time.Duration) error {
	sleep.For(ctx, d)
	return ctx.Err()
}

func (system) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, d)
}

func (system) NewSemaphore(permits int) Semaphore { return make(taken, permits) }

// taken holds one item for each permit that is in use.
type taken chan struct{}

func (t taken) Acquire(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t taken) Release() {
	select {
	case <-t:
	default:
	}
}
