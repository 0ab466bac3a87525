package ingest

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A write is slow if its flush takes over slowFlush to be encoded and uploaded. The wait for a core has a
	// bound of its own. The rest is the log's time and the pause before a flush, which fewer points would not shorten.
	slowFlush = 2 * time.Second
	// While the room has no bound, only a flush of over lateFlush is slow. Telegraf can still be answered after a
	// shorter one, and a store may take that long for an upload of any size.
	lateFlush = 4 * time.Second
	// leastRoom is what a writer may hold that has confirmed nothing.
	leastRoom = 64 << 10
	// A quick write widens the room by at most this share of its size. The first flushes on an empty link are all quick.
	mostGain = 0.25
	// A sender gets no more while it holds over shareOfFree times the free room. So one that floods leaves a fifth.
	shareOfFree = 4
	// The room has no bound once no write has been slow or refused for this long. That outlasts an agent's wait for its next attempt.
	pressureMemory = 30 * time.Second
	// A bound that leaves time for under fewestWrites at once is taken to be in vain.
	fewestWrites = 3
	// A bound that returns within mistakeShows of being lifted is not lifted again for mistakeMemory.
	mistakeShows, mistakeMemory = 3 * lateFlush, 2 * time.Minute
	// turnMemory is how long a sender that was refused is expected back.
	turnMemory = 2 * time.Second
)

var errNoRoom = model.Refuse(model.Overloaded, "this writer holds as many points as it has lately saved in 2 s")

// room admits points by how their flushes fare, and so sees whatever holds those up.
//
// It has no bound until a write is slow, so that an idle writer takes any burst. It then shrinks to what was confirmed
// meanwhile, which is about what can be confirmed in time. Each write that is quick widens it again.
type room struct {
	mu sync.Mutex
	// size holds only within pressureMemory of pressed.
	size    int64
	pressed time.Time
	// lifted is when a bound was last found to be in vain, and mistaken when one last had to return soon after that.
	lifted, mistaken time.Time
	// confirmed counts all bytes that ever were.
	confirmed int64
	// held adds up what the tickets are charged, and bySender their bytes.
	held     int64
	bySender map[sender]int64
	outside  outside
}

// outside is the place of one write beside the room, so that none is too large, and none that hangs keeps all others out.
type outside struct {
	ticket *ticket
	// last has had the place, and another sender last asked for it in vain at wanted.
	last   sender
	wanted time.Time
}

// ticket is the place of one write, from when its body has arrived until it is answered. Its room's lock guards it.
type ticket struct {
	room   *room
	sender sender
	// bytes is its size as it was sent, and charged what it counts for in the room.
	bytes, charged int64
	// It was admitted at since, when the room had confirmed so many bytes.
	since           time.Time
	confirmedBefore int64
	// heldBefore is what the room then held, if it had a bound.
	heldBefore int64
	// beside is what the room then held in any case.
	beside int64
	// flushTime is what its flushes have taken so far.
	flushTime time.Duration
	// flushBytes counts the writes of its last flush.
	flushBytes int64
	overdue    bool
	ended      bool
}

// check refuses a write that admit would, and takes nothing. It spares keeping the body.
func (r *room) check(from sender, bytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := r.place(from, bytes)
	return err
}

// admit returns a ticket that must be ended.
func (r *room) admit(from sender, bytes int64) (*ticket, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	inside, err := r.place(from, bytes)
	if err != nil {
		return nil, err
	}
	t := &ticket{room: r, sender: from, bytes: bytes, since: time.Now(), confirmedBefore: r.confirmed, beside: r.held}
	if r.isBound(t.since) {
		t.heldBefore = min(r.held, r.size)
	}
	r.bySender[from] += bytes
	if r.charge(t, bytes); !inside {
		r.moveOutside(t)
	}
	return t, nil
}

func (r *room) isBound(now time.Time) bool { return now.Sub(r.pressed) <= pressureMemory }

// slowAfter returns how long a flush may take now.
func (r *room) slowAfter() time.Duration {
	if r.isBound(time.Now()) {
		return slowFlush
	}
	return lateFlush
}

func (r *room) place(from sender, bytes int64) (inside bool, _ error) {
	now := time.Now()
	if !r.isBound(now) || r.fits(r.bySender[from], bytes) {
		return true, nil
	}
	r.pressed = now
	// A smaller write has its chance in the part that a flood leaves free.
	if large := bytes > r.size/(shareOfFree+1); large && r.outside.takes(from, now) {
		return false, nil
	}
	return false, errNoRoom
}

// fits reports whether a sender that holds some bytes may have more. Each has its part of half the room, even
// while a flood still holds what it got before the room shrank.
func (r *room) fits(holds, more int64) bool {
	free, others := r.size-r.held, int64(max(1, len(r.bySender)-1))
	return more <= free && holds <= shareOfFree*free || holds+more <= r.size/2/others
}

