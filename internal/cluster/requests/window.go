package requests

import (
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	// leastWindow is what a node that has been idle may send at once.
	leastWindow = 64 << 10
	// overheadBytes is about what a change costs beside its command, on the wire and on disk.
	overheadBytes = 64
)

// window bounds the changes in flight to what has been saved in the last timers.Backlog, which is about
// how long they will take. A change that has been sent cannot be refused, and those behind too long a
// backlog would all outwait their clients, however many were saved.
//
// It binds only while changes take that long. Otherwise it doubles with each round trip.
type window struct {
	now      time.Duration
	inFlight int
	// longInFlight is the part of that which needed admission.
	longInFlight int
	// saved is the bytes that have been, each fading with the time constant timers.Backlog.
	saved float64
	// took is how long the last answer did. moved is when that came, or when sending began after a rest.
	took, moved time.Duration
}

func (w *window) tick(now time.Duration) {
	w.saved *= math.Exp(-float64(now-w.now) / float64(timers.Backlog))
	w.now = now
}

// room returns the bytes that may be sent. The last change may overrun it, so that none is too large.
func (w *window) room() int { return w.size() - w.inFlight }

func (w *window) size() int { return max(leastWindow, int(w.saved)) }

// congested reports whether the window is full, and will not soon open.
func (w *window) congested() bool {
	return w.room() <= 0 && max(w.took, w.now-w.moved) >= timers.Congested
}

func (w *window) sent(r *Request) {
	if w.inFlight == 0 {
		w.took, w.moved = 0, w.now
	}
	w.inFlight, r.sentAt = w.inFlight+r.cost(), w.now
	w.longInFlight += r.longCost()
}

func (w *window) left(r *Request, saved bool) {
	w.longInFlight -= r.longCost()
	if w.inFlight -= r.cost(); saved && r.cost() > 0 {
		w.saved, w.took, w.moved = w.saved+float64(r.cost()), w.now-r.sentAt, w.now
	}
}

// cost is zero for a request that never waits for the window: a read, an operator's transfer or removal,
// and the leader's own maintenance, which clients must not starve.
func (r *Request) cost() int {
	if size := len(r.Op.GetCommand()); size > 0 && !r.OwnWork() {
		return size + overheadBytes
	}
	return 0
}

// longCost is zero for a request that needs no Admission. One that a peer has relayed has had it.
func (r *Request) longCost() int {
	if cost := r.cost(); cost >= leastWindow && !r.Relayed {
		return cost
	}
	return 0
}
