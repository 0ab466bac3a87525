package budget

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A node is short of something if it was so in shortSeconds of the last 16. One burst is no shortage.
	shortSeconds = 5
	// A request that waits shortBacklog for a core is close to being refused.
	shortBacklog = 300 * time.Millisecond
	// Maintenance is never refused for want of memory, and is short of it once a job has waited for longWait.
	longWait = 10 * time.Second

	catalogMemory = "memory for the catalog"
)

// shortages has, for each thing that clients need, a bit for each recent second in which it ran short.
// The budget's lock guards it.
type shortages struct {
	seconds map[string]uint16
	second  time.Time
	refused map[model.Part]int64
}

// noteShortages must be called several times a second.
func (b *Budget) noteShortages(now time.Time) {
	waits := map[string]time.Duration{"cores for writes": b.Cores(model.IngestWork).Backlog(), "cores for queries": b.Cores(model.QueryWork).Backlog()}
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.shortages
	if now.Sub(s.second) >= time.Second {
		s.second = now
		for name := range s.seconds {
			s.seconds[name] <<= 1
		}
	}
	for name, wait := range waits {
		if wait > shortBacklog {
			s.seconds[name] |= 1
		}
	}
	if b.cramped() {
		s.seconds[catalogMemory] |= 1
	}
	for _, name := range []model.Part{model.IngestMemory, model.QueryMemory, Requests, Reads, Replies} {
		if refused := b.parts[name].refused; refused > s.refused[name] {
			s.refused[name] = refused
			s.seconds["memory for "+string(name)] |= 1
		}
	}
	for _, name := range jobParts {
		if b.parts[name].holdsUpATable(now) {
			s.seconds["memory for "+string(name)] |= 1
		}
	}
}

// holdsUpATable reports whether a task has long been waiting, and not just behind those of its own table.
func (p *Part) holdsUpATable(now time.Time) (found bool) {
	for _, w := range p.budget.waiters {
		if w.seen.IsZero() {
			w.seen = now
		}
		found = found || w.Part == p && p.tables[w.table] == 0 && now.Sub(w.seen) >= longWait
	}
	return found
}

// Full reports whether the node is Cramped, and not just for a moment, so that its catalog must not grow.
func (b *Budget) Full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cramped() && bits.OnesCount16(b.shortages.seconds[catalogMemory]) >= shortSeconds
}

// Shortages names what the node has lately lacked for its clients' requests, such as "memory for ingest".
func (b *Budget) Shortages() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.shortages.seconds)), func(name string) bool {
		return bits.OnesCount16(b.shortages.seconds[name]) < shortSeconds
	})
}
