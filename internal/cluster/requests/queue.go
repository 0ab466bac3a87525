// Package requests keeps the requests that a node has taken and not yet answered. Its one rule is
// that an answer never claims too much: a refusal means that no attempt was applied. It does no I/O
// and reads no clock.
package requests

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// ErrNoMajority refuses a request that reached no leader.
var ErrNoMajority = model.Refuse(model.NoMajority, "no leader with a majority of the writers can be reached")

// ErrNoAnswer leaves the outcome of a request open.
var ErrNoAnswer = errors.New("the leader did not answer in time")

// Done receives the answer to a request. A *model.Refusal means that it was certainly not applied;
// any other error leaves that open.
type Done func(model.Position, error)

// Request is a change or an order on its way to the leader.
type Request struct {
	Op   *peerpb.Op
	Done Done
	// Since is when it was taken.
	Since time.Duration
	// Term, if set, is the only term in which it may be appended.
	Term uint64
	// Relayed is set if it came from a peer, which sends it again itself when the term ends.
	Relayed bool
	// InDoubt is set once an attempt may have been applied.
	InDoubt bool
	// HandedOver is the last term in which it started a handover. It may start only one in a term.
	HandedOver uint64

	queue  *Queue
	sentAt time.Duration
}

// Conclude answers the request. A result with a position is the log's verdict, which covers every
// attempt. An error without one says nothing of an earlier attempt, so after one it is no refusal.
func (r *Request) Conclude(at model.Position, err error) {
	if r.InDoubt && at.Index == 0 && err != nil {
		err = fmt.Errorf("the outcome is unknown: %s", err.Error())
	}
	r.Drop()
	r.Done(at, err)
}

// order reports whether it is a transfer or a removal. Either may move the lead, so a time with no leader is then its own work.
func (r *Request) order() bool { return r.Op.GetTransfer() != nil || r.Op.GetRemove() != 0 }

// OwnWork reports whether the request is a leader's own. Once that is in its log, it waits until it is saved or the
// term ends. To give up sooner would only leave a job open that nobody runs.
func (r *Request) OwnWork() bool { return r.Term != 0 && !r.Relayed }

// Fail gives up on the request.
func (r *Request) Fail(err error) { r.Conclude(model.Position{}, err) }

// Drop forgets the request without an answer.
func (r *Request) Drop() {
	r.queue.count--
	r.queue.bytes -= len(r.Op.GetCommand())
}

// Queue holds each request either as waiting, where it can still be refused, or as sent under a key.
// Sending one again is safe, because every command that may be sent again has an id.
type Queue struct {
	// Node names its owner in a refusal.
	Node               string
	MaxCount, MaxBytes int
	// Withheld keeps the long changes waiting, while the leader does not admit them.
	Withheld bool

	waiting      []*Request
	sent         map[uint64]*Request
	count, bytes int
	window       window
	// oldest is no later than the Since of any sent request. It spares each tick a walk over them all.
	oldest time.Duration
}

// Tick advances time.
func (q *Queue) Tick(now time.Duration) { q.window.tick(now) }

// Len counts the requests that are not yet answered.
func (q *Queue) Len() int { return q.count }

// Waiting returns the requests that have yet to be sent, in order.
func (q *Queue) Waiting() []*Request { return q.waiting }

// Add takes a request, or refuses it if the queue is full.
func (q *Queue) Add(r *Request) {
	r.queue, q.count, q.bytes = q, q.count+1, q.bytes+len(r.Op.GetCommand())
	if q.count > q.MaxCount || q.bytes > q.MaxBytes {
		r.Fail(model.Refuse(model.Overloaded, "%s has too many requests waiting", q.Node))
		return
	}
	q.waiting = append(q.waiting, r)
}

// Serve offers each waiting request in turn. take reports whether it has concluded, dropped or sent it.
func (q *Queue) Serve(take func(*Request) bool) { q.waiting = slices.DeleteFunc(q.waiting, take) }

// Send offers the waiting requests that are wanted, as far as there is room for them, as one batch.
// If send takes it, they are filed under the key that it returns and those that follow.
func (q *Queue) Send(wanted func(*Request) bool, send func(batch []*Request) (key uint64, taken bool)) {
	var batch []*Request
	room := q.window.room()
	for _, r := range q.waiting {
		if wanted(r) && (room > 0 || r.cost() == 0) && !q.withholds(r) {
			batch, room = append(batch, r), room-r.cost()
		}
	}
	if len(batch) == 0 {
		return
	}
	key, taken := send(batch)
	q.Serve(func(r *Request) bool {
		next := taken && len(batch) > 0 && r == batch[0]
		if next {
			q.Sent(key, r)
			batch, key = batch[1:], key+1
		}
		return next
	})
}

