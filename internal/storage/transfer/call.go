package transfer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
)

// never is how long a call waits that only another task can wake.
const never = time.Hour

// slowedPatience is added to a call's own while the node has slowed down. The store is then known to work, and answers are
// rare because requests are. A job that gave up would have to read everything again.
const slowedPatience = 4 * time.Second

// mostResent is how many times over an upload's bytes count as its progress.
const mostResent = 4

// call is one use of a Store, with all the requests that it sends. One task runs it, and each request has another.
type call struct {
	view
	request  bucket.Request
	gauge    *gauge
	attempts attempts
	// isSteady is set if the policy has taken the usual time into account already.
	isSteady bool

	number uint64
	flow   *flow
	// waiting is the ticket of the next request, once that is due. It was taken at queued.
	waiting *ticket
	queued  time.Time
	// began is when the first request was sent.
	began    time.Time
	underWay []*attempt
	ended    *machine.Queue[*attempt]
	// moved counts the bytes that had been carried by movedAt.
	moved   int64
	movedAt time.Time
}

// attempt is one request of a call.
type attempt struct {
	cancel context.CancelFunc
	reply  bucket.Reply
	err    error
	took   time.Duration
}

// run sends requests until one settles the call, or none is under way and no other is wanted.
func (c *call) run(ctx context.Context) (bucket.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.request.Moved, c.ended = cmp.Or(c.request.Moved, new(atomic.Int64)), machine.NewQueue[*attempt](c.runtime, math.MaxInt)
	c.inspect(func(q *queue, _ time.Time) {
		c.calls++
		c.number, c.flow = c.calls, q.open(c.class, directionOf(c.request.Op), c.tableOf(ctx, c.request))
	})
	defer c.leave()
	for {
		wake, goesOn := c.advance(ctx)
		if !goesOn {
			return bucket.Reply{}, c.attempts.failure
		}
		if err := c.await(ctx, wake); err != nil {
			return bucket.Reply{}, errors.Join(err, c.attempts.failure)
		}
		ended := c.ended.Take()
		for _, a := range ended {
			i := slices.Index(c.underWay, a)
			if i >= 0 {
				c.underWay = slices.Delete(c.underWay, i, i+1)
			}
			if c.attempts.sentEarly && len(c.underWay) > 0 && errors.Is(a.err, bucket.ErrPrecondition) {
				a = cmp.Or(c.awaitWinner(ctx, ended, a), a)
			}
			if a.err == nil || c.settles(a.err) {
				return a.reply, a.err
			}
			if i >= 0 {
				c.attempts.fail(c.runtime.Now(), a.err)
				c.withdraw()
			}
		}
	}
}

// await waits until a time, or until a request has ended. It fails once the bytes have stopped for longer than the Store allows.
func (c *call) await(ctx context.Context, wake time.Time) error {
	if c.stall == 0 {
		return c.ended.WaitUntil(ctx, wake)
	}
	now := c.runtime.Now()
	moved := c.request.Moved.Load()
	if body := c.request.Size(); body > 0 { // A store may take every copy of an upload, and answer none.
		moved = min(moved, mostResent*body)
	}
	if moved != c.moved || c.movedAt.IsZero() {
		c.moved, c.movedAt = moved, now
	}
	stalled := c.movedAt.Add(c.stall)
	if !now.Before(stalled) {
		return context.DeadlineExceeded
	}
	return c.ended.WaitUntil(ctx, slices.MinFunc([]time.Time{wake, stalled}, time.Time.Compare))
}

// awaitWinner returns the request that has landed, if its answer has come or soon does. One that fails its
// condition has usually lost to the other, and that answer spares the caller a read. So it is worth the time
// of that read, which the loser's own shows even on a store that has just slowed.
func (c *call) awaitWinner(ctx context.Context, ended []*attempt, loser *attempt) *attempt {
	wait := max(c.attempts.early, loser.took)
	if len(ended) == 1 && c.ended.WaitUntil(ctx, c.runtime.Now().Add(wait)) == nil {
		ended = c.ended.Take()
	}
	if i := slices.IndexFunc(ended, func(a *attempt) bool { return a.err == nil }); i >= 0 {
		return ended[i]
	}
	return nil
}

