package ingest

import "time"

const (
	// A write is slow if it waits slowWait for a core, or its flush takes slowFlush to be encoded and uploaded.
	// The rest is the log's time and the pause before a flush, which fewer points would not shorten.
	slowWait, slowFlush = 500 * time.Millisecond, 2 * time.Second
	// A store may take longer for an upload of any size, and Telegraf can still be answered after lateFlush. So only that
	// is slow, unless the store is known to be what holds writes up.
	lateFlush = 4 * time.Second
	// A bound ends once no write has been slow or refused for this long. A flood on a narrow store shows only after lateFlush,
	// so that bound outlasts an agent's wait for its next attempt. One on the cores shows at once.
	storeMemory, coreMemory = 30 * time.Second, 2 * time.Second
	// leastRoom is what a writer may hold that has confirmed nothing.
	leastRoom = 64 << 10
	// A quick write widens the room by at most this share of its size. The first flushes on an empty link are all quick.
	mostGain = 0.25
	// A bound that leaves time for under fewestWrites at once is taken to be in vain. If that proves wrong, none is for mistakeMemory.
	fewestWrites, mistakeMemory = 3, 2 * time.Minute
)

// bound is how many unanswered bytes a writer may hold. It goes by how writes fare, and so sees whatever holds them up.
// It reads no clock and takes no lock.
//
// There is none until a write is slow, so that an idle writer takes any burst. It then shrinks to what was confirmed
// meanwhile, which is about what can be confirmed in time. Each write that is quick widens it again.
type bound struct {
	// size holds until a time.
	size  int64
	until time.Time
	store storeVerdict
	// mistaken is when the store was last wrongly taken to be far.
	mistaken time.Time

	// held is the size of the unanswered writes, and confirmed that of all that were ever saved.
	held, confirmed int64
	// load is the integral of held over the seconds up to loadAt.
	load   float64
	loadAt time.Time
}

// storeVerdict is what the flushes have shown since a bound began.
type storeVerdict int

const (
	unjudged storeVerdict = iota
	// A narrow store takes longer the more it is sent, and a far one takes long anyway.
	narrow
	far
)

// stay is how one write has fared.
type stay struct {
	// bytes is its size as it was sent.
	bytes int64
	// It began at since, when the bound had these counts. The third is zero if there was none.
	since           time.Time
	confirmedBefore int64
	heldBefore      int64
	loadBefore      float64
	// waited is its longest wait for a core, and flushTime what all of its flushes have taken.
	waited, flushTime time.Duration
	// These are of its last flush.
	flushBytes int64
	overtaken  bool
}

func (b *bound) holds(now time.Time) bool { return now.Before(b.until) }

func (b *bound) renew(now time.Time) {
	if b.until = now.Add(storeMemory); b.store == unjudged {
		b.until = now.Add(coreMemory)
	}
}

func (b *bound) shrink(now time.Time, to int64) {
	if !b.holds(now) {
		b.store = unjudged
	}
	b.size = max(to, leastRoom)
	b.renew(now)
}

// patience returns how long a flush may take.
func (b *bound) patience(now time.Time) time.Duration {
	if b.holds(now) && b.store == narrow {
		return slowFlush
	}
	return lateFlush
}

func (b *bound) hold(now time.Time, bytes int64) {
	if b.held > 0 {
		b.load += float64(b.held) * now.Sub(b.loadAt).Seconds()
	}
	b.held, b.loadAt = b.held+bytes, now
}

func (b *bound) begin(now time.Time, bytes int64) stay {
	s := stay{bytes: bytes, since: now, confirmedBefore: b.confirmed}
	if b.holds(now) {
		s.heldBefore = min(b.held, b.size)
	}
	b.hold(now, bytes)
	s.loadBefore = b.load
	return s
}

// waiting takes the longest wait for a core that is under way. One that is slow lets the writer take no more than it
// holds, until the outcomes say how much that should be.
func (b *bound) waiting(now time.Time, longest time.Duration) {
	if longest >= slowWait && !b.holds(now) {
		b.shrink(now, b.held)
	}
}

// flushing takes a slow flush that has no outcome yet, by its largest write.
func (b *bound) flushing(now time.Time, s stay, took time.Duration) (shrunk bool) {
	// Flushes that share a store end together, so 2 s may pass with few. A bound that has been learned is only halved.
	inTime := float64(b.confirmed-s.confirmedBefore) * slowFlush.Seconds() / took.Seconds()
	return b.narrowTo(now, max(int64(inTime), s.heldBefore/2))
}

// narrowTo answers a slow flush with the size that would have been in time. If the writer holds no more than that,
// the flush was slow for a cause of its own, such as a table that hangs, and begins no bound.
func (b *bound) narrowTo(now time.Time, size int64) (shrunk bool) {
	if !b.holds(now) && b.held <= max(size, leastRoom) {
		return false
	}
	if b.shrink(now, size); b.store == far {
		b.mistaken = now
	}
	b.store = narrow
	b.renew(now)
	return true
}

// end takes a write's outcome. One that has failed says nothing of the writer's pace.
func (b *bound) end(now time.Time, s stay, saved bool) {
	if b.hold(now, -s.bytes); !saved {
		return
	}
	b.confirmed += s.bytes
	length := max(now.Sub(s.since), time.Millisecond).Seconds()
	// By Little's law, what was confirmed during its stay is about what the writer held, and stays grow with that.
	inTime := func(spare time.Duration) int64 {
		return int64(float64(b.confirmed-s.confirmedBefore) * (1 + spare.Seconds()/length))
	}
	switch spare := b.patience(now) - s.flushTime; {
	case b.isInVain(now, s, (b.load-s.loadBefore)/length):
		b.store, b.size = far, b.size+2*s.bytes
	case spare < 0:
		b.narrowTo(now, inTime(spare))
	case s.waited > slowWait && b.holds(now):
		b.shrink(now, inTime(slowWait-s.waited))
	default:
		b.widen(s, spare.Seconds()/length)
	}
}

// isInVain reports whether a flush has taken long though it was overtaken or the writer held little, and yet was not late.
// No bound makes such a store quicker. But the writes may only have been large for a narrow one.
func (b *bound) isInVain(now time.Time, s stay, meanHeld float64) bool {
	if !b.holds(now) || b.store == unjudged || now.Sub(b.mistaken) <= mistakeMemory || s.flushTime > lateFlush {
		return false
	}
	writes := 1 + (meanHeld-float64(s.bytes))/float64(max(s.bytes, leastRoom))
	return s.overtaken && s.flushTime > slowFlush || s.flushTime.Seconds()/writes > slowFlush.Seconds()/fewestWrites
}

// widen takes a write that could have stayed longer by a share.
func (b *bound) widen(s stay, spare float64) {
	gain := min(spare, mostGain)
	if b.store == far {
		gain = min(spare, 1)
	}
	// Its flush alone has shown a rate. That brings a small room back in a step or two.
	b.size = max(b.size+int64(float64(s.bytes)*gain), int64(float64(s.flushBytes)*spare))
}
