package bench

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
)

const (
	// warmUp is the load that is not measured, while connections open.
	warmUp = time.Second
	// ladderLimit is the visible p99 that a rate must keep.
	ladderLimit = 50 * time.Millisecond
)

// stretch is everything that was measured while the load ran beside some activity.
type stretch struct {
	*tally
	gaps    *gapTrials
	deletes *samples
	points  *pointTally
	// leader is what the writer that led at the start used. It is nil if that is not known.
	leader  *usage
	machine float64 // busy cores
	bucket  requestCounts
}

// requestCounts is what the nodes asked of the bucket, in the classes that S3 prices.
type requestCounts struct{ writesAndLists, reads int64 }

func (c requestCounts) minus(o requestCounts) requestCounts {
	return requestCounts{c.writesAndLists - o.writesAndLists, c.reads - o.reads}
}

// bucketRequests is zero unless a proxy stands before the bucket.
func (r *run) bucketRequests() requestCounts {
	if c, ok := r.cluster.(*localCluster); ok {
		return requestCounts{c.bucketWrites.Load(), c.bucketReads.Load()}
	}
	return requestCounts{}
}

// observe measures the load while a function runs.
func (l *load) observe(ctx context.Context, do func() error) (stretch, error) {
	leader, term, err := l.leader(ctx)
	if err != nil {
		return stretch{}, err
	}
	return l.observeUnder(ctx, leader, term, do)
}

// observeUnder is observe for a cluster that need not be whole.
func (l *load) observeUnder(ctx context.Context, leader Node, term uint64, do func() error) (_ stretch, err error) {
	s := stretch{deletes: &samples{}}
	if l.canaries != nil {
		l.canaries.landed.Store(s.deletes)
	}
	if l.points != nil {
		s.points = l.points.cut()
	}
	watching, stop := context.WithCancel(ctx)
	gaps := make(chan *gapTrials)
	go func() { gaps <- l.watchGaps(ctx, watching, term) }()
	s.tally, err = l.during(func() error {
		process, busy := leader.Process(), busyCores()
		before, requests := usageOf(process), l.bucketRequests()
		err := do()
		s.bucket = l.bucketRequests().minus(requests)
		s.leader, s.machine = usageOf(process).since(before), busy()
		if l.canaries != nil {
			l.canaries.landed.Store(&samples{})
		}
		if l.points != nil {
			l.points.cut()
		}
		return err
	})
	stop()
	s.gaps = <-gaps
	if l.points != nil && err == nil {
		s.points.liveFiles, err = l.points.liveFiles(ctx)
	}
	return s, err
}

// observeFor measures the load alone, and tells its progress.
func (l *load) observeFor(ctx context.Context, d time.Duration) (stretch, error) {
	const tellEvery = 10 * time.Second
	return l.observe(ctx, func() error {
		for end := time.Now().Add(d); machine.Sleep(ctx, min(tellEvery, time.Until(end))) && time.Now().Before(end); {
			l.tell("%v to go, %d changes in flight", time.Until(end).Round(time.Second), l.inFlight.Load())
		}
		return ctx.Err()
	})
}

// row appends what became of the changes to the figures that a scenario begins with.
func (t *tally) row(row Row) Row {
	row.add("seconds", t.length.Seconds())
	row.add("changes_per_s", float64(t.save.count())/t.length.Seconds())
	row.latency("save", &t.save)
	if p99s := t.visibleP99s(); p99s.count() > 0 {
		row.ms("visible_p99_worst_reader", p99s.worst())
		row.ms("visible_p99_median_reader", p99s.median())
	}
	row.trouble("retried", t.retried.Load())
	row.trouble("failed", t.failed.Load())
	row.trouble("unanswered", t.unanswered.Load())
	return row
}

// row adds the elections, and the gaps that they cost.
func (s stretch) row(row Row) Row {
	row = s.tally.row(row)
	row.count("elections", int64(s.gaps.saved.count()))
	s.gaps.addGapsTo(&row)
	return row
}

// fullRow adds maintenance, ingest and what the machine spent.
func (s stretch) fullRow(row Row) Row {
	row = s.row(row)
	row.spread("delete_landed", s.deletes)
	if s.points != nil {
		s.points.addTo(&row, s.length)
	}
	if s.leader != nil {
		row.add("leader_cores", s.leader.cpu.Seconds()/s.length.Seconds())
		row.mib("leader_written_per_s", s.leader.written/s.length.Seconds())
		row.mib("leader_memory", s.leader.memory)
	}
	s.addRequestsTo(&row)
	row.add("machine_cores", s.machine)
	row.ms("generator_lag_p99", s.lag.p99())
	return row
}

func (s stretch) addRequestsTo(row *Row) {
	if s.bucket != (requestCounts{}) {
		row.add("bucket_writes_per_s", float64(s.bucket.writesAndLists)/s.length.Seconds())
		row.add("bucket_reads_per_s", float64(s.bucket.reads)/s.length.Seconds())
	}
}

// underLoad runs a scenario while changes are offered at a pace.
func (r *run) underLoad(ctx context.Context, pace Pace, scenario func(*load) error) error {
	l := r.startLoad(ctx, pace)
	defer l.stop()
	machine.Sleep(ctx, warmUp)
	return scenario(l)
}

// steady measures the load, and any gap that a fault from outside causes.
func (r *run) steady(ctx context.Context) error {
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		s, err := l.observeFor(ctx, r.Duration)
		if err == nil {
			r.publish(s.fullRow(Row{Scenario: "steady"}))
		}
		return err
	})
}

// ladder raises the rate until the worst reader's visible p99 has passed the limit twice running.
func (r *run) ladder(ctx context.Context) error {
	// At these rates one collection in the generator delays over a hundredth of a step's changes,
	// so it collects between steps, unless its memory runs out.
	const generatorMemory = 12 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(generatorMemory))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var top float64
	misses := 0
	for _, rate := range r.Ladder {
		runtime.GC()
		err := r.underLoad(ctx, Pace{Rate: rate}, func(l *load) error {
			s, err := l.observeFor(ctx, r.Duration)
			if err != nil {
				return err
			}
			r.publish(s.fullRow(Row{"ladder", []Figure{{"rate", rate}}}))
			if misses++; s.failed.Load() == 0 && s.visibleP99s().worst() <= ladderLimit {
				top, misses = rate, 0
			}
			return nil
		})
		if err != nil {
			return err
		}
		if misses == 2 {
			break
		}
	}
	r.publish(Row{"ladder", []Figure{{"top_rate", top}}})
	return nil
}
