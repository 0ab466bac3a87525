package replica

import (
	"slices"
	"time"
)

const (
	// minGap is many times the leader's interval between two readings of the clock.
	minGap  = 2 * time.Second
	maxGaps = 16
)

// Gap is a time within one term in which the log did not move, as when every writer is frozen. Instants are
// Unix nanoseconds. The roster records only the gaps between terms.
type Gap struct {
	Term         uint64
	Since, Until int64
}

// reading is one of the clock, with the term that made it.
type reading struct {
	term uint64
	wall int64
}

// noteGap looks at the clock after an entry of a term.
func (r *Replica) noteGap(term uint64) {
	last, wall := r.ticked, r.state.Clock().Wall
	if wall == last.wall {
		return
	}
	if r.ticked = (reading{term, wall}); term == last.term && last.wall != 0 && wall-last.wall > int64(minGap) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.gaps = append(slices.Clone(r.gaps[max(0, len(r.gaps)+1-maxGaps):]), Gap{term, last.wall, wall})
	}
}

// Gaps returns the latest among the entries that this process has applied, oldest first. The caller must not change them.
func (r *Replica) Gaps() []Gap {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.gaps
}
