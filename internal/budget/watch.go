package budget

import (
	"context"
	"time"
)

// watchPace is how often a task that waits for a core tells its watcher that the line is moving.
const watchPace = 500 * time.Millisecond

type watchKey struct{}

// Watch returns a context whose tasks call alive whenever they get a core, and while they wait for one as others get theirs.
// Its caller can so tell work that shares a busy node from work that hangs. Several tasks may call alive at once.
func Watch(ctx context.Context, alive func()) context.Context {
	return context.WithValue(ctx, watchKey{}, alive)
}

// await reports false if ctx ends before the core is granted.
func (s *scheduler) await(ctx context.Context, granted <-chan struct{}) bool {
	alive, watched := ctx.Value(watchKey{}).(func())
	var ticks <-chan time.Time
	if watched {
		ticks = time.Tick(watchPace)
	}
	for {
		select {
		case <-granted:
			if watched {
				alive()
			}
			return true
		case <-ticks:
			if s.moving() {
				alive()
			}
		case <-ctx.Done():
			return false
		}
	}
}

func (s *scheduler) moving() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.handedOut) <= watchPace
}