func (q *Queue) withholds(r *Request) bool { return q.Withheld && r.longCost() > 0 }

// Window returns the bytes that may be in flight.
func (q *Queue) Window() int { return q.window.size() }

// Demand returns what this node, which has the given id, asks of its leader's Admission.
func (q *Queue) Demand(id uint64) Demand {
	d := Demand{Writer: id, Sent: q.window.longInFlight}
	if i := slices.IndexFunc(q.waiting, func(r *Request) bool { return r.longCost() > 0 }); i >= 0 {
		d.Waiting = q.waiting[i].longCost()
	}
	return d
}

// ShedWithheld refuses the long changes that were taken by the given time, and are still not admitted.
func (q *Queue) ShedWithheld(by time.Duration) {
	q.shed(func(r *Request) bool { return q.withholds(r) && r.Since <= by })
}

// Shed refuses the changes that wait for room and would not get it in time. Past capacity, the rest
// are then still served.
func (q *Queue) Shed() {
	if q.window.room() > 0 {
		return
	}
	patience := timers.NoLeader
	if q.window.congested() {
		patience = timers.Retry
	}
	q.shed(func(r *Request) bool { return r.cost() > 0 && q.window.now-r.Since >= patience })
}

func (q *Queue) shed(late func(*Request) bool) {
	if slices.ContainsFunc(q.waiting, late) {
		q.failWaiting(late, model.Refuse(model.Overloaded, "%s is sent more changes than the cluster can save; try again later", q.Node))
	}
}

// Sent files a request under the key that its answer will name. Keys must rise.
func (q *Queue) Sent(key uint64, r *Request) {
	if q.sent == nil {
		q.sent = map[uint64]*Request{}
	}
	q.sent[key], q.oldest = r, min(q.oldest, r.Since)
	q.window.sent(r)
}

// Conclude answers the request that was sent under a key, if it is still there.
func (q *Queue) Conclude(key uint64, at model.Position, err error) {
	if r := q.sent[key]; r != nil {
		delete(q.sent, key)
		q.window.left(r, at.Index != 0)
		r.Conclude(at, err)
	}
}

// Awaits reports whether a request that was sent under a key has yet to be answered.
func (q *Queue) Awaits(key uint64) bool { return q.sent[key] != nil }

// Recall makes the sent requests wait again, ahead of the others, since no answer will come.
func (q *Queue) Recall() {
	q.waiting = append(q.takeSent(func(*Request) bool { return true }), q.waiting...)
}

// Expire fails, for want of a leader, the waiting requests that were taken by the given time. An order
// that can no longer be refused waits on for the election that it may have begun.
func (q *Queue) Expire(by time.Duration, cause error) {
	q.failWaiting(func(r *Request) bool { return r.Since <= by && (!r.order() || !r.InDoubt) }, cause)
}

// ExpireSent does the same for the sent ones.
func (q *Queue) ExpireSent(by time.Duration, cause error) {
	for _, r := range q.takeSent(func(r *Request) bool { return r.Since <= by && !r.order() && !r.OwnWork() }) {
		r.Fail(cause)
	}
}

// ExpireUnanswered fails the requests that have outlasted the patience. Once sent, only a long change may take
// more than twice timers.Answer.
func (q *Queue) ExpireUnanswered(patience time.Duration) {
	q.failWaiting(func(r *Request) bool { return q.window.now-r.Since >= patience }, ErrNoAnswer)
	if q.window.now-q.oldest < min(patience, 2*timers.Answer) {
		return
	}
	q.oldest = q.window.now
	for _, r := range q.takeSent(func(r *Request) bool {
		q.oldest = min(q.oldest, r.Since)
		waited := q.window.now - r.Since
		return !r.OwnWork() && (waited >= patience || waited >= 2*timers.Answer && len(r.Op.GetCommand()) < leastWindow)
	}) {
		r.Fail(ErrNoAnswer)
	}
}

func (q *Queue) failWaiting(match func(*Request) bool, cause error) {
	q.Serve(func(r *Request) bool {
		failed := match(r)
		if failed {
			r.Fail(cause)
		}
		return failed
	})
}

// takeSent removes the sent requests that match, and returns them in order and in doubt.
func (q *Queue) takeSent(match func(*Request) bool) (taken []*Request) {
	matched := map[uint64]*Request{}
	maps.DeleteFunc(q.sent, func(key uint64, r *Request) bool {
		if match(r) {
			matched[key], r.InDoubt = r, !r.Op.GetRead()
			q.window.left(r, false)
		}
		return matched[key] != nil
	})
	for _, key := range slices.Sorted(maps.Keys(matched)) {
		taken = append(taken, matched[key])
	}
	return taken
}
