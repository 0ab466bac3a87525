package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// postsAhead is how long before its time a post is spelled.
	postsAhead = 500 * time.Millisecond
	// postPatience is long, so that a cluster that is slow is not sent everything twice.
	postPatience = 20 * time.Second
	// A gateway has postsInFlight at most. Later ones wait in it, and are still timed from their schedule.
	postsInFlight = 2
	// resendWithin is longer than the policies' delay, so some copies come after their window has landed.
	resendWithin = 3 * time.Second
)

// farm sends a feed on its schedule into a table with a chain of rollups, and follows every window.
type farm struct {
	*run
	feed     turbines.Feed
	tiers    []tier
	books    *books
	balancer *balancer
	shown    shownWindows
	// term is the one in which the last stretch ended, so that every election is in some row.
	term uint64
	// texts holds the buffers of posts that were saved.
	texts sync.Pool

	tally atomic.Pointer[farmTally]
	// unchecked counts the windows that were given up on. Each is timed as if it had been whole then.
	unchecked atomic.Int64
	// resending has one post in a hundred sent twice.
	resending atomic.Bool
	// paused is held while the first rollup is paused, and resumed is when that ended.
	paused  sync.RWMutex
	resumed time.Time
}

// tier is one rollup of the chain.
type tier struct {
	source, table string
	width         time.Duration
}

func dueOf(window model.Span) time.Time { return time.Unix(0, window.Max+1).Add(rollupDelay) }

// farmTally holds what became of the requests that ended, and the windows that fell due, during one stretch.
type farmTally struct {
	saved, retried atomic.Int64
	write, query   samples
	// lately is write, but may be reset.
	lately        samples
	failedQueries atomic.Int64
	whole         []samples // by tier, from when a window was due
	// struck is when the last fault struck, in Unix nanoseconds, and gaps is whole for the windows due at a fault.
	struck   atomic.Int64
	gaps     []samples
	caughtUp samples // from the end of a pause, for the windows that were due in it
}

func (r *run) feedOf(table string) turbines.Feed {
	shapes := turbines.Shapes()
	shape := shapes[slices.IndexFunc(shapes, func(s turbines.Shape) bool { return s.Name == r.Feed })]
	return turbines.Feed{Shape: shape, Table: r.prefix + "_" + table, Seed: r.Seed, Gateways: r.Gateways, Smooth: !r.RandomValues}
}

func newFarm(ctx context.Context, r *run) (*farm, error) {
	f := &farm{run: r, feed: r.feedOf("farm"), balancer: newBalancer(r.writers)}
	f.texts.New = func() any { return new(make([]byte, 0, postBytes(f.feed))) }
	var err error
	if _, f.term, err = r.leader(ctx); err != nil {
		return nil, err
	}
	if f.tiers, err = r.setRollups(ctx, f.feed.Table); err != nil {
		return nil, err
	}
	f.feed.Start = time.Now().Truncate(time.Second).UnixNano()
	f.books = &books{feed: f.feed, wider: r.Window[1:], retired: map[model.Span]*sums{}}
	f.cut()
	return f, r.setRetention(ctx, r.Keep, f.feed.Table)
}

// setRollups gives a table the run's chain.
func (r *run) setRollups(ctx context.Context, table string) (tiers []tier, _ error) {
	source := table
	for i, width := range r.Window {
		t := tier{source, fmt.Sprint(table, "_", i+1), width}
		if err := r.setRollup(ctx, t); err != nil {
			return nil, err
		}
		tiers, source = append(tiers, t), t.table
	}
	return tiers, nil
}

func (r *run) setRollup(ctx context.Context, t tier) error {
	return r.order(ctx, "set the rollup of "+t.source, func(ctx context.Context, writer *keelsonNode, id model.ID) error {
		return writer.SetRollup(ctx, id, t.source, t.table, t.width, rollupDelay)
	})
}

func (r *run) pauseRollup(ctx context.Context, table string, paused bool) error {
	return r.order(ctx, "pause or resume the rollup of "+table, func(ctx context.Context, writer *keelsonNode, id model.ID) error {
		call := writer.maintenance.ResumePolicy
		if paused {
			call = writer.maintenance.PausePolicy
		}
		_, err := call(ctx, connect.NewRequest(&api.PolicyRequest{Id: id.String(), Table: table, Kind: "rollup"}))
		return finalIfRefused(err)
	})
}

