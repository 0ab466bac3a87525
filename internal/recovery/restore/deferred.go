package restore

import (
	"context"
	"sync"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// deferred is a bucket that keeps its writes for later. An inventory notes the copies of originals that it
// recognizes, and a plan must change nothing.
type deferred struct {
	bucket.Client

	mu     sync.Mutex
	writes []bucket.Request
}

// Do implements bucket.Client.
func (d *deferred) Do(ctx context.Context, request bucket.Request) (bucket.Reply, error) {
	if !request.Op.Writes() {
		return d.Client.Do(ctx, request)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writes = append(d.writes, request)
	return bucket.Reply{}, nil
}

// flush makes the writes, which must not depend on each other.
func (d *deferred) flush(ctx context.Context, runtime machine.Runtime) error {
	return machine.EachAtMost(runtime, d.writes, uploadWidth, func(_ int, request bucket.Request) error {
		_, err := d.Client.Do(ctx, request)
		return err
	})
}
