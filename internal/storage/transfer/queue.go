package transfer

import (
	"container/list"
	"time"
)

const (
	// leastSlots is what a class may always use, however many requests of the others hang.
	leastSlots = 2
	// A flow is failing once its repeats have cost so many tokens since the last that worked.
	failingCost = 5
)

// queue decides which request is sent next. It does no I/O, reads no clock and takes no lock.
//
// A request under way holds a slot. Nothing is set aside for anyone. Instead a class may hold three times as many
// slots as it leaves free, and one table as many as its class has left. So work that is alone gets a large share, and
// work that hangs always leaves some for the rest.
type queue struct {
	slots, inFlight int
	lanes           [classes][directions]lane
	limiters        [directions]limiter
	budget          budget
	largeCopies     largeCopies
	// last is the class that was last served in each direction, of those that take turns.
	last [directions]Class
	// archiveWent is set if the archive has been served since.
	archiveWent [directions]bool
}

// lane is the requests of one class in one direction.
type lane struct {
	class             Class
	direction         direction
	waiting, inFlight int
	flows             map[string]*flow
	// turns holds the flows that have a request waiting, the next to be served first.
	turns  list.List
	window window
	// answered is when the store last answered one of its requests.
	answered time.Time
	// earlySpent is how far its early copies have drawn on their reserve.
	earlySpent float64
}

// flow is the requests of one table in a lane. It lives for as long as it has calls.
type flow struct {
	lane            *lane
	table           string
	calls, inFlight int
	// vain is what its repeats have cost since the last that worked.
	vain float64
	// Repeats go before first requests, and those of the oldest call before the others, so that begun work ends.
	repeats, firsts list.List
	turn            *list.Element
}

// ticket is one request's place in the queue, and then its slot.
type ticket struct {
	flow *flow
	// call numbers the calls in the order that they began.
	call uint64
	// cost is zero for a first request. A copy runs beside a request that is under way.
	cost   float64
	isCopy bool
	place  *list.Element

	granted bool
	sent    time.Time
	// crowded is set on a copy for which there was no slot. It must end the request whose slot it takes. A copy never
	// waits for a slot: lost requests collect until they hold every one, and only copies end them.
	crowded bool
	// beside is how many requests of its lane were under way when it was granted. It was alone if none was its flow's.
	beside int
	alone  bool
	// alarm, unless it is zero, is when its owner must call dispatch, which nothing else might do by then.
	alarm time.Time
	wake  func()
}

func newQueue(slots int) *queue {
	q := &queue{slots: slots, last: [directions]Class{Trial, Trial}}
	for class := range Class(classes) {
		for d := range direction(directions) {
			q.lanes[class][d] = lane{class: class, direction: d, flows: map[string]*flow{}, window: window{size: firstWindow}}
		}
	}
	return q
}

// open returns the flow of a new call, which must be closed.
func (q *queue) open(class Class, d direction, table string) *flow {
	l := &q.lanes[class][d]
	if l.flows[table] == nil {
		l.flows[table] = &flow{lane: l, table: table}
	}
	l.flows[table].calls++
	return l.flows[table]
}

func (f *flow) close() {
	if f.calls--; f.calls == 0 {
		delete(f.lane.flows, f.table)
	}
}

// add makes a request wait. One of Control is granted at once and holds no slot. Its repeats are charged to the
// budget, but may not use up what the other tables need.
func (q *queue) add(t *ticket) {
	f, l := t.flow, t.flow.lane
	if l.class == Control {
		if q.budget.spent+t.cost <= reserve/2 {
			q.budget.spend(t.cost, false)
		}
		t.granted = true
		return
	}
	if t.cost == 0 {
		t.place = f.firsts.PushBack(t)
	} else {
		t.place = f.repeats.PushBack(t)
		for t.place.Prev() != nil && t.place.Prev().Value.(*ticket).call > t.call {
			f.repeats.MoveBefore(t.place, t.place.Prev())
		}
	}
	if l.waiting++; f.turn == nil {
		f.turn = l.turns.PushBack(f)
	}
	if t.cost > 0 { // Its call has waited its turn already.
		l.turns.MoveToFront(f.turn)
	}
}

// remove takes a ticket out of the queue, or frees its slot.
func (q *queue) remove(t *ticket) {
	switch f := t.flow; {
	case f.lane.class == Control:
	case t.granted:
		f.inFlight, f.lane.inFlight, q.inFlight = f.inFlight-1, f.lane.inFlight-1, q.inFlight-1
	default:
		f.unlink(t)
	}
}

func (f *flow) unlink(t *ticket) {
	f.firsts.Remove(t.place) // A list ignores an element of another.
	f.repeats.Remove(t.place)
	if f.lane.waiting--; f.firsts.Len()+f.repeats.Len() == 0 {
		f.lane.turns.Remove(f.turn)
		f.turn = nil
	}
}

// dispatch grants every request that may go now. It returns the tickets whose owners must be woken: those that it has
// granted, and in each direction one whose alarm it has set, if time alone holds a request back.
func (q *queue) dispatch(now time.Time) (changed []*ticket) {
	for d := range direction(directions) {
		t, wait := q.next(now, d)
		for ; t != nil && wait == 0; t, wait = q.next(now, d) {
			q.grant(now, t)
			changed = append(changed, t)
		}
		if at := now.Add(wait); t != nil && (!t.alarm.After(now) || at.Before(t.alarm.Add(-time.Millisecond))) {
			t.alarm, changed = at, append(changed, t)
		}
	}
	return changed
}