// settles also takes two refusals for answers, where they are what the request is sent to find.
func (c *call) settles(err error) bool {
	offered := c.request.ETag == bucket.NoETag
	return settles(err) || offered && (errors.Is(err, bucket.ErrConflict) || errors.Is(err, bucket.ErrDenied))
}

// inDoubt reports whether a write of a call that has ended may have been applied, or may yet be.
func (c *call) inDoubt() bool { return c.attempts.doubt || len(c.underWay) > 0 }

// advance sends the next request if it is due and its turn has come. It returns when to advance again.
func (c *call) advance(ctx context.Context) (wake time.Time, goesOn bool) {
	for {
		now := c.runtime.Now()
		due, wanted := c.attempts.due(c.usual())
		switch {
		case !wanted:
			return now.Add(never), len(c.underWay) > 0
		case now.Before(due):
			c.withdraw()
			return due, true
		case c.attempts.copiesEarly() && c.waiting == nil && c.keepsUp(now):
			continue
		case c.attempts.copiesEarly() && c.waiting == nil && !c.payEarlyCopy():
			c.attempts.early = 0
			continue
		case len(c.underWay) > 0 && !c.attempts.copiesEarly() && c.attempts.look(now, c.request.Moved.Load()):
			continue
		case c.attempts.silent():
			return now, false
		case len(c.underWay) > 0 && c.waiting == nil && !c.mayCopy():
			return now.Add(timers.Retry), true
		}
		if wake, goesOn = c.queueUp(now); !wake.IsZero() || !goesOn {
			return wake, goesOn
		}
		c.send(ctx, now)
	}
}

func (c *call) usual() time.Duration {
	if c.isSteady {
		return 0
	}
	return c.gauge.usual.Time()
}

// queueUp takes a ticket unless the call has one. It returns when to ask again, or zero if the ticket has been granted.
// A call that has failed loses patience as it asks for a repeat or waits for the budget, but not while it waits its turn.
func (c *call) queueUp(now time.Time) (wake time.Time, goesOn bool) {
	t, fresh := c.waiting, c.waiting == nil
	if fresh {
		t = c.newTicket()
	}
	c.update(func(q *queue, _ time.Time) {
		wake, goesOn = now.Add(never), true
		if t.isCopy {
			wake = now.Add(stillAfter)
		} else if t.cost > 0 && c.class != Control && !t.granted {
			hopeless := c.attempts.hopeless(c.flow.lane.answered)
			if c.class.isSpaced() && q.limiters[c.flow.lane.direction].getsThrough(now) {
				hopeless = hopeless.Add(slowedPatience)
			}
			if wake = hopeless; !hopeless.After(now) {
				wake, goesOn = now.Add(lastPause), !fresh && q.starves(t) == 0
			}
		}
		if fresh && goesOn {
			c.waiting, c.queued = t, now
			q.add(t)
		}
	})
	c.inspect(func(*queue, time.Time) {
		if t.granted {
			wake, goesOn = time.Time{}, true
		} else if t.alarm.After(now) && t.alarm.Before(wake) {
			wake = t.alarm
		}
	})
	return wake, goesOn
}

func (c *call) newTicket() *ticket {
	t := &ticket{flow: c.flow, call: c.number, isCopy: len(c.underWay) > 0, wake: c.ended.Raise}
	switch {
	case c.attempts.copiesEarly(): // A store that works gets these too, so they would keep the budget empty.
	case t.isCopy && c.request.Op.Writes():
		t.cost = uploadCopyCost
	case t.isCopy || c.attempts.failed > 0:
		t.cost = repeatCost
	}
	return t
}

// withdraw gives up the ticket for a request that is no longer due.
func (c *call) withdraw() {
	if t := c.waiting; t != nil {
		c.waiting = nil
		c.update(func(q *queue, _ time.Time) { q.remove(t) })
	}
}

func (c *call) leave() {
	c.withdraw()
	c.inspect(func(*queue, time.Time) { c.flow.close() })
}

