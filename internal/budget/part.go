package budget

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// Part implements model.Memory. The budget's lock guards its fields.
type Part struct {
	budget *Budget
	kind   kind
	share  share
	// forJobs is set in the jobParts.
	forJobs bool

	keeps, most, held int64
	// large is what the large reservations hold, and tables what those of each table do. Neither may take
	// more than size, so that a backlog leaves room for the small task of another table.
	large  int64
	tables map[string]int64
	// excess is what reservations hold beyond size. It counts against the commons, but not against most.
	excess int64
	// bulk is what the large reservations hold now, which may be more or less than they were granted.
	bulk int64
	// awaited is set while a waiter lacks only room. No later task of the part passes it, unless that is modest.
	awaited          bool
	waiting, refused int64
}

// Size implements model.Memory.
func (p *Part) Size() int64 {
	p.budget.mu.Lock()
	defer p.budget.mu.Unlock()
	return p.size()
}

// Usage returns what the part holds, and the most that it may.
func (p *Part) Usage() (held, limit int64) {
	p.budget.mu.Lock()
	defer p.budget.mu.Unlock()
	return p.held, p.limit()
}

// Held is the first result of Usage.
func (p *Part) Held() int64 {
	held, _ := p.Usage()
	return held
}

// Limit is the second result of Usage.
func (p *Part) Limit() int64 {
	_, limit := p.Usage()
	return limit
}

// reach is what the part could hold if it had all of the commons.
func (p *Part) reach() int64 { return p.keeps + max(p.budget.commons-p.budget.standing, 0) }

func (p *Part) limit() int64 {
	if p.kind == standing || p.kind == spare {
		return p.most
	}
	return min(p.most, p.reach())
}

func (p *Part) size() int64 { return p.limit() * 3 / 4 }

// borrowed returns what the part would owe to the commons with more bytes.
func (p *Part) borrowed(more int64) int64 {
	if p.kind == standing || p.kind == spare {
		return 0
	}
	return max(p.held+more-p.keeps, 0)
}

// commonsHas reports whether the commons can cover more bytes.
func (p *Part) commonsHas(bytes int64) bool {
	b, loan := p.budget, p.borrowed(bytes)-p.borrowed(0)
	return loan == 0 || b.borrowed+loan <= b.commons-b.standing && (!b.awaited || p.kind == step)
}

// modest reports whether a small job may take more bytes at once. A large job may hold all else for minutes, and more
// than that if the room has shrunk. The small ones take nothing that a waiter needs: once the large ones have ended,
// they hold no more than their part keeps, or than its largest job leaves.
func (r *Reservation) modest(bytes int64) bool {
	p := r.Part
	return p.forJobs && !r.large && p.held-p.bulk+bytes <= min(p.keeps, p.limit()/4)
}

func (r *Reservation) add(bytes int64) {
	r.bytes += bytes
	if r.large {
		r.Part.bulk += bytes
	}
	r.Part.add(bytes)
}

func (p *Part) add(bytes int64) {
	b := p.budget
	if b.borrowed += p.borrowed(bytes) - p.borrowed(0); p.kind == standing {
		b.standing += bytes
	}
	p.held, b.held = p.held+bytes, b.held+bytes
	b.peak = max(b.peak, b.held)
}

// Empty implements model.Memory.
func (p *Part) Empty() model.Reservation { return &Reservation{Part: p} }

// waiter is a call of Reserve.
type waiter struct {
	*Reservation
	wants   int64
	granted chan struct{}
	// seen is when the search for shortages first found it waiting.
	seen time.Time
}

