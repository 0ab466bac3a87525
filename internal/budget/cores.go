package budget

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// scheduler hands out the cores by weighted fair queueing: a free core goes to the waiting kind of work that
// has had the least time for its weight. Within a kind, tasks are served in order of arrival.
type scheduler struct {
	size   int
	queues []*queue
	brake  *brake

	mu   sync.Mutex
	busy int
	// handedOut is when a task last got one of the cores.
	handedOut time.Time
	// clock is the virtual time of the last kind that was served. One that was idle resumes from it, and so saves nothing up.
	clock time.Duration
	// quota is nil unless the process has one. retry is set while tasks wait for time alone.
	quota *quota
	retry *time.Timer
	// ofWrites is the time that writes had had by writesAt. Each part of it fades with the time constant writesMemory.
	ofWrites time.Duration
	writesAt time.Time
}

// queue implements model.Cores.
type queue struct {
	*scheduler
	work   model.Work
	weight int64
	most   int

	held    int
	waiters []task
	// served is the virtual time that it has had, and used the real time.
	served, used time.Duration
}

// task is a call of Acquire that waits.
type task struct {
	granted chan struct{}
	since   time.Time
}

// entryFee is charged as a task begins, so that a kind cannot take every free core before any of its time is known.
const entryFee = 100 * time.Microsecond

func newScheduler(cfg Config, brake *brake) *scheduler {
	s := &scheduler{size: max(cfg.Cores, 2), brake: brake}
	if cfg.Quota > 0 {
		s.quota = newQuota(cfg)
	}
	for _, work := range slices.Sorted(maps.Keys(weights)) {
		q := &queue{scheduler: s, work: work, weight: weights[work], most: s.size}
		// A rewrite's sort holds its core for seconds, and nothing can take it away. So they leave half to those who cannot wait.
		if work == standby || work == model.RewriteWork && cfg.Role != model.Compactor {
			q.most = s.size / 2
		}
		// A reader's alerts cannot wait for its reports. On other nodes, queries as a whole have only a small share.
		if cfg.Role == model.Reader && work != model.ScanWork {
			q.weight *= 4
		}
		s.queues = append(s.queues, q)
	}
	return s
}

func (s *scheduler) queueOf(work model.Work) *queue {
	i := slices.IndexFunc(s.queues, func(q *queue) bool { return q.work == work })
	if i < 0 {
		panic("budget: no kind of work is named " + work)
	}
	return s.queues[i]
}

func (q *queue) Size() int { return q.most }

func (q *queue) Backlog() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiters) == 0 {
		return 0
	}
	return time.Since(q.waiters[0].since)
}

type foldKey struct{}

// Folding returns a context whose tasks sum a live window, and so have a queue of their own. While leads reports true
// they wait behind no backlog. Otherwise nobody waits for them, and they get the least share of the cores, and half at most.
func Folding(ctx context.Context, leads func() bool) context.Context {
	return context.WithValue(ctx, foldKey{}, leads)
}

func (q *queue) Acquire(ctx context.Context) (release func(), err error) {
	if leads, folds := ctx.Value(foldKey{}).(func() bool); folds && leads() {
		q = q.queueOf(fold)
	} else if folds {
		q = q.queueOf(standby)
	}
	q.brake.pass(turnBytes)
	stopwatch, _ := ctx.Value(stopwatchKey{}).(*Stopwatch)
	stopwatch.count(1)
	granted := make(chan struct{})
	q.mu.Lock()
	if len(q.waiters) == 0 {
		q.served = max(q.served, q.clock)
	}
	q.waiters = append(q.waiters, task{granted, time.Now()})
	q.dispatch()
	q.mu.Unlock()
	if !q.await(ctx, granted) && q.withdraw(granted) {
		stopwatch.count(-1)
		return nil, context.Cause(ctx)
	}
	began := time.Now()
	return func() {
		q.release(time.Since(began))
		stopwatch.count(-1)
	}, nil
}

// withdraw reports false if the waiter was granted first.
func (q *queue) withdraw(granted chan struct{}) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.waiters, func(t task) bool { return t.granted == granted })
	if i >= 0 {
		q.waiters = slices.Delete(q.waiters, i, i+1)
	}
	return i >= 0
}

func (q *queue) release(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.held, q.busy = q.held-1, q.busy-1
	q.used, q.served = q.used+took, q.served+took/time.Duration(q.weight)
	if q.writes() {
		q.ofWrites, q.writesAt = q.recentWrites()+took, time.Now()
	}
	q.dispatch()
}

const writesMemory = time.Second

func (s *scheduler) recentWrites() time.Duration {
	return time.Duration(float64(s.ofWrites) * math.Exp(-time.Since(s.writesAt).Seconds()/writesMemory.Seconds()))
}

// WritesCrowd reports whether writes have lately held a quarter of the cores. To refuse any fewer would hardly speed up other work.
func (b *Budget) WritesCrowd() bool {
	b.cores.mu.Lock()
	defer b.cores.mu.Unlock()
	return 4*b.cores.recentWrites() >= time.Duration(b.cores.size)*writesMemory
}

func (s *scheduler) dispatch() {
	for s.busy <= s.size {
		q := s.next()
		if q == nil {
			if slices.ContainsFunc(s.queues, (*queue).shutOut) {
				s.retrySoon()
			}
			return
		}
		// One task always runs. Otherwise whatever else uses the quota up would stop all work.
		if s.quota != nil && s.busy > 0 && s.quota.spent() {
			s.retrySoon()
			return
		}
		if s.busy < s.size {
			s.handedOut = time.Now()
		}
		close(q.waiters[0].granted)
		q.waiters, q.held, s.busy = q.waiters[1:], q.held+1, s.busy+1
		s.clock, q.served = max(s.clock, q.served), q.served+entryFee/time.Duration(q.weight)
	}
}

// next returns nil if no kind may have another core.
func (s *scheduler) next() (next *queue) {
	for _, q := range s.queues {
		if s.busy == s.size && (!q.shutOut() || time.Since(s.handedOut) < shutOutPatience) {
			continue
		}
		if len(q.waiters) > 0 && q.held < q.most && (next == nil || q.served < next.served) {
			next = q
		}
	}
	return next
}

// No core can be taken back from a long task. So once other work has held all of them for shutOutPatience with no
// break, one task of a write runs beside it, and the kernel shares the time.
const shutOutPatience = 50 * time.Millisecond

// shutOut reports whether a write waits here, and none holds a core.
func (q *queue) shutOut() bool {
	return q.writes() && len(q.waiters) > 0 && !slices.ContainsFunc(q.queues, func(other *queue) bool { return other.writes() && other.held > 0 })
}

func (q *queue) writes() bool { return q.work == model.IngestWork || q.work == model.FlushWork }

func (s *scheduler) retrySoon() {
	if s.retry == nil {
		s.retry = time.AfterFunc(quotaPoll, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.retry = nil
			s.dispatch()
		})
	}
}