// send starts the request whose ticket has been granted.
func (c *call) send(ctx context.Context, now time.Time) {
	t, a := c.waiting, new(attempt)
	c.metrics.sent(c.class, t, now.Sub(c.queued))
	isFirst := c.began.IsZero()
	if c.waiting = nil; isFirst {
		c.began = now
	}
	if c.request.Op == bucket.Create && c.request.Since.IsZero() { // A copy that follows a long pause must not outlive the first.
		c.request.Since = now
	}
	c.attempts.send(now)
	switch open := len(c.underWay); {
	case t.crowded && open > 0:
		c.giveUp(open - 1)
		c.attempts.persists = false // No request would last long enough to get a slow answer, or to time out.
	case c.attempts.persists && open > c.attempts.copies:
		c.giveUp(1) // The first may only be slow.
	}
	ctx, a.cancel = context.WithCancel(ctx)
	c.underWay = append(c.underWay, a)
	waited, policy := now.Sub(c.began), c.attempts.policy
	if isFirst && policy.persists && policy.timeout > 0 { // Its copies get past a loss, so it can wait for a store that is slow.
		policy.timeout = max(policy.timeout, slowestWrite)
	}
	c.runtime.NewGroup().Go(func() {
		request, sent := c.request, now
		if c.newKey != nil && !isFirst {
			request.Key, a.err = c.newKey(ctx)
			sent = c.runtime.Now()
		}
		if a.err == nil {
			a.reply, a.err = c.exchangeWithin(ctx, request, policy.timeout)
		}
		if request.Key != c.request.Key {
			a.reply.Key = request.Key
		}
		a.took = c.runtime.Now().Sub(sent)
		c.finish(ctx, t, a.err, a.took, waited, policy.bytesTime)
		c.ended.Offer(a)
	})
}

// giveUp ends a request that is under way, to make room for a copy.
func (c *call) giveUp(i int) {
	c.underWay[i].cancel()
	c.underWay = slices.Delete(c.underWay, i, i+1)
	c.attempts.replace()
}

func (c *call) exchangeWithin(ctx context.Context, request bucket.Request, timeout time.Duration) (bucket.Reply, error) {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = c.runtime.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return exchange(ctx, c.client, request)
}

// finish frees a request's slot, and learns from its end unless the call had given it up.
func (c *call) finish(ctx context.Context, t *ticket, err error, took, waited, bytesTime time.Duration) {
	var o outcome
	if ctx.Err() == nil {
		o.answered, o.throttled = err == nil || settles(err), errors.Is(err, bucket.ErrThrottled)
		o.won = err == nil
		o.helped = o.answered && t.cost > 0 && (!t.isCopy || took < waited)
		if err == nil || errors.Is(err, bucket.ErrNotFound) { // A failed condition is answered before the work.
			c.gauge.answered(took - bytesTime)
			if op := c.request.Op; op == bucket.GetRange || op == bucket.Create {
				o.took = max(took-bytesTime, 1)
			}
		}
		if o.throttled {
			c.metrics.throttled(c.class)
		}
		if c.watch != nil {
			c.watch(err)
		}
	}
	c.update(func(q *queue, now time.Time) {
		q.remove(t)
		if q.learn(now, t, o); c.isLargeOutput() {
			q.largeCopies.earn(o)
		}
	})
}

var errChanged = errors.New("the object changed while it was read")

// exchange makes a request, and takes a body that is cut up where it ended. That is no repeat for as long as it gets
// further, since no byte is sent twice.
func exchange(ctx context.Context, client bucket.Client, r bucket.Request) (bucket.Reply, error) {
	reply, err := client.Do(ctx, r)
	for got := len(reply.Body); err != nil && got > 0 && reply.Missing > 0 && reply.ETag != "" && ctx.Err() == nil; {
		var rest bucket.Reply
		rest, err = client.Do(ctx, bucket.Request{Op: bucket.GetRange, Key: r.Key, Offset: r.Offset + int64(len(reply.Body)), Length: reply.Missing, Moved: r.Moved})
		if got = len(rest.Body); errors.Is(err, bucket.ErrRange) || got > 0 && rest.ETag != reply.ETag {
			return bucket.Reply{}, errChanged
		}
		reply.Body, reply.Missing = append(reply.Body, rest.Body...), reply.Missing-int64(got)
		if err == nil && reply.Missing > 0 {
			err = errChanged
		}
	}
	return reply, err
}
