package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// Maintenance is the size of the scenarios that measure it.
type Maintenance struct {
	Feed         string          `default:"A" enum:"A,B,C" help:"The farm's series: A has 14,000 of ten fields, B 140,000 of one, and C 1.96 million." json:"feed"`
	Gateways     int             `default:"140" help:"The farm's gateways. Each posts 14,000 points a second, so 500 make the design scale." json:"gateways"`
	RandomValues bool            `help:"Send random readings, which do not compress, instead of smooth ones." json:"random_values"`
	Gzip         bool            `help:"Compress the farm's posts, as Telegraf does." json:"gzip,omitempty"`
	Queries      int             `help:"Dashboard queries a second: on the farm's first rollup, or in the dashboards' mix." json:"queries"`
	Alerts       int             `help:"Alerts a second beside the dashboards' mix. Each asks for the last five minutes of one field of a turbine or a site." json:"alerts,omitempty"`
	Window       []time.Duration `default:"1m" help:"Widths of the farm's chain of rollups, as in 1m,1h,24h." json:"-"`
	Windows      int             `default:"3" help:"Windows of the first width that each stretch on the farm lasts." json:"windows"`
	Keep         time.Duration   `default:"10m" help:"Retention of the farm's raw points." json:"-"`
	Tables       int             `default:"1000" help:"Tables with small windows, and small files to erase from." json:"tables"`
	Backfill     int             `default:"30000" help:"Windows of a second that a backfill writes to." json:"backfill"`
	Patience     time.Duration   `default:"5m" help:"How long maintenance is waited for." json:"-"`
}

func (m Maintenance) validate() error {
	if m.Gateways < 1 || m.Windows < 1 || m.Tables < 1 || m.Backfill < 1 || m.Patience <= 0 || len(m.Window) == 0 {
		return errors.New("--gateways, --windows, --tables, --backfill, --patience and --window must be above zero")
	}
	if m.Queries < 0 || m.Alerts < 0 {
		return errors.New("--queries and --alerts cannot be negative")
	}
	below := time.Second
	for _, width := range m.Window {
		if width <= below || width%below != 0 {
			return errors.New("each width of --window must be a multiple of the one before, and the first of 1s, by 2 or more")
		}
		below = width
	}
	if m.Keep < keepWindows+3*m.Window[0] {
		return fmt.Errorf("--keep must be at least %v, or late points would have expired", keepWindows+3*m.Window[0])
	}
	return nil
}

// farmScenario is one that runs while the farm does. Those that follow each other share the farm.
// One in no group is repeated for the run's duration.
func farmScenario(name, group string, do func(*farm, context.Context, *Row) error) scenario {
	return scenario{name: name, group: group, farm: true, run: func(r *run, ctx context.Context) error {
		if err := r.startFarm(ctx); err != nil {
			return err
		}
		return r.underLoad(ctx, r.Pace, func(l *load) error {
			for end := time.Now().Add(r.Duration); ; {
				if err := r.farm.stretch(ctx, l, name, do); err != nil || group != "" || time.Now().After(end) {
					return err
				}
			}
		})
	}}
}

func (r *run) needKeelson() error {
	if _, ok := r.writers[0].(*keelsonNode); !ok {
		return fmt.Errorf("%w: it needs Keelson's engine", ErrUnsupported)
	}
	return nil
}

// startFarm starts the farm unless it runs, and lets its first window end, which is short.
func (r *run) startFarm(ctx context.Context) (err error) {
	if err := r.needKeelson(); err != nil || r.farm != nil {
		return err
	}
	if r.farm, err = newFarm(ctx, r); err != nil {
		return err
	}
	r.background.Go(func() { r.farm.work(ctx) })
	machine.Sleep(ctx, time.Until(dueOf(spanAround(r.farm.feed.Start, r.Window[0]))))
	return ctx.Err()
}

// nextDue is when the next window of the first tier is due.
func (f *farm) nextDue() time.Time {
	return dueOf(spanAround(time.Now().Add(-rollupDelay).UnixNano(), f.tiers[0].width))
}

