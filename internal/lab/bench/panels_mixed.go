package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

// panelShares gives each panel's percentage of the mixed queries.
var panelShares = map[string]int{"turbine-long": 60, "sites-15m": 30, "sites-long": 5, "latest": 5}

// mixedStretches last for the run's duration each. The readers begin cold, and the leader is killed as the last begins.
var mixedStretches = []string{"mixed-start", "mixed-calm", "mixed-failover"}

// liveFleet is a fleet that reports at its full rate.
type liveFleet struct {
	*dashboards
	writes samples

	mu sync.Mutex
	// saved holds, for each second, when the posts up to it had all been saved.
	saved []time.Time
}

// mix offers the panels to the run's readers, each on two cores, on a schedule from which they are timed.
func (d *dashboards) mix(ctx context.Context, panels []panel) error {
	const leastStretch, setUp = 20 * time.Second, 5 * time.Second
	if d.Queries == 0 {
		return nil
	}
	length, start := max(d.Duration, leastStretch), time.Now().Add(setUp).Truncate(time.Second)
	d.model.extend(time.Unix(0, d.model.ticks[len(d.model.ticks)-1].span.Max+1), start.Truncate(time.Minute), time.Minute)
	if err := d.write(ctx, len(d.model.ticks)-d.written); err != nil {
		return err
	}
	d.model.feed.Start = start.UnixNano()
	d.model.extend(start, start.Add(time.Duration(len(mixedStretches))*length+time.Second), time.Second)
	var drawn []panel
	for _, p := range panels {
		drawn = append(drawn, slices.Repeat([]panel{p}, panelShares[p.name])...)
	}
	for turn, reader := range d.readers {
		if err := pinToPair(reader.Process().PID, turn); err != nil {
			return err
		}
	}
	var reports, stretches sync.WaitGroup
	defer reports.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &liveFleet{dashboards: d}
	reports.Go(func() { f.report(ctx) })
	for i, name := range mixedStretches {
		stretches.Go(func() { f.offer(ctx, name, drawn, start.Add(time.Duration(i)*length), length) })
	}
	defer stretches.Wait()
	machine.Sleep(ctx, time.Until(start.Add(time.Duration(len(mixedStretches)-1)*length)))
	leader, _, err := d.leader(ctx)
	if err != nil {
		return err
	}
	heal, err := d.cluster.Inject(ctx, Crash, leader)
	if stretches.Wait(); err != nil {
		return err
	}
	return errors.Join(heal(), ctx.Err())
}

// report sends the feed until ctx ends.
func (f *liveFleet) report(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	balancer, previous := newBalancer(f.writers), new(sync.WaitGroup)
	work.Go(func() { balancer.watch(ctx) })
	for second := 0; ctx.Err() == nil; second++ {
		posts, noted := previous, new(sync.WaitGroup)
		for _, post := range f.model.feed.Posts(second) {
			due := time.Unix(0, post.Due)
			machine.Sleep(ctx, time.Until(due))
			posts.Go(func() {
				_, err := balancer.write(ctx, post.Gateway, f.model.feed.AppendPost(make([]byte, 0, postBytes(f.model.feed)), post))
				f.verdicts.expect(err == nil || ctx.Err() != nil, func() string { return "a post was refused: " + err.Error() })
				f.writes.add(time.Since(due))
			})
		}
		noted.Go(func() {
			posts.Wait()
			f.mu.Lock()
			defer f.mu.Unlock()
			f.saved = append(f.saved, time.Now())
		})
		previous = noted
	}
	previous.Wait()
}

// settled returns the instant up to which every point had been saved at a time.
func (f *liveFleet) settled(at time.Time) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	seconds := sort.Search(len(f.saved), func(i int) bool { return f.saved[i].After(at) })
	return f.model.feed.Start + int64(seconds)*int64(time.Second) - 1
}

// offer asks for ranges that end at the present. Turbines are drawn by Zipf's law.
func (f *liveFleet) offer(ctx context.Context, name string, drawn []panel, start time.Time, length time.Duration) {
	var all phase
	var queries sync.WaitGroup
	var failed atomic.Int64
	var stops []func()
	machine.Sleep(ctx, time.Until(start))
	for _, reader := range f.readers {
		stops = append(stops, f.charge(&all, reader))
	}
	byPanel, random := map[string]*samples{}, rand.New(rand.NewPCG(f.Seed, uint64(start.Unix())))
	for _, p := range drawn {
		byPanel[p.name] = new(samples)
	}
	for due := start; due.Sub(start) < length && machine.Sleep(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(f.Queries)) {
		p, reader := drawn[random.IntN(len(drawn))], f.readers[random.IntN(len(f.readers))]
		n := int(math.Pow(float64(f.model.feed.Turbines()), random.Float64()))
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
			defer cancel()
			got, err := p.ask(ctx, reader.(*keelsonNode), n, due)
			all.took.add(time.Since(due))
			if byPanel[p.name].add(time.Since(due)); err == nil {
				f.judge(p, got, f.settled(due.Add(-got.staleness)))
			} else if failed.Add(1) == 1 {
				f.tell("%s: %v", p.name, err)
			}
		})
	}
	for _, stop := range stops {
		stop()
	}
	row := Row{Scenario: name}
	row.ms("write_p99", f.writes.p99())
	f.writes.reset()
	queries.Wait()
	all.addTo(&row, "query")
	row.ms("query_p99", all.took.p99())
	for _, p := range slices.CompactFunc(slices.Clone(drawn), func(a, b panel) bool { return a.name == b.name }) {
		row.ms(p.name+"_p99", byPanel[p.name].p99())
	}
	row.trouble("queries_failed", failed.Load())
	f.mu.Lock()
	defer f.mu.Unlock()
	f.publish(row)
}
