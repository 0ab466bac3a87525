package ingest

import (
	"slices"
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
	// A write has its place for arrivalTime while its body arrives. So a slow client, or a length that is only announced, keeps nobody out.
	arrivalTime = time.Second
	// A writer that has held nothing for turnMemory cannot tell whether the cause of its bound, such as an outage, has passed.
	// So for wakingTime after that, a write with no room waits for the outcomes of the first few, which may widen it.
	wakingTime = 700 * time.Millisecond
)

var errNoRoom = model.Refuse(model.Overloaded, "this writer holds as many points as it can save in time")

// room holds a writer's unanswered writes within a bound, and shares that among their senders.
type room struct {
	cores      model.Cores
	rollupsLag func() bool
	lane       lane

	mu    sync.Mutex
	bound bound
	// held adds up what the tickets are charged.
	held    int64
	senders map[sender]*share
	outside outside
	offers  offers
	// shared is when it last had several senders.
	shared time.Time
	// It last gave a place back at left, and is waking until awake. Each outcome closes ended, and makes another.
	left, awake time.Time
	ended       chan struct{}
	// These are the steps that are under way, oldest first.
	arrivals, waits []*ticket
	flushes         []*flushing
}

// share is what one sender holds.
type share struct {
	bytes  int64
	writes int
	// flooded is when it was last seen to flood.
	flooded time.Time
	// inLine has an element for each of its writes that waits for a core, or has one, and atMemory for the one that waits for memory.
	inLine, atMemory chan struct{}
}

// outside is the place of one write beside the room, so that none is too large, and none that hangs keeps all others out.
type outside struct {
	ticket *ticket
	// last has had the place, and another sender last asked for it in vain at wanted.
	last   sender
	wanted time.Time
}

// ticket is the place of one write, from its headers until it is answered. Its room's lock guards it.
type ticket struct {
	stay
	room   *room
	sender sender
	share  *share
	// charged is what it counts for in the room.
	charged int64
	// waiting is when it began to wait for its body, or for a core.
	waiting time.Time
	// ended is set while it has no place.
	arrived, ended bool
}

func newRoom(cores model.Cores, rollupsLag func() bool) *room {
	return &room{cores: cores, rollupsLag: rollupsLag, senders: map[sender]*share{}, ended: make(chan struct{})}
}

// admit returns a ticket that must be ended. It comes before the body, which costs a third as much to keep as to parse.
func (r *room) admit(from sender, announced int64) (*ticket, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := &ticket{room: r, sender: from}
	if err := r.seat(t, announced); err != nil {
		return nil, err
	}
	t.waiting, r.arrivals = time.Now(), append(r.arrivals, t)
	return t, nil
}

// arrive judges a write anew if it has lost its place, or is larger than it announced.
func (t *ticket) arrive(bytes int64) error {
	r := t.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrivals = without(r.arrivals, t)
	if t.ended || bytes != t.bytes {
		r.unseat(t)
		if err := r.seat(t, bytes); err != nil {
			return err
		}
	}
	t.stay, t.arrived = r.bound.begin(time.Now(), bytes), true
	return nil
}

// seat may give up the lock for a while.
func (r *room) seat(t *ticket, bytes int64) error {
	if r.offers.add(t.sender, bytes); r.rollupsLag() && r.givesWay(t.sender) {
		return errRollupsLag
	}
	if now := time.Now(); r.bound.holds(now) && len(r.senders) == 0 && now.Sub(r.left) > turnMemory {
		r.awake = now.Add(wakingTime)
	}
	inside, err := r.place(time.Now(), t.sender, bytes)
	for until := r.awake; err != nil && time.Now().Before(until); {
		r.awaitOutcome(until)
		inside, err = r.place(time.Now(), t.sender, bytes)
	}
	if err != nil {
		return err
	}
	if r.senders[t.sender] == nil {
		r.senders[t.sender] = &share{inLine: make(chan struct{}, placesPerCore*r.cores.Size()), atMemory: make(chan struct{}, 1)}
	}
	t.share, t.bytes, t.ended = r.senders[t.sender], bytes, false
	t.share.bytes += bytes
	t.share.writes++
	if r.charge(t, bytes); !inside {
		r.moveOutside(t)
	}
	return nil
}

func (r *room) awaitOutcome(until time.Time) {
	ended := r.ended
	r.mu.Unlock()
	defer r.mu.Lock()
	select {
	case <-ended:
	case <-time.After(time.Until(until)):
	}
}

func (r *room) unseat(t *ticket) {
	if t.ended {
		return
	}
	r.charge(t, 0)
	r.left = time.Now()
	if t.ended = true; r.outside.ticket == t {
		r.outside.ticket = nil
	}
	t.share.bytes -= t.bytes
	if t.share.writes--; t.share.writes == 0 {
		delete(r.senders, t.sender)
	}
}

func without(tickets []*ticket, t *ticket) []*ticket {
	return slices.DeleteFunc(tickets, func(other *ticket) bool { return other == t })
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
	r.unseat(t)
	if t.arrived {
		r.bound.end(time.Now(), t.stay, saved)
	} else {
		r.arrivals = without(r.arrivals, t)
	}
	close(r.ended)
	r.ended = make(chan struct{})
}
