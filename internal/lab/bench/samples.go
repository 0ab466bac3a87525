package bench

import (
	"math"
	"slices"
	"sync"
	"time"
)

// samples holds every measured duration, so its quantiles are exact.
type samples struct {
	mu     sync.Mutex
	values []time.Duration
}

func (s *samples) add(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values = append(s.values, d)
}

// time adds how long a function took.
func (s *samples) time(do func() error) error {
	began := time.Now()
	err := do()
	s.add(time.Since(began))
	return err
}

func (s *samples) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values = nil
}

func (s *samples) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.values)
}

// quantile returns the smallest sample that a share q of them do not exceed, or 0 if there is none.
func (s *samples) quantile(q float64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.values) == 0 {
		return 0
	}
	slices.Sort(s.values)
	return s.values[max(0, int(math.Ceil(q*float64(len(s.values))))-1)]
}

func (s *samples) median() time.Duration { return s.quantile(0.5) }
func (s *samples) p99() time.Duration    { return s.quantile(0.99) }
func (s *samples) worst() time.Duration  { return s.quantile(1) }