// Reserve implements model.Memory.
func (p *Part) Reserve(ctx context.Context, table string, bytes int64) (model.Reservation, error) {
	b, w := p.budget, &waiter{Reservation: &Reservation{Part: p, table: table}, wants: bytes, granted: make(chan struct{})}
	b.mu.Lock()
	if free := max(b.heap-b.resident, b.room); bytes > free {
		p.refused++
		b.mu.Unlock()
		return nil, model.Refuse(model.Overloaded, "the task needs %d MiB of memory, and this node has %d MiB for work", bytes>>20, free>>20)
	}
	b.waiters, p.waiting = append(b.waiters, w), p.waiting+1
	b.dispatch()
	b.mu.Unlock()
	select {
	case <-w.granted:
		b.brake.pass(bytes)
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.unlockAndEvict()
	if i := slices.Index(b.waiters, w); i >= 0 {
		b.waiters, p.waiting, p.refused = slices.Delete(b.waiters, i, i+1), p.waiting-1, p.refused+1
		b.dispatch()
		return nil, context.Cause(ctx)
	}
	return w.Reservation, nil
}

// dispatch grants what it can, in order of arrival.
//
// Every waiter is granted in the end. It is charged less than its part could hold alone, and once it is the
// first to lack room, nothing that came later takes any of what it needs. Only one with an overdraft also needs a lull.
func (b *Budget) dispatch() {
	b.awaited = false
	for _, p := range b.parts {
		p.awaited = false
	}
	held := map[backlog]bool{}
	b.waiters = slices.DeleteFunc(b.waiters, func(w *waiter) bool {
		granted := !w.inBacklog(held) && w.grant()
		if granted {
			w.Part.waiting--
			close(w.granted)
		}
		return granted
	})
}

// backlog is the waiters of a part that name one table, or else those that are large.
type backlog struct {
	part  *Part
	table string
}

func (w *waiter) isLarge() bool { return w.Part.kind == work && w.wants > w.Part.limit()/8 }

// inBacklog reports whether the waiter's table, or the large reservations, have all that they may. It then stands
// aside for other waiters, and marks that backlog as held so that the later ones in it keep their order.
func (w *waiter) inBacklog(held map[backlog]bool) bool {
	p := w.Part
	full := func(key backlog, has int64) bool {
		if has > 0 && has+w.wants > p.size() {
			held[key] = true
		}
		return held[key]
	}
	return w.table != "" && full(backlog{p, w.table}, p.tables[w.table]) || w.isLarge() && full(backlog{part: p}, p.large)
}

func (w *waiter) grant() bool {
	p := w.Part
	bytes := min(w.wants, p.reach()-p.limit()/4)
	excess := max(bytes-p.size(), 0)
	w.large = w.isLarge()
	switch {
	case w.modest(bytes):
	case p.awaited:
		return false
	case p.kind == step && p.held == 0:
	case p.held-p.excess+bytes-excess > p.limit():
		p.awaited = true
		return false
	case !p.commonsHas(bytes), bytes < w.wants && !p.budget.idle(w.wants):
		p.awaited, p.budget.awaited = true, p.budget.awaited || p.kind == work
		return false
	}
	w.reserved, w.excess = bytes, excess
	w.overdraft = w.wants - bytes
	w.count(1)
	w.add(bytes)
	return true
}

// idle reports whether other work leaves so many bytes of the room unused, or holds too little to matter.
func (b *Budget) idle(bytes int64) bool {
	used := b.held
	for _, p := range b.parts {
		if p.kind == spare || p.kind == standing {
			used -= p.held
		}
	}
	return used+bytes <= b.room || used <= b.room/leastRoomFraction
}

// Reservation implements model.Reservation. The zero value with a Part is an empty one.
type Reservation struct {
	Part  *Part
	bytes int64
	// The rest describes what Reserve granted.
	table            string
	large            bool
	reserved, excess int64
	// overdraft is what was asked for beyond all that the part can reach. The task uses it all the same, so it counts
	// as held, and caches give way to it. It comes out of what other parts keep and leave idle.
	overdraft int64
}

// count adds what was granted to the budget and the part's backlogs, or with -1 takes it out.
func (r *Reservation) count(sign int64) {
	p := r.Part
	p.budget.held += sign * r.overdraft
	p.excess += sign * r.excess
	if r.large {
		p.large += sign * r.reserved
	}
	if r.table != "" {
		if p.tables[r.table] += sign * r.reserved; p.tables[r.table] == 0 {
			delete(p.tables, r.table)
		}
	}
}

// Bytes implements model.Reservation.
func (r *Reservation) Bytes() int64 { return r.bytes }

// Grow implements model.Reservation. Work that has its part to itself may take all of the commons, so that
// a small node still serves the largest request, if only one at a time.
func (r *Reservation) Grow(bytes int64) bool {
	if bytes == 0 {
		return true
	}
	p := r.Part
	p.budget.brake.pass(bytes)
	p.budget.mu.Lock()
	defer p.budget.unlockAndEvict()
	alone := p.kind == work && p.held-r.bytes <= p.limit()/8 && r.bytes+bytes > p.limit()/2
	passes := p.awaited && r.reserved == 0 // One that was granted came before the waiters.
	crowds := p.kind == spare && p.held+bytes > p.unclaimed()
	lacksRoom := !p.commonsHas(bytes) || p.held-p.excess+bytes > p.limit() && !alone
	if (passes || crowds || lacksRoom) && !r.modest(bytes) {
		p.refused++
		return false
	}
	r.add(bytes)
	return true
}

// GrowSmall is Grow, but always lets the reservation reach a small size, so that a node that is full can still be asked why.
func (r *Reservation) GrowSmall(bytes, small int64) bool {
	if r.bytes+bytes > small {
		return r.Grow(bytes)
	}
	r.Force(bytes)
	return true
}

// Force counts memory that is in use whether there is room or not. Negative bytes give some back.
func (r *Reservation) Force(bytes int64) {
	if bytes == 0 {
		return
	}
	r.Part.budget.mu.Lock()
	defer r.Part.budget.unlockAndEvict()
	r.resize(bytes)
}

// Shrink implements model.Reservation.
func (r *Reservation) Shrink(bytes int64) { r.Force(-bytes) }

// Release implements model.Reservation.
func (r *Reservation) Release() {
	if r.bytes == 0 && r.reserved == 0 {
		return
	}
	r.Part.budget.mu.Lock()
	defer r.Part.budget.mu.Unlock()
	r.count(-1)
	r.reserved, r.excess, r.overdraft = 0, 0, 0
	r.resize(-r.bytes)
	r.large = false
}

// resize looks at the waiters only if it may have helped one, since every request to the node comes this way.
func (r *Reservation) resize(by int64) {
	p := r.Part
	helps := by < 0 && len(p.budget.waiters) > 0 && (p.waiting > 0 || p.borrowed(0) > 0 || p.budget.awaited)
	r.add(by)
	if helps {
		p.budget.dispatch()
	}
}