// stretch publishes a row of what something does to the farm. It lasts until that has ended and enough
// fresh windows have been timed.
func (f *farm) stretch(ctx context.Context, l *load, name string, do func(*farm, context.Context, *Row) error) error {
	row, t := Row{Scenario: name}, f.cut()
	var costs func(*Row, int64)
	var saved int64
	s, err := l.observe(ctx, func() error {
		costs = f.costs(ctx)
		err := do(f, ctx, &row)
		if err == nil {
			awaitCount(ctx, &t.whole[0], f.Windows)
		}
		saved = t.saved.Load()
		costs(&row, saved)
		return errors.Join(err, ctx.Err())
	})
	if f.resending.Store(false); err != nil {
		return err
	}
	before := f.term
	if _, f.term, err = f.leader(ctx); err != nil {
		return err
	}
	row.count("terms", int64(f.term-before))
	row.count("windows", int64(t.whole[0].count()))
	row.latency("whole", &t.whole[0])
	for i := 1; i < len(f.tiers); i++ {
		row.spread(fmt.Sprint("tier", i+1, "_whole"), &t.whole[i])
	}
	unchecked := f.unchecked.Swap(0)
	f.report.Unchecked += int(unchecked)
	row.trouble("never_whole", unchecked)
	row.add("points_per_s", float64(saved)/s.length.Seconds())
	row.latency("write", &t.write)
	row.latency("query", &t.query)
	row.trouble("queries_failed", t.failedQueries.Load())
	row.trouble("writes_retried", t.retried.Load())
	s.addRequestsTo(&row)
	row.add("machine_cores", s.machine)
	f.publish(s.row(row))
	return nil
}

func awaitCount(ctx context.Context, timed *samples, n int) {
	for timed.count() < n && ctx.Err() == nil {
		machine.Sleep(ctx, 100*time.Millisecond)
	}
}

// costs returns a function that adds what the nodes have spent since, if they run on this machine. The writers are
// charged with all that they did: ingest, consensus, folds and the check of merges.
func (f *farm) costs(ctx context.Context) func(row *Row, points int64) {
	cluster, ok := f.cluster.(*localCluster)
	leader, _, err := f.leader(ctx)
	if !ok || err != nil {
		return func(*Row, int64) {}
	}
	writers, compactors, self := cluster.processesOf(model.Writer), cluster.processesOf(model.Compactor), Process{PID: os.Getpid()}
	began, leading, writing, compacting, driving := time.Now(), cpuOf(leader.Process()), cpuOf(writers...), cpuOf(compactors...), cpuOf(self)
	return func(row *Row, points int64) {
		row.add("harness_cores", (cpuOf(self)-driving).Seconds()/time.Since(began).Seconds())
		if points == 0 || !slices.Equal(writers, cluster.processesOf(model.Writer)) { // A crash takes its account with it.
			return
		}
		row.add("writers_per_point_ns", float64(cpuOf(writers...)-writing)/float64(points))
		row.add("compactor_per_point_ns", float64(cpuOf(compactors...)-compacting)/float64(points))
		if used := usageOf(leader.Process()); used != nil {
			row.add("leader_cores", (used.cpu-leading).Seconds()/time.Since(began).Seconds())
			row.mib("leader_peak_memory", used.peakMemory)
		}
	}
}

func cpuOf(processes ...Process) (cpu time.Duration) {
	for _, p := range processes {
		if used := usageOf(p); used != nil {
			cpu += used.cpu
		}
	}
	return cpu
}

func (*farm) calm(context.Context, *Row) error { return nil }

func (f *farm) resend(context.Context, *Row) error {
	f.resending.Store(true)
	return nil
}

func (f *farm) moveLead(ctx context.Context, at time.Time) error {
	leader, _, err := f.leader(ctx)
	if err != nil || !machine.Sleep(ctx, time.Until(at)) {
		return err
	}
	_, err = f.cluster.Inject(ctx, Transfer, leader)
	return err
}

// backlog pauses the first rollup for a stretch's windows, and times them from its resumption.
func (f *farm) backlog(ctx context.Context, row *Row) error {
	t, width := f.tally.Load(), f.tiers[0].width
	// No window may be on its way when the pause begins.
	first := f.nextDue().Add(width)
	machine.Sleep(ctx, time.Until(first)-width/4)
	f.paused.Lock()
	err := f.pauseRollup(ctx, f.feed.Table, true)
	machine.Sleep(ctx, time.Until(first)+time.Duration(f.Windows)*width-width/4)
	f.resumed = time.Now()
	t.whole[0].reset()
	err = errors.Join(err, f.pauseRollup(ctx, f.feed.Table, false))
	f.paused.Unlock()
	if err == nil {
		awaitCount(ctx, &t.caughtUp, f.Windows)
	}
	row.add("backlog_seconds", float64(f.Windows)*width.Seconds())
	row.ms("caught_up", t.caughtUp.worst())
	return err
}

func wantsFarm(scenarios []scenario) bool {
	return slices.ContainsFunc(scenarios, func(s scenario) bool {
		return s.farm || s.name == "overload" || s.group == "maintenance" || s.group == "backlogs"
	})
}
