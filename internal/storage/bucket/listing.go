package bucket

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// emptyRun is how far one List has come through pages that are empty and not the last.
type emptyRun struct {
	token atomic.Pointer[string]
	alive func()
}

type emptyRunKey struct{}

// pass records an empty page, and the token of the next.
func (r *emptyRun) pass(token *string) {
	r.token.Store(token)
	r.alive()
}

// ListPatiently is List for a bucket that may have any number of delete markers ahead of the next key. An attempt
// has a limit, but one that has passed an empty page is followed by another, from there. Each such page calls alive.
// One that meets its limit is followed by one with twice as long, up to most.
func ListPatiently(ctx context.Context, runtime machine.Runtime, store Store, prefix, after string, limit, most time.Duration, alive func()) ([]Object, bool, error) {
	run := &emptyRun{alive: alive}
	for {
		from := run.token.Load()
		attempt, cancel := runtime.WithTimeout(context.WithValue(ctx, emptyRunKey{}, run), limit)
		page, more, err := store.List(attempt, prefix, after)
		expired := attempt.Err() != nil
		switch cancel(); {
		case err == nil || ctx.Err() != nil:
			return page, more, err
		case run.token.Load() != from:
		case expired && limit < most:
			limit = min(2*limit, most)
		default:
			return nil, false, err
		}
	}
}
