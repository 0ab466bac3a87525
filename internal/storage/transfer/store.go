package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// Store is a bucket.Store whose calls go through a node's queue, as work of one Class. It is a small value, and the
// methods that return another leave this one as it is.
//
// Outside Control, a write that gets bucket.ErrPrecondition from an earlier request of its own has succeeded, and says so.
type Store struct {
	bucket.Methods
	view view
}

// view is the bucket.Client behind a Store.
type view struct {
	*scheduler
	class  Class
	table  string
	once   bool
	eager  bool
	tries  int
	steady time.Duration
	limit  time.Duration
	stall  time.Duration
	watch  func(error)
	newKey func(context.Context) (string, error)
	lags   func(waited time.Duration) bool
}

func (v view) store() Store { return Store{bucket.Methods{Client: v}, v} }

// As returns a Store of a class on the same queue, with none of the settings below.
func (s Store) As(class Class) Store { return view{scheduler: s.view.scheduler, class: class}.store() }

// For returns a Store whose calls take their turns as a table's. Otherwise each key's folder stands for its table.
func (s Store) For(table string) Store {
	s.view.table = table
	return s.view.store()
}

// Once returns a Store that sends each write once, and in a trial each read too, for a caller that is there to see how the store answers.
func (s Store) Once() Store {
	s.view.once = true
	return s.view.store()
}

// Eager returns a Store that copies a write once as soon as it is slower than most. That cuts the tail
// of a chain of writes on which every save waits, for up to twice the requests.
func (s Store) Eager() Store {
	s.view.eager = true
	return s.view.store()
}

// Pressed returns a Store that copies an upload of any size once, as soon as the caller says that it lags behind others. It
// asks only until an ordinary copy would be due.
func (s Store) Pressed(lags func(waited time.Duration) bool) Store {
	s.view.lags = lags
	return s.view.store()
}

// Trying returns a Store that makes a call which fails so many times.
func (s Store) Trying(times int) Store {
	s.view.tries = times
	return s.view.store()
}

// Steady returns a Store whose copies of a request come at least this often, unless the store is known to be slower or
// silent. One late answer does not show that.
func (s Store) Steady(interval time.Duration) Store {
	s.view.steady = interval
	return s.view.store()
}

// Within returns a Store that gives up on a call, or on one page of a listing, after so long.
func (s Store) Within(limit time.Duration) Store {
	s.view.limit = limit
	return s.view.store()
}

// WhileMoving returns a Store that gives up on a call only once its bytes have stopped for so long. On a narrow link a limit on the
// whole would end every large call, however often it was made.
func (s Store) WhileMoving(stall time.Duration) Store {
	s.view.stall = stall
	return s.view.store()
}

// Apart returns a Store that sends only the first request of a write to its key. It asks for a new key for each further one, from
// that request's task, and the reply says which was answered.
func (s Store) Apart(newKey func(context.Context) (string, error)) Store {
	s.view.newKey = newKey
	return s.view.store()
}

// Watch returns a Store that also tells how each of its requests ends, from that request's task.
func (s Store) Watch(ended func(error)) Store {
	earlier := s.view.watch
	s.view.watch = func(err error) {
		if ended(err); earlier != nil {
			earlier(err)
		}
	}
	return s.view.store()
}

// Objects returns the Store as an executor reads it.
func (s Store) Objects() model.Objects { return objects{s} }

type objects struct{ store Store }

func (o objects) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := o.store.GetRange(ctx, key, offset, length)
	if errors.Is(err, bucket.ErrRange) && !model.IsAlias(key) && o.isSeal(ctx, key) {
		err = bucket.ErrNotFound
	}
	return body, NameMissing(key, err)
}

// isSeal reports whether a key holds an empty object, as a late seal leaves it once its own has been deleted.
func (o objects) isSeal(ctx context.Context, key string) bool {
	_, err := o.store.GetRange(ctx, key, 0, 1)
	return errors.Is(err, bucket.ErrRange)
}

// NameMissing turns bucket.ErrNotFound into the error that a database knows.
func NameMissing(key string, err error) error {
	switch {
	case errors.Is(err, bucket.ErrReplaced), errors.Is(err, bucket.ErrRange) && model.IsAlias(key):
		return fmt.Errorf("%s has changed since it was adopted, or is a copy that `keelson audit` has yet to recognize: %w", model.ObjectKey(key), model.ErrNoObject)
	case errors.Is(err, bucket.ErrNotFound):
		return fmt.Errorf("%s: %w", model.ObjectKey(key), model.ErrNoObject)
	}
	return err
}

// UploadWait estimates how long the last of so many further uploads would wait in the queue. It also reports whether
// the store's refusals are what holds uploads back.
func (s Store) UploadWait(uploads int) (wait time.Duration, throttled bool) {
	v := s.view
	v.inspect(func(q *queue, now time.Time) {
		wait = q.delay(now, &q.lanes[v.class][writes], uploads, v.gauges[v.class][bucket.Create].lasting.Time())
		throttled = q.limiters[writes].limit(now) > 0
	})
	return wait, throttled
}

// ReadFor says that the node reads what so many writers upload, until it is called with zero. If the store has one limit for
// all requests, the node's reads then get a larger share of it than those uploads together, and so keep up.
func (s Store) ReadFor(writers int) {
	const sharesPerWriter = 6 // With one, the reads would never make up for a slow start.
	s.view.update(func(q *queue, _ time.Time) { q.limiters[reads].others = sharesPerWriter * writers })
}

