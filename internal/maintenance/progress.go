package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const (
	// A leader's step has stalled when it has shown no sign of life for stallAfter, plus the time
	// that its bytes take at minRate, in bytes a second. An upload goes by the store's rate if that has lately been lower.
	stallAfter = 1500 * time.Millisecond
	minRate    = 4 << 20

	// startSlack is how far apart two executor calls may start and still run in either order.
	startSlack = 100 * time.Millisecond
)

// These kinds of step wait for others of their kind.
const (
	anExecutorCall = "the executor"
	anUpload       = "an upload"
)

// Followers know these by their words, in a setback.
const (
	// aLongUpload is one that a proxy's limit may stop, which no small request shows.
	aLongUpload = anUpload + " of over 1 MiB"
	// aRepeatedRead has failed, and is made again.
	aRepeatedRead = "a read"
	overduePrefix = "for too long, "
)

// uploadOf names the upload of some objects.
func uploadOf(objects ...object) string {
	if slices.ContainsFunc(objects, func(o object) bool { return len(o.body) >= longUpload }) {
		return aLongUpload
	}
	return anUpload
}

// timeFor is what a step is allowed for handling that many bytes.
func timeFor(size int64) time.Duration {
	return time.Duration(float64(size) / minRate * float64(time.Second))
}

// progress holds the steps that are under way, and tells slow ones from those that fail or stall.
// A stall alone ends none of them: a bucket or an executor that is slow for every writer must still get done.
type progress struct {
	runtime machine.Runtime
	*queue
}

// queue holds the steps of a leader and of its trials, which share one executor and one link.
type queue struct {
	mu    sync.Mutex
	steps []*step
	// perMiB is how long uploads have lately taken for that much.
	perMiB machine.Usual
	// slowest is the longest that one has lately taken, whatever its size, and slowAt is when one last took half of that.
	slowest time.Duration
	slowAt  time.Time
}

func newProgress(runtime machine.Runtime) *progress { return &progress{runtime, new(queue)} }

// behind returns a progress with no steps of its own, whose steps may be queued behind those of p.
func (p *progress) behind() *progress { return &progress{p.runtime, p.queue} }

// own yields the steps that p has begun, with the lock held.
func (p *progress) own(yield func(*step) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.steps {
		if s.progress == p && !yield(s) {
			return
		}
	}
}

// A step is something that maintenance waits for, with all of its attempts.
type step struct {
	progress *progress
	// job is nil if all jobs wait for the step.
	job  *logpb.Job
	what string
	// abandon, if set, ends an attempt that has no timely end of its own.
	abandon func()
	// requests counts those of a call to the executor that are with the bucket, and reads those among them that are reads with no answer yet.
	requests, reads atomic.Int64

	// moved, if set, counts the bytes that have left, and seen is its last result. Each rise is a sign of life.
	moved func() int64
	seen  int64
	// extra is the time that the step was first allowed.
	extra time.Duration
	// name, if set, says more than what does. size is the bytes of an upload.
	name string
	size int64

	began, alive, deadline time.Time
	failure                error
}

// begin starts a step that is allowed some extra time. The caller must end it.
func (p *progress) begin(job *logpb.Job, what string, extra time.Duration) *step {
	return p.add(&step{job: job, what: what}, extra)
}

// beginCall starts the step of a call to the executor.
func (p *progress) beginCall(job *logpb.Job, abandon func()) *step {
	return p.add(&step{job: job, what: anExecutorCall, abandon: abandon}, 0)
}

// beginUpload starts the step of an upload. The store may take all of its bytes at once, and only then its time for them.
func (p *progress) beginUpload(job *logpb.Job, objects []object, moved func() int64) *step {
	return p.add(&step{job: job, what: anUpload, name: uploadOf(objects...), size: sizeOf(objects), moved: moved}, p.uploadTime(sizeOf(objects)))
}

func (p *progress) uploadTime(size int64) time.Duration {
	return max(timeFor(size), 2*time.Duration(float64(p.perMiB.Time())*float64(size)/(1<<20)))
}

