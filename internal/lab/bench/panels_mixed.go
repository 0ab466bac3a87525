package bench

import (
	"context"
	"errors"
	"maps"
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

// mixedStretches last for the run's duration each. The readers all begin cold, so they have no hints. They are replaced
// one after another in the third, and the leader is killed as the last begins.
var mixedStretches = []string{"mixed-start", "mixed-calm", replacing, "mixed-failover"}

const replacing = "mixed-replace"

// liveFleet is a fleet that reports at its full rate.
type liveFleet struct {
	*dashboards
	writes samples
	pool   *readerPool
	// rules counts the alerts that have been asked.
	rules atomic.Int64

	mu sync.Mutex
	// saved holds, for each second, when the posts up to it had all been saved.
	saved []time.Time
}

// mix offers the panels to the run's readers, each on two cores, on a schedule from which they are timed.
func (d *dashboards) mix(ctx context.Context, panels []panel) (err error) {
	const leastStretch, setUp = 20 * time.Second, 5 * time.Second
	if d.Queries+d.Alerts == 0 {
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
	pool, err := newReaderPool(d.local, d.readers)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pool.close(ctx)) }()
	var reports, stretches sync.WaitGroup
	defer reports.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &liveFleet{dashboards: d, pool: pool}
	reports.Go(func() { f.report(ctx) })
	for i, name := range mixedStretches {
		stretches.Go(func() { f.offer(ctx, name, drawn, start.Add(time.Duration(i)*length), length) })
	}
	defer stretches.Wait()
	machine.Sleep(ctx, time.Until(start.Add(time.Duration(slices.Index(mixedStretches, replacing))*length)))
	if err := pool.replaceUntil(ctx, start.Add(time.Duration(len(mixedStretches)-1)*length)); err != nil {
		return err
	}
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

// mixedStretch is what the queries of one stretch took.
type mixedStretch struct {
	phase
	byPanel map[string]*samples
	// young is of those that a reader got in its first youngFor, having replaced another.
	young   samples
	failed  atomic.Int64
	queries sync.WaitGroup
}

// offer asks for ranges that end at the present. The panels' turbines are drawn by Zipf's law.
func (f *liveFleet) offer(ctx context.Context, name string, drawn []panel, start time.Time, length time.Duration) {
	s, random := &mixedStretch{byPanel: map[string]*samples{"alert": {}}}, rand.New(rand.NewPCG(f.Seed, uint64(start.Unix())))
	for _, p := range drawn {
		s.byPanel[p.name] = new(samples)
	}
	machine.Sleep(ctx, time.Until(start))
	stop, rate := f.charge(&s.phase, f.pool.all), f.Queries+f.Alerts
	for due := start; due.Sub(start) < length && machine.Sleep(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(rate)) {
		p, n := drawn[random.IntN(len(drawn))], int(math.Pow(float64(f.model.feed.Turbines()), random.Float64()))
		if random.IntN(rate) < f.Alerts {
			p, n = f.model.rule(int(f.rules.Add(1)))
		}
		reader := f.pool.pick(random)
		s.queries.Go(func() { f.ask(ctx, s, p, reader, n, due) })
	}
	stop()
	row := Row{Scenario: name}
	row.ms("write_p99", f.writes.p99())
	f.writes.reset()
	s.queries.Wait()
	s.addTo(&row)
	if name == replacing {
		row.count("replaced", int64(f.pool.ready.count()))
		row.spread("ready", &f.pool.ready)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.publish(row)
}

func (f *liveFleet) ask(ctx context.Context, s *mixedStretch, p panel, reader servingReader, n int, due time.Time) {
	const youngFor = 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	got, err := p.ask(ctx, reader.keelsonNode, n, due)
	took := time.Since(due)
	s.took.add(took)
	s.byPanel[p.name].add(took)
	if due.Sub(reader.since) < youngFor {
		s.young.add(took)
	}
	if err == nil {
		f.judge(p, got, f.settled(due.Add(-got.staleness)))
	} else if s.failed.Add(1) == 1 {
		f.tell("%s: %v", p.name, err)
	}
}

func (s *mixedStretch) addTo(row *Row) {
	s.phase.addTo(row, "query")
	row.ms("query_p99", s.took.p99())
	if s.young.count() > 0 {
		row.ms("new_reader_p99", s.young.p99())
	}
	for _, name := range slices.Sorted(maps.Keys(s.byPanel)) {
		if took := s.byPanel[name]; took.count() > 0 {
			row.ms(name+"_p99", took.p99())
		}
	}
	row.trouble("queries_failed", s.failed.Load())
}