// takes lets senders have the place in turns.
func (o *outside) takes(from sender, now time.Time) bool {
	if from == o.last {
		return o.ticket == nil && now.Sub(o.wanted) > turnMemory
	}
	if o.ticket != nil {
		o.wanted = now
	}
	return o.ticket == nil
}

func (r *room) moveOutside(t *ticket) {
	r.outside.ticket, r.outside.last = t, t.sender
	r.charge(t, 0)
}

// charge sets what a ticket counts for in the room.
func (r *room) charge(t *ticket, bytes int64) {
	r.held += bytes - t.charged
	t.charged = bytes
}

func (r *room) shrink(to int64) { r.size, r.pressed = max(to, leastRoom), time.Now() }

// slowedDown answers a slow write with the size that would have been in time. If the writer holds no more than that,
// the write was slow for a cause of its own, such as a table that hangs, and begins no bound.
func (r *room) slowedDown(to int64) (shrunk bool) {
	now := time.Now()
	if !r.isBound(now) && r.held <= max(to, leastRoom) {
		return false
	}
	if now.Sub(r.lifted) < mistakeShows {
		r.mistaken = now
	}
	r.shrink(to)
	return true
}

// boundIsInVain reports whether a write has taken long with little beside it, and yet was not late. No bound makes such
// a store quicker. But the writes may only have been large for a narrow one, and then the bound returns.
func (r *room) boundIsInVain(t *ticket) bool {
	now := time.Now()
	if !r.isBound(now) || now.Sub(r.mistaken) <= mistakeMemory || t.flushTime > lateFlush {
		return false
	}
	writes := 1 + float64(max(t.beside, r.held))/float64(max(t.bytes, leastRoom))
	return t.flushTime.Seconds()/writes > slowFlush.Seconds()/fewestWrites
}

// forget lifts the bound.
func (r *room) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pressed = time.Time{}
}

// flushed records an attempt to encode and upload the write, in a flush of so many bytes.
func (t *ticket) flushed(bytes int64, took time.Duration) {
	t.room.mu.Lock()
	defer t.room.mu.Unlock()
	t.flushBytes = bytes
	t.flushTime += took
}

// underWay says that the flush of some writes has taken so long, and has not ended. To wait for its outcome would be too late.
func (r *room) underWay(flush []*ticket, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if took >= r.slowAfter() {
		r.overdue(flush, took)
	}
}

// givenUp says that the clients of a flush have left after it had taken so long.
func (r *room) givenUp(flush []*ticket, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if took >= slowFlush {
		r.overdue(flush, took)
	}
}

func (r *room) overdue(flush []*ticket, took time.Duration) {
	largest := slices.MaxFunc(flush, func(a, b *ticket) int { return cmp.Compare(a.bytes, b.bytes) })
	if largest.ended || largest.overdue {
		return
	}
	// Flushes that share a store end together, so 2 s may pass with few. A bound that has been learned is only halved.
	inTime := float64(r.confirmed-largest.confirmedBefore) * slowFlush.Seconds() / took.Seconds()
	if !r.slowedDown(max(int64(inTime), largest.heldBefore/2)) {
		return
	}
	largest.overdue = true
	if r.outside.ticket == nil {
		r.moveOutside(largest)
	}
	// Uploads share a link equally, so a large flush would wait behind ever new small ones. It now counts twice.
	for _, t := range flush {
		if !t.ended && t != r.outside.ticket {
			r.charge(t, 2*t.bytes)
		}
	}
}

// end gives the place back. A write that has failed says nothing of the writer's pace.
func (t *ticket) end(saved bool) {
	r := t.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.charge(t, 0)
	if t.ended = true; r.outside.ticket == t {
		r.outside.ticket = nil
	}
	if r.bySender[t.sender] -= t.bytes; r.bySender[t.sender] == 0 {
		delete(r.bySender, t.sender)
	}
	if !saved {
		return
	}
	r.confirmed += t.bytes
	stay := max(time.Since(t.since), time.Millisecond).Seconds()
	switch spare := (r.slowAfter() - t.flushTime).Seconds() / stay; {
	case r.boundIsInVain(t):
		r.pressed, r.lifted = time.Time{}, time.Now()
	case spare < 0:
		// By Little's law, what was confirmed during its stay is about what the writer held, and stays grow with that.
		r.slowedDown(int64(float64(r.confirmed-t.confirmedBefore) * (1 + spare)))
	default:
		// Its flush alone has shown a rate. That brings a small room back in a step or two.
		shown := float64(t.flushBytes) * spare
		r.size = max(r.size+int64(float64(t.bytes)*min(spare, mostGain)), int64(shown))
	}
}
