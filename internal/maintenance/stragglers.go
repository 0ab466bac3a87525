package maintenance

import (
	"sync"
	"time"
)

// stragglers tells which parts of one window are slow by chance. It goes by the other parts, so a store or a link that is slow
// for all of them has none. It is safe for concurrent use.
type stragglers struct {
	mu    sync.Mutex
	begun int
	took  []time.Duration
}

func (s *stragglers) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begun++
}

func (s *stragglers) answered(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took = append(s.took, took)
}

// include reports whether a third of the parts, and two at least, were answered in less than one has waited.
func (s *stragglers) include(waited time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	quicker := 0
	for _, took := range s.took {
		if took < waited {
			quicker++
		}
	}
	return quicker >= 2 && 3*quicker >= s.begun
}
