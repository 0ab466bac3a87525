package ingest

import (
	"slices"
	"time"
)

// The room gives a light sender its place, but its files would still wait for a flood's: in their flush, on the link and
// in the node's queue. So the writes of a flood are flushed apart. Its uploads keep to a lane, and take one turn together.

const (
	// A sender is heavy if it has heavyWrites unanswered, and over a heavyFraction of all such bytes.
	heavyWrites, heavyFraction = 4, 4
	// It floods once the room has a bound, or one of its flushes has taken floodFlush.
	floodFlush = 250 * time.Millisecond
	// Another sender is expected back for so long.
	companyMemory = 10 * time.Minute
	// floodTurn is no folder's name.
	floodTurn = "/flood"
)

// weight is how much a write's sender asks of the writer. That of a flush is the most of its writes'.
type weight int

const (
	light weight = iota
	heavy
	flooding
)

// weigh finds no flood on a writer with one sender, where nobody would gain by it.
func (t *ticket) weigh() weight {
	r, s := t.room, t.share
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if len(r.senders) > 1 {
		r.shared = now
	}
	isHeavy := s.writes >= heavyWrites && s.bytes > r.bound.held/heavyFraction
	if isHeavy && now.Sub(r.shared) < companyMemory && (r.bound.holds(now) || r.holdsUp(now, s)) {
		s.flooded = now
	}
	switch {
	case now.Sub(s.flooded) < turnMemory:
		return flooding
	case isHeavy:
		return heavy
	}
	return light
}

// holdsUp reports whether a sender has a write in a flush that has taken floodFlush. One that was overtaken is slow by chance.
func (r *room) holdsUp(now time.Time, s *share) bool {
	return slices.ContainsFunc(r.flushes, func(f *flushing) bool {
		return now.Sub(f.began) >= floodFlush && !f.overtaken && slices.ContainsFunc(f.tickets, func(t *ticket) bool { return t.share == s })
	})
}

// isFlooded reports whether a flood has a flush under way.
func (r *room) isFlooded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.flushes, func(f *flushing) bool { return f.weight == flooding })
}
