package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/internal/machine"
)

// mixedLoad is a stretch that lasts for the run's duration, and offers a multiple of its queries and alerts.
type mixedLoad struct {
	name  string
	times int
}

const replacing = "mixed-replace"

// mixedLoads begin with cold readers, which have no hints. Unless there are multiples, those are later replaced
// one after another, and the leader is killed as the last stretch begins.
func (d *dashboards) mixedLoads() []mixedLoad {
	loads := []mixedLoad{{"mixed-start", 1}}
	if len(d.Multiples) == 0 {
		return append(loads, mixedLoad{"mixed-calm", 1}, mixedLoad{replacing, 1}, mixedLoad{"mixed-failover", 1})
	}
	for _, times := range d.Multiples {
		loads = append(loads, mixedLoad{fmt.Sprintf("mixed-x%d", times), int(times)})
	}
	return loads
}

// liveFleet is a table whose turbines report at their full rate.
type liveFleet struct {
	*dashboards
	writes *samples

	mu sync.Mutex
	// saved holds, for each second, when the posts up to it had all been saved.
	saved []time.Time
}

// mixedRun is the queries on two live fleets.
type mixedRun struct {
	*dashboards
	queryMix
	fleets map[*fleetModel]*liveFleet
	writes samples
	pool   *readerPool
	// publishing is held for a stretch's row.
	publishing sync.Mutex
}

// loadSensors adds a table in which half as many turbines have four series each. Its windows are made late, and are not merged.
func (d *dashboards) loadSensors(ctx context.Context) (*dashboards, error) {
	feed := d.feedOf("sensors")
	feed.Sensors, feed.Rate, feed.Gateways = 4, 1, (feed.Gateways+1)/2
	sensors := d.newDashboards(d.local, feed, ruleLength)
	return sensors, sensors.writeAndRollUp(ctx)
}

// goLive writes the history up to a start, from which the model has the feed.
func (d *dashboards) goLive(ctx context.Context, start time.Time, length time.Duration) error {
	d.model.extend(time.Unix(0, d.model.ticks[len(d.model.ticks)-1].span.Max+1), start.Truncate(time.Minute), time.Minute)
	err := d.write(ctx, len(d.model.ticks)-d.written)
	d.model.feed.Start = start.UnixNano()
	d.model.extend(start, start.Add(length+time.Second), time.Second)
	return err
}

