package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// bucketTimeout ends a request whose caller has set no limit of its own.
const bucketTimeout = 10 * time.Second

// tracedLatency is the latency from which the trace shows each request, since those in series then explain a stall.
const tracedLatency = 200 * time.Millisecond

// bucketConnections is what a process with 1,024 open files has.
const bucketConnections = 204

var (
	errConnection = errors.New("the connection to the bucket failed")
	errDenied     = bucket.ErrDenied
)

// bucketClient is one process's way to the bucket. A request that has been sent arrives whether or
// not its sender still waits, or lives.
type bucketClient struct{ p *process }

func (p *process) bucket() bucketClient { return bucketClient{p} }

// mishap is what may become of a request.
type mishap struct {
	name string
	// held keeps it on the way for longer than its caller waits, and dropped keeps it from arriving.
	held, dropped bool
	// The caller gets no answer if silent is set, and otherwise any error that is.
	silent bool
	answer error
	// late is added to the time of that error.
	late time.Duration
}

var (
	throttled = mishap{name: "503", dropped: true, answer: bucket.ErrThrottled}
	mishaps   = []mishap{
		throttled,
		{name: "503 after the effect", answer: bucket.ErrThrottled},
		{name: "409", dropped: true, answer: bucket.ErrConflict},
		{name: "lost request", dropped: true, silent: true},
		{name: "lost reply", silent: true},
		{name: "reset after the effect", answer: errConnection},
		{name: "held request", held: true},
		{name: "request that arrives after its failure", held: true, answer: errConnection},
	}
	unreachable = mishap{name: "unreachable", dropped: true, answer: errConnection}
	timedOut    = mishap{name: "timed out", dropped: true, answer: errConnection, late: 2 * time.Second}
)

// serving is the bucket's work on a request that has arrived. It calls reply once, at any time.
type serving func(reply func(error))

// do makes a request that the bucket serves at once.
func (b bucketClient) do(ctx context.Context, what string, apply func(*bucket.Memory) error) error {
	return b.request(ctx, what, func(reply func(error)) { reply(apply(b.p.c.store)) })
}

func (b bucketClient) request(ctx context.Context, what string, serve serving) (err error) {
	p, c, n := b.p, b.p.c, b.p.node
	p.step()
	if c.Trace != nil && n.BucketLatency >= tracedLatency {
		began := c.now
		defer func() { c.tracef(n.Name, "%s, since %.3f: %v", what, began.Seconds(), err) }()
	}
	return p.answer(ctx, func(done func(error)) {
		if n.Requests++; strings.Contains(what, jobs.CheckpointPrefix) {
			n.checkpointRequests++
		}
		var m mishap
		switch {
		case n.BucketDown:
			m = unreachable
		case c.Manners.ails(what[strings.Index(what, " ")+1:]) && c.chance(ailingLoss):
			m = timedOut
		case c.chance(n.BucketThrottle):
			m = throttled
		case c.chance(n.BucketTrouble):
			m = pick(c, mishaps...)
			c.note(n.Name, "bucket: "+m.name)
		}
		there, back := c.around(n.BucketLatency/2), c.around(n.BucketLatency/2)
		if c.Manners.Even {
			there, back = n.BucketLatency/2, n.BucketLatency/2
		}
		if m != (mishap{}) || there+back >= learner.TestTimeout {
			n.mishapAt = c.now
		}
		switch {
		case m.answer != nil && m.dropped && c.Manners.QuickErrors:
			p.after(min(there+back, quickError), func() { done(m.answer) })
		case m.answer != nil:
			p.after(there+back+m.late, func() { done(m.answer) })
		case m.silent:
			p.after(bucketTimeout, func() { done(errConnection) })
		}
		if m.held {
			there += c.between(100*time.Millisecond, 8*time.Second)
		}
		if !m.dropped {
			c.After(there, func() {
				serve(func(err error) {
					if !m.silent && m.answer == nil {
						p.after(back, func() { done(err) })
					}
				})
			})
		}
	})
}

// write replaces the object that has the ETag, or with none creates it.
func (b bucketClient) write(ctx context.Context, key string, body []byte, old string) (etag string, err error) {
	c, n := b.p.c, b.p.node
	serve := c.serveWrite(key, old, func() (err error) {
		etag, err = bucket.Replace(context.Background(), c.store, key, body, old)
		c.checkPut(n, key, body, err)
		if err == nil {
			c.countUpload(key, body, -1)
		}
		return err
	})
	if slices.ContainsFunc(n.denied, func(part string) bool { return strings.Contains(key, part) }) {
		serve = func(reply func(error)) {
			if len(body) == 0 && old == "" {
				c.data.noteRefusedSeal(key, c.now)
			}
			reply(errDenied)
		}
	} else if old == "" { // A trial's write has a condition that cannot hold.
		c.countUpload(key, body, 1)
	}
	if detain, arrive := n.detain, serve; detain != nil && strings.HasPrefix(key, ledgerPrefix) {
		serve = func(reply func(error)) { detain(func() { arrive(reply) }) }
	}
	err = b.request(ctx, "PUT "+key, serve)
	return unlessFailed(etag, err), err
}

func (b bucketClient) Get(ctx context.Context, key string) (body []byte, etag string, err error) {
	err = b.do(ctx, "GET "+key, func(m *bucket.Memory) (err error) {
		if prefix := b.p.node.unreadable; prefix != "" && strings.HasPrefix(key, prefix) {
			return bucket.ErrThrottled
		}
		body, etag, err = m.Get(context.Background(), key)
		if n := b.p.node; err == nil && n.Role != model.Writer && strings.HasPrefix(key, jobs.CheckpointPrefix+"packs/") {
			n.c.note(n.Name, "a learner loads a checkpoint")
		}
		return err
	})
	return unlessFailed(body, err), unlessFailed(etag, err), err
}

func (b bucketClient) GetRange(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = b.do(ctx, "GET "+key, func(m *bucket.Memory) (err error) {
		data, err = m.GetRange(context.Background(), key, offset, length)
		return err
	})
	return unlessFailed(data, err), err
}

func (b bucketClient) List(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, err error) {
	err = b.request(ctx, "LIST "+prefix, b.p.c.serveSlowly(b.p.c.Manners.Listing, func() (err error) {
		page, more, err = b.p.c.store.List(context.Background(), prefix, after)
		return err
	}))
	return unlessFailed(page, err), unlessFailed(more, err), err
}

func (b bucketClient) Create(ctx context.Context, key string, body []byte) (string, error) {
	return b.write(ctx, key, body, "")
}

func (b bucketClient) Swap(ctx context.Context, key string, body []byte, old string) (string, error) {
	if strings.HasPrefix(key, ledgerPrefix) {
		b.p.c.reach(atLedgerWrite, b.p.node)
	} else if key == layout.HeadKey {
		b.p.c.reach(atGate, b.p.node)
	}
	return b.write(ctx, key, body, old)
}

func (b bucketClient) Delete(ctx context.Context, keys []string) error {
	if delay := b.p.node.DeleteDelay; delay > 0 {
		ctx = context.WithoutCancel(ctx)
		_ = b.p.Sleep(ctx, delay) // Nothing can call it back.
	}
	return b.do(ctx, "DELETE", func(m *bucket.Memory) error {
		b.p.c.checkDelete(b.p.node, keys)
		return m.Delete(context.Background(), keys)
	})
}

// unlessFailed keeps from the caller a result whose reply it never got.
func unlessFailed[T any](result T, err error) (zero T) {
	if err != nil {
		return zero
	}
	return result
}

func (b bucketClient) Time() time.Time { return b.p.c.store.Time() }
