package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// A real sender gives an attempt up after senderPatience, as Telegraf does, and makes the next after senderPause.
const senderPatience, senderPause = 5 * time.Second, time.Second

// afterOutage has every gateway replay a backlog into a cluster whose bucket is down, and whose leader is killed meanwhile.
// It times the writes from the bucket's return, and the backlog's rollup from the last of them.
func (r *run) afterOutage(ctx context.Context) error {
	if err := r.needKeelson(); err != nil {
		return err
	}
	f, err := newFarm(ctx, r)
	if err != nil {
		return err
	}
	past, span, err := f.backlogOf(ctx)
	if err != nil {
		return err
	}
	mend, err := r.cutBuckets(ctx)
	if err != nil {
		return err
	}
	replay := &replay{run: r, feed: past, seconds: r.Windows * int(r.Window[0].Seconds())}
	var gateways errgroup.Group
	for gateway := range r.Gateways {
		gateways.Go(func() error { return replay.send(ctx, gateway) })
	}
	if err := errors.Join(r.crashLeaderWithin(ctx, r.Duration), mend()); err != nil {
		return err
	}
	r.tell("the bucket is back")
	back, row := time.Now(), Row{Scenario: "catch-up"}
	replay.refused.Store(0)
	replay.timedOut.Store(0)
	row.add("backlog_seconds", float64(replay.seconds))
	err = r.besideLiveWindows(ctx, &row, r.smallFeed("live"), func() error {
		if err := gateways.Wait(); err != nil {
			return err
		}
		replay.addTo(&row, back)
		last := time.Now()
		whole, _, err := r.awaitWhole(ctx, f.tiers[0].table, &sums{span: span})
		row.ms("caught_up", whole.Sub(last))
		return err
	})
	if err != nil {
		return err
	}
	r.publish(row)
	return r.checkBacklog(ctx, f.tiers[0], past, span)
}

// cutBuckets takes the bucket from every writer.
func (r *run) cutBuckets(ctx context.Context) (mend func() error, _ error) {
	var mends []func() error
	for _, writer := range r.writers {
		mend, err := r.cluster.Inject(ctx, CutBucket, writer)
		if err != nil {
			return nil, err
		}
		mends = append(mends, mend)
	}
	return func() (err error) {
		for _, mend := range mends {
			err = errors.Join(err, mend())
		}
		return err
	}, nil
}

// crashLeaderWithin kills the leader halfway through a time, and starts it again at the end.
func (r *run) crashLeaderWithin(ctx context.Context, length time.Duration) error {
	machine.Sleep(ctx, length/2)
	leader, _, err := r.leader(ctx)
	if err != nil {
		return err
	}
	restart, err := r.cluster.Inject(ctx, Crash, leader)
	if err != nil {
		return err
	}
	machine.Sleep(ctx, length/2)
	return restart()
}

// replay sends the first seconds of a feed as fast as they are taken. Each gateway has one request under way.
type replay struct {
	*run
	feed    turbines.Feed
	seconds int

	refused, timedOut atomic.Int64
	write             samples
	resume            sync.Once
	resumed           time.Time
}

func (p *replay) send(ctx context.Context, gateway int) error {
	ctx, cancel := context.WithTimeout(ctx, p.Duration+p.Patience)
	defer cancel()
	for from, turn := 0, gateway; from < p.seconds; from += preloadSeconds {
		var text []byte
		for second := from; second < min(from+preloadSeconds, p.seconds); second++ {
			text = p.feed.AppendPost(text, turbines.Post{Gateway: gateway, Second: second, Due: int64(second*p.Gateways + gateway)})
		}
		if p.Gzip {
			text = zip(text)
		}
		for ; !p.try(ctx, p.writers[turn%len(p.writers)], text); turn++ {
			if !machine.Sleep(ctx, senderPause) {
				return errors.New("a gateway could not save its backlog")
			}
		}
	}
	return nil
}

func (p *replay) try(ctx context.Context, writer Node, text []byte) (saved bool) {
	ctx, cancel := context.WithTimeout(ctx, senderPatience)
	defer cancel()
	began := time.Now()
	switch err := writer.(engine).Write(ctx, text); {
	case err == nil:
		p.write.add(time.Since(began))
		p.resume.Do(func() { p.resumed = time.Now() })
		return true
	case ctx.Err() != nil:
		p.timedOut.Add(1)
	default:
		p.refused.Add(1)
	}
	return false
}

// addTo must follow the last write at once.
func (p *replay) addTo(row *Row, back time.Time) {
	row.ms("writes_resumed", p.resumed.Sub(back))
	row.add("points_per_s", float64(p.Gateways*p.seconds*turbines.PointsPerPost)/time.Since(p.resumed).Seconds())
	row.latency("write", &p.write)
	row.count("refused", p.refused.Load())
	row.count("timed_out", p.timedOut.Load())
}

// backlogOf returns the farm's feed as it was for some windows that have passed, and their span. The last posts
// reach into one more window, which is rolled up but not timed.
func (f *farm) backlogOf(ctx context.Context) (turbines.Feed, model.Span, error) {
	past, width := f.feed, f.Window[0]
	length := time.Duration(f.Windows) * width
	past.Start = spanAround(f.feed.Start, width).Min - int64(length+width)
	span := model.Span{Min: past.Start, Max: past.Start + int64(length) - 1}
	return past, span, f.setRetention(ctx, f.Keep+length+time.Hour, past.Table)
}

func (r *run) checkBacklog(ctx context.Context, rollup tier, past turbines.Feed, span model.Span) error {
	return inParallel(ctx, r.Windows, func(ctx context.Context, i int) error {
		return r.check(ctx, rollup.table, sumsOf(past, spanAround(span.Min+int64(i)*int64(rollup.width), rollup.width)))
	})
}
