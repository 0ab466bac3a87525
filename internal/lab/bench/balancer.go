package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	healthEvery = 100 * time.Millisecond
	// healthTimeout is how long the posts that are sent to a frozen writer wait.
	healthTimeout = time.Second
	// retryAfter is what a writer asks for with 429. Posts that came back at once would turn a moment's overload into a
	// flood that never ends, and starve the proxies in this process.
	retryAfter = time.Second
)

// balancer stands for the load balancer between gateways and writers. It sends nothing to a writer that has failed
// its health check, and sends the posts that a silent one holds to another.
type balancer struct {
	backends []*backend
	// These are since the last summary.
	saved, failed atomic.Int64
	lastFailure   atomic.Pointer[error]
}

// backend is a writer behind the balancer.
type backend struct {
	*keelsonNode

	mu   sync.Mutex
	down bool
	// heard ends when the writer falls silent.
	heard  context.Context
	giveUp context.CancelFunc
}

func newBalancer(writers []Node) *balancer {
	b := &balancer{}
	for _, writer := range writers {
		next := &backend{keelsonNode: writer.(*keelsonNode)}
		next.heard, next.giveUp = context.WithCancel(context.Background())
		b.backends = append(b.backends, next)
	}
	return b
}

// watch checks the writers' health until ctx ends.
func (b *balancer) watch(ctx context.Context) {
	var watching sync.WaitGroup
	for _, writer := range b.backends {
		watching.Go(func() {
			for machine.Sleep(ctx, healthEvery) {
				writer.check(ctx)
			}
		})
	}
	watching.Wait()
}

// write sends lines until a writer has saved them. A gateway keeps to one writer while the same ones are healthy.
func (b *balancer) write(ctx context.Context, gateway int, lines []byte) (retries int, err error) {
	var up, down []Node
	for _, writer := range b.backends {
		if _, isDown := writer.health(); isDown {
			down = append(down, writer)
		} else {
			up = append(up, writer)
		}
	}
	return tryInTurn(ctx, slices.Concat(up, down), gateway%max(1, len(up)), postPatience, func(ctx context.Context, node Node) error {
		writer := node.(*backend)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		heard, _ := writer.health()
		defer context.AfterFunc(heard, cancel)()
		err := writer.Write(ctx, lines)
		if err == nil {
			b.saved.Add(1)
			return nil
		}
		b.failed.Add(1)
		b.lastFailure.Store(&err)
		if status, ok := errors.AsType[*statusError](err); ok && status.code == http.StatusTooManyRequests {
			machine.Sleep(ctx, retryAfter)
		}
		return err
	})
}

// summary says what has become of the attempts since it was last called.
func (b *balancer) summary() string {
	text := fmt.Sprintf("%d posts were saved", b.saved.Swap(0))
	if last := b.lastFailure.Swap(nil); last != nil {
		text += fmt.Sprintf(", and %d attempts failed, the last with: %v", b.failed.Swap(0), *last)
	}
	return text
}

func (b *backend) health() (heard context.Context, down bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heard, b.down
}

func (b *backend) check(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	err := b.ready(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.down = err != nil; b.down && ctx.Err() != nil {
		b.giveUp()
		b.heard, b.giveUp = context.WithCancel(context.Background())
	}
}
