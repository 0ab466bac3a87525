package ingest

import "time"

// The room gives a light sender its place, but its files would still wait for a flood's, in their flush and on their way
// to the store. So the writes of a flood are flushed apart, with few uploads at once, which take one turn together.

const (
	// A sender floods if it has floodWrites unanswered, and over a floodFraction of all such bytes, while it is being held up.
	floodWrites, floodFraction = 4, 4
	// A flood's pause is half the age of its oldest upload, up to floodPause. That keeps the link busy with two or three flushes.
	floodPause = time.Second
	// Another sender is expected back for so long.
	companyMemory = 10 * time.Minute
	// floodTurn is no folder's name.
	floodTurn = "/flood"
)

// floods reports whether a write is to be kept out of the way of other senders. With none, that would only delay it.
func (t *ticket) floods() bool {
	r, s := t.room, t.share
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if len(r.senders) > 1 {
		r.shared = now
	}
	heavy := s.writes >= floodWrites && s.bytes > r.bound.held/floodFraction
	if heavy && now.Sub(r.shared) < companyMemory && (r.bound.holds(now) || r.holdsUp(now, s)) {
		s.flooded = now
	}
	return now.Sub(s.flooded) < turnMemory
}

// holdsUp reports whether a sender has a write in a flush that has taken slowWait. One that was overtaken is slow by chance.
func (r *room) holdsUp(now time.Time, s *share) bool {
	for _, f := range r.flushes {
		if now.Sub(f.began) < slowWait {
			break
		}
		for _, t := range f.tickets {
			if t.share == s && !f.overtaken {
				return true
			}
		}
	}
	return false
}

// pauseOfFloods also reports whether any flood has a flush under way.
func (r *room) pauseOfFloods() (pause time.Duration, flooding bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.flushes {
		if flooding = flooding || f.floods; f.floods && !f.encoded.IsZero() && !f.overtaken {
			pause = max(pause, time.Since(f.encoded)/2)
		}
	}
	return min(pause, floodPause), flooding
}