// order has some writer save an order, with one id however often it is sent.
func (r *run) order(ctx context.Context, what string, send func(context.Context, *keelsonNode, model.ID) error) error {
	id := newID()
	if err := r.callAny(ctx, r.writers, func(ctx context.Context, writer *keelsonNode) error { return send(ctx, writer, id) }); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// callAny calls Keelson's nodes in turn, until one answers or the run's patience ends.
func (r *run) callAny(ctx context.Context, nodes []Node, call func(context.Context, *keelsonNode) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	_, err := tryInTurn(ctx, nodes, rand.IntN(len(nodes)), giveUpAfter, func(ctx context.Context, node Node) error {
		return call(ctx, node.(*keelsonNode))
	})
	return err
}

// save sends lines until a writer has saved them, since the model counts every line.
func (r *run) save(ctx context.Context, turn int, lines []byte) (retries int, err error) {
	return tryInTurn(ctx, r.writers, turn, postPatience, func(ctx context.Context, writer Node) error {
		return writer.(engine).Write(ctx, lines)
	})
}

// cut begins a new tally and returns it.
func (f *farm) cut() *farmTally {
	t := &farmTally{whole: make([]samples, len(f.tiers)), gaps: make([]samples, len(f.tiers))}
	f.tally.Store(t)
	return t
}

// work runs the farm until ctx ends.
func (f *farm) work(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { f.balancer.watch(ctx) })
	work.Go(func() { f.showDashboards(ctx, f.query) })
	work.Go(func() {
		const tellEvery = 10 * time.Second
		for machine.Sleep(ctx, tellEvery) {
			f.tell("in %v, %s", tellEvery, f.balancer.summary())
		}
	})
	inFlight := make([]chan struct{}, f.Gateways)
	for gateway := range inFlight {
		inFlight[gateway] = make(chan struct{}, postsInFlight)
	}
	width := f.tiers[0].width
	next := spanAround(f.feed.Start, width)
	// A second's posts hold lines of the next second too, and so may belong to two windows.
	var open []*window
	for second := 0; ; second++ {
		begins := f.feed.Start + int64(second)*int64(time.Second)
		for ; next.Min < begins+2*int64(time.Second); next = spanAround(next.Max+1, width) {
			w := f.books.open(next)
			w.posts.Add(1)
			open = append(open, w)
			work.Go(func() { f.follow(ctx, w) })
		}
		if open[0].span.Max < begins {
			open[0].posts.Done()
			open = open[1:]
		}
		for _, post := range f.feed.Posts(second) {
			if !machine.Sleep(ctx, time.Until(time.Unix(0, post.Due))-postsAhead) {
				for _, w := range open {
					w.posts.Done()
				}
				return
			}
			// The gateway's second ended just before the post was due.
			in := slices.DeleteFunc(slices.Clone(open), func(w *window) bool { return w.span.Min > post.Due })
			for _, w := range in {
				w.posts.Add(1)
			}
			work.Go(func() {
				inFlight[post.Gateway] <- struct{}{}
				f.send(ctx, post)
				<-inFlight[post.Gateway]
				for _, w := range in {
					w.posts.Done()
				}
				if f.resending.Load() && rand.IntN(100) == 0 && machine.Sleep(ctx, rand.N(resendWithin)) {
					_, _ = f.balancer.write(ctx, post.Gateway+1, f.feed.AppendPost(nil, post)) // It changes nothing, whether saved or not.
				}
			})
		}
	}
}

// postBytes is enough for the text of a post.
func postBytes(feed turbines.Feed) int {
	return (70 + 18*len(feed.Fields)) * turbines.PointsPerPost / len(feed.Fields)
}

func (f *farm) send(ctx context.Context, post turbines.Post) {
	if ctx.Err() != nil {
		return
	}
	text := f.texts.Get().(*[]byte)
	*text = f.feed.AppendPost((*text)[:0], post)
	body, due := *text, time.Unix(0, post.Due)
	if f.Gzip {
		body = zip(body)
	}
	machine.Sleep(ctx, time.Until(due))
	retries, err := f.balancer.write(ctx, post.Gateway, body)
	if err != nil {
		return
	}
	t := f.tally.Load()
	t.write.add(time.Since(due))
	t.lately.add(time.Since(due))
	t.saved.Add(turbines.PointsPerPost)
	if retries > 0 { // An attempt that was given up may still read the text.
		t.retried.Add(1)
	} else {
		f.texts.Put(text)
	}
}

// follow times and checks a window, and each wider one that ends with it.
func (f *farm) follow(ctx context.Context, w *window) {
	f.books.fill(w)
	w.posts.Wait()
	var wider sync.WaitGroup
	defer wider.Wait()
	for i, t := range f.tiers[1:] {
		if span := spanAround(w.span.Max, t.width); span.Max == w.span.Max {
			wider.Go(func() {
				f.books.still.RLock()
				defer f.books.still.RUnlock()
				f.followIn(ctx, i+1, f.books.sumsIn(span))
			})
		}
	}
	f.followIn(ctx, 0, w.sums)
	f.books.close(w)
}

func (f *farm) followIn(ctx context.Context, tier int, want *sums) {
	due, table := dueOf(want.span), f.tiers[tier].table
	machine.Sleep(ctx, time.Until(due))
	f.paused.RLock()
	resumed := f.resumed
	f.paused.RUnlock()
	t, asked := f.tally.Load(), time.Since(due)
	whole, index, err := f.awaitWhole(ctx, table, want)
	if err == nil {
		f.tell("tier %d was whole %v after it was due, and awaited from %v on", tier+1, whole.Sub(due).Round(time.Millisecond), asked.Round(time.Millisecond))
		err = f.check(ctx, table, want)
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		f.unchecked.Add(1)
		f.tell("%v", err)
	} else if tier == 0 && f.Queries > 0 {
		f.shown.add(want, index)
	}
	if t.struck.Load() == due.UnixNano() {
		defer t.gaps[tier].add(whole.Sub(due))
	}
	switch {
	case resumed.After(due):
		t.caughtUp.add(whole.Sub(resumed))
	case want.span.Min >= f.feed.Start || tier > 0: // The first window is short.
		t.whole[tier].add(whole.Sub(due))
	}
}