// mix offers panels and alerts to the run's readers, each on two cores, on a schedule from which they are timed.
func (d *dashboards) mix(ctx context.Context, panels []panel) (err error) {
	const leastStretch, setUp = 20 * time.Second, 5 * time.Second
	if d.Queries+d.Alerts == 0 {
		return nil
	}
	sensors, err := d.loadSensors(ctx)
	if err != nil {
		return err
	}
	m := &mixedRun{dashboards: d, queryMix: newQueryMix(panels, d.model, sensors.model), fleets: map[*fleetModel]*liveFleet{}}
	loads, length, start := d.mixedLoads(), max(d.Duration, leastStretch), time.Now().Add(setUp).Truncate(time.Second)
	for _, table := range []*dashboards{d, sensors} {
		if err := table.goLive(ctx, start, time.Duration(len(loads))*length); err != nil {
			return err
		}
		m.fleets[table.model] = &liveFleet{dashboards: table, writes: &m.writes}
	}
	replaces := slices.IndexFunc(loads, func(l mixedLoad) bool { return l.name == replacing })
	if m.pool, err = newReaderPool(d.local, d.readers, replaces >= 0); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.pool.close(ctx)) }()
	var reports, stretches sync.WaitGroup
	defer reports.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, f := range m.fleets {
		reports.Go(func() { f.report(ctx) })
	}
	for i, load := range loads {
		stretches.Go(func() { m.offer(ctx, load, start.Add(time.Duration(i)*length), length) })
	}
	defer stretches.Wait()
	if replaces < 0 {
		stretches.Wait()
		return ctx.Err()
	}
	machine.Sleep(ctx, time.Until(start.Add(time.Duration(replaces)*length)))
	if err := m.pool.replaceUntil(ctx, start.Add(time.Duration(replaces+1)*length)); err != nil {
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

// report sends the feed until ctx ends. Now and then a gateway sends an old post again, so that its window is made again late.
func (f *liveFleet) report(ctx context.Context) {
	const resendEvery, resendAfter = 10, 70 // seconds
	var work sync.WaitGroup
	defer work.Wait()
	balancer, previous := newBalancer(f.writers), new(sync.WaitGroup)
	work.Go(func() { balancer.watch(ctx) })
	send := func(post turbines.Post) {
		_, err := balancer.write(ctx, post.Gateway, f.model.feed.AppendPost(make([]byte, 0, postBytes(f.model.feed)), post))
		f.verdicts.expect(err == nil || ctx.Err() != nil, func() string { return "a post was refused: " + err.Error() })
	}
	for second := 0; ctx.Err() == nil; second++ {
		if second%resendEvery == 0 && second >= resendAfter {
			work.Go(func() { send(f.model.feed.Posts(second - resendAfter)[0]) })
		}
		posts, noted := previous, new(sync.WaitGroup)
		for _, post := range f.model.feed.Posts(second) {
			due := time.Unix(0, post.Due)
			machine.Sleep(ctx, time.Until(due))
			posts.Go(func() {
				send(post)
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

// mixedStretch is what the queries of one stretch took. Its samples are of those that were answered.
type mixedStretch struct {
	phase
	byKind map[string]*outcomes
	// young is of those that a reader got in its first youngFor, having replaced another.
	young   samples
	queries sync.WaitGroup
}

// outcomes is what became of one kind of query.
type outcomes struct {
	took samples
	// prompt counts the answers within a second.
	prompt, failed atomic.Int64
}

// offer asks for ranges that end at the present. A quarter of the alerts fall due together, at the end of each second.
func (m *mixedRun) offer(ctx context.Context, load mixedLoad, start time.Time, length time.Duration) {
	s, random := &mixedStretch{byKind: map[string]*outcomes{}}, rand.New(rand.NewPCG(m.Seed, uint64(start.Unix())))
	for _, p := range slices.Concat(m.panels, m.rules) {
		s.byKind[p.name] = new(outcomes)
	}
	machine.Sleep(ctx, time.Until(start))
	stop, rate := m.charge(&s.phase, m.pool.all), m.Queries+m.Alerts
	gap := time.Second / time.Duration(max(rate*load.times, 1))
	for turn := start; turn.Sub(start) < length && machine.Sleep(ctx, time.Until(turn)); turn = turn.Add(gap) {
		draw, due := m.panel, turn
		if random.IntN(rate) < m.Alerts {
			if draw = m.rule; random.IntN(4) == 0 {
				due = turn.Truncate(time.Second).Add(time.Second)
			}
		}
		p, n := draw(random)
		reader := m.pool.pick(random)
		s.queries.Go(func() { m.ask(ctx, s, p, reader, n, due) })
	}
	stop()
	row := Row{Scenario: load.name}
	row.ms("write_p99", m.writes.p99())
	m.writes.reset()
	s.queries.Wait()
	row.count("offered_per_s", int64(rate*load.times))
	row.add("answered_per_s", float64(s.took.count())/length.Seconds())
	s.addTo(&row)
	if load.name == replacing {
		row.count("replaced", int64(m.pool.ready.count()))
		row.spread("ready", &m.pool.ready)
	}
	m.publishing.Lock()
	defer m.publishing.Unlock()
	m.publish(row)
}

// ask gives up as a dashboard or a rule does.
func (m *mixedRun) ask(ctx context.Context, s *mixedStretch, p panel, reader servingReader, n int, due time.Time) {
	const youngFor, patience = 20 * time.Second, 5 * time.Second
	machine.Sleep(ctx, time.Until(due))
	ctx, cancel := context.WithDeadline(ctx, due.Add(patience))
	defer cancel()
	got, err := p.ask(ctx, reader.keelsonNode, n, due)
	took, kind := time.Since(due), s.byKind[p.name]
	if err != nil {
		if kind.failed.Add(1) == 1 {
			m.tell("%s: %v", p.name, err)
		}
		return
	}
	s.took.add(took)
	if kind.took.add(took); took <= time.Second {
		kind.prompt.Add(1)
	}
	if due.Sub(reader.since) < youngFor {
		s.young.add(took)
	}
	m.judge(p, got, m.fleets[p.fleetModel].settled(due.Add(-got.staleness)))
}

func (s *mixedStretch) addTo(row *Row) {
	s.phase.addTo(row, "query")
	row.ms("query_p99", s.took.p99())
	if s.young.count() > 0 {
		row.ms("new_reader_p99", s.young.p99())
	}
	var failed int64
	for _, name := range slices.Sorted(maps.Keys(s.byKind)) {
		kind := s.byKind[name]
		asked := float64(kind.took.count()) + float64(kind.failed.Load())
		if kind.took.count() > 0 {
			row.ms(name+"_p99", kind.took.p99())
		}
		if failed += kind.failed.Load(); kind.failed.Load() > 0 {
			row.add(name+"_failed_percent", 100*float64(kind.failed.Load())/asked)
		}
		if name == cheapRule && asked > 0 {
			row.add(name+"_in_1s_percent", 100*float64(kind.prompt.Load())/asked)
		}
	}
	row.trouble("queries_failed", failed)
}