// next returns the request whose turn it is. If none may go now, it returns the one that time will let go first.
func (q *queue) next(now time.Time, d direction) (soonest *ticket, wait time.Duration) {
	const sharing = classes - Ingest
	order := [1 + sharing]Class{Archive}
	for i := range sharing {
		order[1+i] = Ingest + (q.last[d]-Ingest+1+i)%sharing
	}
	// Under a low limit, the archive's writes alone would take every turn.
	if q.archiveWent[d] && q.limiters[d].limit(now) > 0 {
		copy(order[:], order[1:])
		order[sharing] = Archive
	}
	for _, class := range order {
		var spacing time.Duration
		if class.isSpaced() {
			spacing = q.limiters[d].wait(now)
		}
		for e := q.lanes[class][d].turns.Front(); e != nil; e = e.Next() {
			t, starves := q.nextOf(e.Value.(*flow))
			if t != nil && (soonest == nil || max(starves, spacing) < wait) {
				soonest, wait = t, max(starves, spacing)
			}
			if soonest != nil && wait <= spacing { // No other flow of the class could go sooner.
				break
			}
		}
	}
	return soonest, wait
}

// nextOf returns a flow's next request that needs no slot to be freed, and how long it must wait for the budget.
func (q *queue) nextOf(f *flow) (next *ticket, wait time.Duration) {
	room := q.hasRoom(f)
	if e := f.repeats.Front(); e != nil && (room || e.Value.(*ticket).isCopy) {
		next = e.Value.(*ticket)
		wait = q.starves(next)
	}
	if e := f.firsts.Front(); e != nil && room && (next == nil || wait > 0) {
		return e.Value.(*ticket), 0
	}
	return next, wait
}

// starves returns how long a repeat must wait for the budget. The archive's writes are few, and every save waits for them.
// A trial bounds its own failures, and a leader whose work has spent the budget would lose it to any follower.
func (q *queue) starves(t *ticket) time.Duration {
	if l := t.flow.lane; l.class == Archive && l.direction == writes || l.class == Trial && !t.isCopy {
		return 0
	}
	return q.budget.wait(t.cost, t.flow.vain >= failingCost)
}

// share returns how many slots a lane may hold, beside those that the others hold now.
func (q *queue) share(l *lane) int { return max((q.slots-q.inFlight+l.inFlight)*3/4, leastSlots) }

func (q *queue) hasRoom(f *flow) bool {
	l, share := f.lane, q.share(f.lane)
	// A table's only request ignores the window, which may be full of requests that hang. Only an answer can widen it.
	if l.class == Maintenance && f.inFlight > 0 {
		share = min(share, l.window.size)
	}
	return f.inFlight < share-l.inFlight
}

func (q *queue) grant(now time.Time, t *ticket) {
	f, l := t.flow, t.flow.lane
	t.granted, t.crowded, t.beside, t.alone = true, !q.hasRoom(f), l.inFlight, f.inFlight == 0
	t.sent = now
	l.window.send(now, l.inFlight)
	f.inFlight, l.inFlight, q.inFlight = f.inFlight+1, l.inFlight+1, q.inFlight+1
	if f.unlink(t); f.turn != nil {
		l.turns.MoveToBack(f.turn)
	}
	if q.archiveWent[l.direction] = l.class == Archive; l.class != Archive {
		q.last[l.direction] = l.class
	}
	if t.cost > 0 {
		f.vain += t.cost
		q.budget.spend(t.cost, f.vain >= failingCost)
	}
	if l.class.isSpaced() {
		q.limiters[l.direction].send(now)
	}
}

// outcome is what the queue learns from a request that has ended by itself.
type outcome struct {
	// answered is set if the store did the request's work, or said why there was none to do.
	answered, throttled bool
	// won is set if it has succeeded before any other of its call.
	won bool
	// helped is set on a repeat that was answered, unless it is a copy which was as slow as its original.
	helped bool
	// took is the time beyond that for its bytes. It is zero if requests of its kind take all sorts of times.
	took time.Duration
}

func (q *queue) learn(now time.Time, t *ticket, o outcome) {
	f, l := t.flow, t.flow.lane
	if l.class.isSpaced() && (o.answered || o.throttled) {
		q.limiters[l.direction].answer(now, t.sent, o.throttled)
	}
	if o.answered {
		l.answered = now
		q.largeCopies.hear(now)
	}
	if o.won {
		l.earnEarlyCopies(t)
	}
	switch {
	case o.helped:
		f.vain = 0
		q.budget.earn(repeatReward * t.cost)
	case o.answered:
		q.budget.earn(answerReward)
	case o.throttled && q.limiters[l.direction].expectsRefusals(now):
		f.vain = max(0, f.vain-luckRefund*t.cost)
		q.budget.earn(luckRefund * t.cost)
	}
	if l.class == Maintenance && o.took > 0 {
		l.window.answer(o.took, t.beside, t.alone)
	}
}

// delay estimates how long the last of so many further requests of a lane would wait, if each takes the usual time.
func (q *queue) delay(now time.Time, l *lane, more int, usual time.Duration) time.Duration {
	ahead, share := l.waiting+more, q.share(l)
	forSlots := usual * time.Duration(max(0, l.inFlight+ahead-share)) / time.Duration(share)
	if rate := q.limiters[l.direction].pace(now); rate > 0 {
		return max(forSlots, seconds(float64(ahead)/rate))
	}
	return forSlots
}
