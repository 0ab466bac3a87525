package budget

import (
	"context"
	"sync"
	"time"
)

// longestStride is the most that counts between two looks at a Stopwatch. The process was paused for the rest.
const longestStride = 500 * time.Millisecond

// Stopwatch runs while some task of its context holds a core or waits for one. So it tells work that lacks the cores from
// work that waits for the bucket. The zero value is ready for use.
type Stopwatch struct {
	mu      sync.Mutex
	tasks   int
	looked  time.Time
	elapsed time.Duration
}

type stopwatchKey struct{}

// Time returns a context whose tasks it times.
func (s *Stopwatch) Time(ctx context.Context) context.Context {
	return context.WithValue(ctx, stopwatchKey{}, s)
}

// Elapsed must be called several times a second.
func (s *Stopwatch) Elapsed() time.Duration { return s.count(0) }

// count takes a change in the number of tasks.
func (s *Stopwatch) count(change int) (elapsed time.Duration) {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.tasks > 0 {
		s.elapsed += min(now.Sub(s.looked), longestStride)
	}
	s.tasks, s.looked = s.tasks+change, now
	return s.elapsed
}
