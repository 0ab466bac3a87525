package maintenance

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// recentFor is how long after its end a window's revisions come before ingest too. Gateways that overload has put behind catch up within it.
const recentFor = 2 * time.Minute

// timedCalls holds the calls to the executor that live windows wait for.
type timedCalls struct {
	mu sync.Mutex
	// allowed holds for each how long it may be at the cores before that is a lag.
	allowed map[*budget.Stopwatch]time.Duration
}

// begin returns the context for a call, and a function that ends it and says how long it was at the cores.
func (c *timedCalls) begin(ctx context.Context, allowed time.Duration) (_ context.Context, end func() time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.allowed == nil {
		c.allowed = map[*budget.Stopwatch]time.Duration{}
	}
	stopwatch := new(budget.Stopwatch)
	c.allowed[stopwatch] = allowed
	return stopwatch.Time(ctx), func() time.Duration {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.allowed, stopwatch)
		return stopwatch.Elapsed()
	}
}

func (c *timedCalls) lag() (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for stopwatch, allowed := range c.allowed {
		if elapsed := stopwatch.Elapsed(); elapsed > allowed {
			longest = max(longest, elapsed)
		}
	}
	return longest
}

// CoreLags returns the longest that a call which is under way has held the cores or waited for them: of a fold that sums new
// points, and of a live or recent window's job. Fewer points in the cluster shorten the first, and fewer on this writer both.
// It must be called several times a second.
func (w *Runner) CoreLags() (ofFolds, ofJobs time.Duration) {
	return w.calls.folds.lag(), w.calls.jobs.lag()
}

// Warm reports whether this writer keeps running sums.
func (w *Runner) Warm() bool { return w.warm.Load() }

// sum makes a call that reads files. A fold that begins cold is far behind, and yet gains: each call takes less than the one
// before. So a call lags only once it has taken longer than the quickest. The rollups above get no more rows for more points.
func (f *fold) sum(ctx context.Context, view *state.View, do func(context.Context) error) error {
	if view.Jobs().Table(f.task.Table).Rollup.Active() {
		return f.call(func() error { return do(ctx) })
	}
	if f.trail.astray || f.Stripes() < model.StripeCount {
		f.quickest = math.MaxInt64
	}
	ctx, end := f.runner.calls.folds.begin(ctx, f.quickest)
	defer func() {
		if took := end(); took > 0 {
			f.quickest = min(f.quickest, took)
		}
	}()
	return f.call(func() error { return do(ctx) })
}