// uploaded takes the time of an object that was stored. Only a long wait for a large one tells the store's rate, and
// one that has spanned an outage must not excuse the next for hours.
func (p *progress) uploaded(size int, took time.Duration) {
	const slowestMiB = 8 * time.Second
	if size > sampleBytes {
		p.perMiB.Observe(min(max(took-stallAfter, 0)/time.Duration(size)<<20, slowestMiB))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := p.runtime.Now(); 2*took >= p.slowest || now.Sub(p.slowAt) > timers.Forgotten {
		p.slowest, p.slowAt = took, now
	}
}

func (p *progress) add(s *step, extra time.Duration) *step {
	now := p.runtime.Now()
	s.progress, s.extra, s.began, s.alive, s.deadline = p, extra, now, now, now.Add(stallAfter+extra)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.steps = append(p.steps, s)
	return s
}

// advance records a sign of life, after which the step is allowed its time again.
func (s *step) advance(extra time.Duration) {
	now := s.progress.runtime.Now()
	s.progress.mu.Lock()
	s.alive = now
	s.progress.mu.Unlock()
	s.allow(extra)
}

// allow gives the step extra time, counted from its last sign of life.
//
// An executor may queue its calls, and uploads share a link, so those that began later get the same deadline. Otherwise a
// backlog would look like a stall, and the lead would go round the writers as long as it lasted.
func (s *step) allow(extra time.Duration) {
	p := s.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	deadline := s.alive.Add(stallAfter + extra)
	for _, other := range p.steps {
		queued := other.what == s.what && (s.what == anExecutorCall || s.what == anUpload) && other.began.Add(startSlack).After(s.began)
		if (other == s || queued) && other.deadline.Before(deadline) {
			other.deadline = deadline
		}
	}
}

// excuse gives every job's step its time again, since it may be waiting in the node's own queue for the bucket.
func (p *progress) excuse() {
	deadline := p.runtime.Now().Add(stallAfter)
	for s := range p.own {
		if s.job != nil && s.deadline.Before(deadline) {
			s.deadline = deadline
		}
	}
}

// fail marks the step as failing until it ends. A later call that succeeds does not clear that: a
// gate that can read the head and not swap it would be healthy half of the time.
func (s *step) fail(err error) {
	s.progress.mu.Lock()
	defer s.progress.mu.Unlock()
	s.failure = err
}

// await waits for a signal, unless the step shows no sign of life for so long.
func (s *step) await(ctx context.Context, done machine.Signal, silence time.Duration) error {
	p := s.progress
	for left := silence; left > 0; {
		waiting, cancel := p.runtime.WithTimeout(ctx, left)
		err := done.Wait(waiting)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
		p.mu.Lock()
		left = silence - p.runtime.Now().Sub(s.alive)
		p.mu.Unlock()
	}
	return context.DeadlineExceeded
}

func (s *step) end() {
	p := s.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	p.steps = slices.DeleteFunc(p.steps, func(other *step) bool { return other == s })
}

// A holdup is a step that fails or has stalled.
type holdup struct {
	job   *logpb.Job
	err   error
	began time.Time
	// overdue is set if it is more than slow, though it may go on for minutes before it ends its job.
	overdue bool
}

var errStalled = errors.New("shows no sign of life")

// holdups returns the oldest first.
func (p *progress) holdups() (found []holdup) {
	// A narrow store may take all bodies at once, and answer none until it has worked through all.
	const timesSlower = 10
	var narrowTime time.Duration
	for s := range p.own {
		narrowTime += timesSlower * timeFor(s.size)
	}
	now := p.runtime.Now()
	for s := range p.own {
		if s.moved != nil && s.moved() > s.seen {
			s.seen, s.deadline = s.moved(), now.Add(stallAfter+s.extra)
		}
		switch name := cmp.Or(s.name, s.what); {
		case s.failure != nil:
			found = append(found, holdup{s.job, fmt.Errorf("%s fails: %w", name, s.failure), s.began, s.what == aRepeatedRead && now.Sub(s.began) > stallAfter})
		case now.After(s.deadline):
			overdue := s.what == anUpload && now.Sub(s.deadline) > max(3*stallAfter+narrowTime, 2*p.slowest)
			found = append(found, holdup{s.job, fmt.Errorf("%s %w", name, errStalled), s.began, overdue})
		}
	}
	return found
}

// abandonProbe ends the attempt at the probe, if one is under way.
func (p *progress) abandonProbe() {
	for s := range p.own {
		if s.what == theProbe {
			s.abandon()
		}
	}
}

// abandonCalls ends the calls to the executor that have stalled for so long, and that are picked.
func (p *progress) abandonCalls(stalledFor time.Duration, picks func(*step) bool) {
	before := p.runtime.Now().Add(-stalledFor)
	for s := range p.own {
		if s.what == anExecutorCall && s.deadline.Before(before) && picks(s) {
			s.abandon()
		}
	}
}

// underWay reports whether a job has a step.
func (p *progress) underWay(id []byte) bool {
	for s := range p.own {
		if bytes.Equal(s.job.GetId(), id) {
			return true
		}
	}
	return false
}
