package ingest

import (
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// A sender gets no more while it holds over shareOfFree times the free room. So one that floods leaves a fifth.
	shareOfFree = 4
	// turnMemory is how long a sender that was refused is expected back.
	turnMemory = 2 * time.Second
	// A sender has up to placesPerCore writes in the line for the cores, so another's waits behind only a few.
	placesPerCore = 2
)

var errNoRoom = model.Refuse(model.Overloaded, "this writer holds as many points as it can save in time")

// room holds a writer's unanswered writes within a bound, and shares that among their senders.
type room struct {
	cores model.Cores

	mu    sync.Mutex
	bound bound
	// held adds up what the tickets are charged.
	held    int64
	senders map[sender]*share
	outside outside
	// waits and flushes are the steps that are under way, oldest first.
	waits   []*ticket
	flushes []*flushing
}

// share is what one sender holds.
type share struct {
	bytes int64
	// inLine has an element for each of its writes that waits for a core, or has one.
	inLine chan struct{}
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
	stay
	room   *room
	sender sender
	share  *share
	// charged is what it counts for in the room.
	charged int64
	// waiting is when it began to wait for a core.
	waiting time.Time
	ended   bool
}

func newRoom(cores model.Cores) *room { return &room{cores: cores, senders: map[sender]*share{}} }

// check refuses a write that admit would, and takes nothing. It spares keeping the body.
func (r *room) check(from sender, bytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := r.place(time.Now(), from, bytes)
	return err
}

// admit returns a ticket that must be ended.
func (r *room) admit(from sender, bytes int64) (*ticket, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	inside, err := r.place(now, from, bytes)
	if err != nil {
		return nil, err
	}
	if r.senders[from] == nil {
		r.senders[from] = &share{inLine: make(chan struct{}, placesPerCore*r.cores.Size())}
	}
	t := &ticket{stay: r.bound.begin(now, bytes), room: r, sender: from, share: r.senders[from]}
	t.share.bytes += bytes
	if r.charge(t, bytes); !inside {
		r.moveOutside(t)
	}
	return t, nil
}

func (r *room) place(now time.Time, from sender, bytes int64) (inside bool, _ error) {
	r.noteSlowSteps(now)
	if !r.bound.holds(now) || r.fits(from, bytes) {
		return true, nil
	}
	r.bound.renew(now)
	// A smaller write has its chance in the part that a flood leaves free.
	if large := bytes > r.bound.size/(shareOfFree+1); large && r.outside.takes(from, now) {
		return false, nil
	}
	return false, errNoRoom
}

// fits reports whether a sender may have more bytes. Each has its part of half the room, even
// while a flood still holds what it got before the room shrank.
func (r *room) fits(from sender, more int64) bool {
	var holds int64
	if share := r.senders[from]; share != nil {
		holds = share.bytes
	}
	free, others := r.bound.size-r.held, int64(max(1, len(r.senders)-1))
	return more <= free && holds <= shareOfFree*free || holds+more <= r.bound.size/2/others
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

// forget lifts the bound.
func (r *room) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bound.until = time.Time{}
}

// end gives the place back.
func (t *ticket) end(saved bool) {
	r := t.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.charge(t, 0)
	if t.ended = true; r.outside.ticket == t {
		r.outside.ticket = nil
	}
	if t.share.bytes -= t.bytes; t.share.bytes == 0 {
		delete(r.senders, t.sender)
	}
	r.bound.end(time.Now(), t.stay, saved)
}