// HeldBack reports whether requests of the Store's class wait because the node has slowed down for the store.
func (s Store) HeldBack() (held bool) {
	s.view.inspect(func(q *queue, now time.Time) {
		for d := range direction(directions) {
			held = held || q.lanes[s.view.class][d].waiting > 0 && q.limiters[d].limit(now) > 0
		}
	})
	return held
}

// Throttling says what the store has lately refused as too many, or "" if that holds nothing up.
func (s Store) Throttling() string {
	var refused []string
	s.view.inspect(func(q *queue, now time.Time) {
		for d := range direction(directions) {
			if l := &q.limiters[d]; l.throttled(now) {
				refused = append(refused, d.String())
			}
		}
	})
	return strings.Join(refused, " and ")
}

// NotApplied reports whether the store has refused every request of a write that has failed, so that none can land.
func NotApplied(err error) bool {
	_, refused := errors.AsType[notApplied](err)
	return refused
}

type notApplied struct{ error }

func (e notApplied) Unwrap() error { return e.error }

func (v view) Time() time.Time { return v.client.Time() }

func (v view) tableOf(ctx context.Context, r bucket.Request) string {
	return cmp.Or(v.table, model.TurnOf(ctx), path.Dir(r.Key))
}

// Do implements bucket.Client.
func (v view) Do(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	if v.class == Maintenance || v.class == Trial {
		ctx = bucket.ForJob(ctx)
	}
	if v.class == Trial && r.Op.Writes() {
		return v.rehearse(ctx, r)
	}
	reply, doubt, err := v.call(ctx, r)
	reply.Unanswered = doubt
	switch {
	case err == nil || r.Op != bucket.Create && r.Op != bucket.Swap:
	case !doubt && bucket.IsRefusal(err):
		err = notApplied{err}
	case v.class != Control && v.newKey == nil && r.ETag != bucket.NoETag && r.Spooled == nil && errors.Is(err, bucket.ErrPrecondition):
		return v.recognize(ctx, r, err)
	}
	return reply, err
}

// recognize reads the object that has made a write's condition fail, which an earlier request of the write may have stored.
func (v view) recognize(ctx context.Context, r bucket.Request, refusal error) (bucket.Reply, error) {
	stored, _, err := v.call(ctx, bucket.Request{Op: bucket.Get, Key: r.Key})
	switch {
	case errors.Is(err, bucket.ErrNotFound), err == nil && !bytes.Equal(stored.Body, r.Body):
		return bucket.Reply{}, refusal
	case err != nil:
		return bucket.Reply{}, fmt.Errorf("put %s: cannot tell whether it has landed: %w", r.Key, err)
	}
	return bucket.Reply{ETag: stored.ETag, Unanswered: true}, nil
}

// rehearse sends a write that changes nothing. The store answers it as it would the real one, if this node lacks the
// right or the route. A delete takes no condition, so it names a key beside each of the real ones.
func (v view) rehearse(ctx context.Context, r bucket.Request) (bucket.Reply, error) {
	if r.Op == bucket.Delete {
		r.Keys = slices.Clone(r.Keys)
		for i := range r.Keys {
			r.Keys[i] += bucket.TrialSuffix
		}
		reply, _, err := v.call(ctx, r)
		return reply, err
	}
	_, _, err := v.call(ctx, bucket.Request{Op: bucket.Swap, Key: r.Key, Body: r.Body, ETag: bucket.NoETag})
	return bucket.Reply{ETag: bucket.NoETag}, bucket.Offered(r.Key, err)
}

// call makes one call within its limit, and reports whether a request that did not settle it may be applied.
func (v view) call(ctx context.Context, r bucket.Request) (_ bucket.Reply, doubt bool, _ error) {
	c := &call{view: v, request: r, gauge: &v.gauges[v.class][kindOf(r.Op)], attempts: attempts{policy: policyOf(v.class, r)}}
	limit := v.limit
	p := &c.attempts.policy
	if v.stall > 0 {
		p.timeout = 0
	}
	if v.tries > 0 {
		p.tries, p.throttledTries = v.tries, v.tries
	}
	switch {
	case v.once && (r.Op.Writes() || v.class == Trial):
		p.copies, p.persists, p.tries, p.throttledTries = 0, false, 1, 1
	case v.class == Control && r.Op != bucket.Delete:
		limit = cmp.Or(limit, c.gauge.controlLimit(r.Op))
		if v.eager {
			p.early = c.gauge.earlyCopy()
		}
		if v.steady > 0 && c.gauge.expired.Load() == 0 {
			p.maxDelay = max(2*c.gauge.lasting.Time(), v.steady)
			p.delay, c.isSteady = min(max(p.delay, 2*c.gauge.usual.Time()), p.maxDelay), true
		}
	case r.Op == bucket.List:
		limit = cmp.Or(limit, v.stall, timers.SlowestListing)
	case r.Op == bucket.Create:
		p.early = c.earlyDelay()
	}
	limited := ctx
	if limit > 0 {
		var cancel context.CancelFunc
		limited, cancel = v.runtime.WithTimeout(ctx, limit)
		defer cancel()
	}
	reply, err := c.run(limited)
	if limited.Err() != nil && ctx.Err() == nil {
		c.gauge.expired.Store(int64(limit))
	}
	return reply, c.inDoubt(), err
}
