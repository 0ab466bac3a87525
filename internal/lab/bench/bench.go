// Package bench measures a cluster from outside. It offers uneven load on a fixed schedule, applies
// faults, and judges every answer by a model of its own: a wrong answer voids the figures.
//
// It knows a system only through [System], so the same load and the same client measure this build,
// an older one, a cluster on other machines, and a peer.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// Options say what to measure. The tags make them command-line flags.
type Options struct {
	Scenarios []string `arg:"" optional:"" help:"${scenarios}" json:"-"`

	Setup  `embed:""`
	Pace   `embed:""`
	Points int `help:"Points a second to write through the engine, with queries, rollups and retention." json:"points"`
	Files  int `default:"100000" help:"Files to load into the catalog first." json:"files"`

	Maintenance `embed:""`

	Duration time.Duration `default:"10s" help:"How long each stretch of load is measured." json:"-"`
	Trials   int           `default:"3" help:"How often each fault or join is tried." json:"trials"`
	Pause    time.Duration `default:"1s" help:"Calm between trials." json:"-"`
	Seed     uint64        `default:"1" help:"Seed of the traffic." json:"seed"`

	Resource string  `default:"cores" enum:"cores,memory,store,bandwidth,disk" help:"What the overload exhausts." json:"resource"`
	Times    float64 `default:"2" help:"How many times what fits the overload offers." json:"times"`

	Ladder []float64 `default:"2000,4000,8000,12000,16000,24000,32000,48000,64000,80000,100000" help:"Rates that the ladder climbs." json:"-"`
	Fleet  []int     `default:"60,400,1000" help:"Numbers of readers that the fleet grows to." json:"-"`
	Feeds  int       `default:"2000" help:"Stand-ins for readers that the followers feed." json:"-"`
	Churn  int       `default:"50" help:"Readers that come and go in each stretch of churn." json:"-"`
	Expire int       `default:"3000000" help:"Files that expire at once." json:"-"`

	Originals int `default:"100000" help:"Parquet files that are adopted." json:"-"`

	History   time.Duration `default:"24h" help:"The range of the longest dashboard panels." json:"-"`
	Settle    time.Duration `default:"40s" help:"How long the dashboards' files must stay the same before they are queried." json:"-"`
	Multiples []uint        `help:"Offer these multiples of the dashboards' mix in turn, with no fault, as in 1,2,4,10." json:"multiples,omitempty"`

	Changes int `default:"1000000" help:"Changes with which the ceiling is measured." json:"-"`
	Planted int `default:"10000000" help:"Files in the catalog that the crowd joins, and in the large copy." json:"-"`
	Crowd   int `default:"20" help:"Readers that join it at once." json:"-"`
}

// Validate refuses options that no run could satisfy.
func (o *Options) Validate() error {
	switch {
	case o.Writers < 1 || o.Readers < 1 || o.Trials < 1 || o.Churn < 1 || o.Expire < 1 || o.Planted < 1 || o.Crowd < 1 || o.Changes < 1:
		return errors.New("--writers, --readers, --trials, --churn, --expire, --planted, --crowd and --changes must be at least 1")
	case o.Rate <= 0 || o.Times <= 0 || o.Duration <= 0 || slices.ContainsFunc(o.Ladder, func(rate float64) bool { return rate <= 0 }):
		return errors.New("--rate, --times, --duration and the rates of --ladder must be above zero")
	case o.Compactors < 0 || o.WriterCores < 0 || o.WriterMemory < 0 || o.Files < 0 || o.Points < 0 || o.Burst < 0 || o.Pause < 0:
		return errors.New("--compactors, --writer-cores, --writer-memory, --files, --points, --burst and --pause cannot be negative")
	}
	scenarios, err := scenariosNamed(o.Scenarios)
	if err == nil && wantsFarm(scenarios) {
		err = o.validate()
	}
	return err
}

// Run measures a system, and tells its progress and each row as it goes. The report holds what was
// measured even if an error ended the run.
func Run(ctx context.Context, system System, options Options, progress io.Writer) (Report, error) {
	// The generator's own collections would show as the cluster's latency.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	report := Report{System: system.Name(), Options: options}
	scenarios, err := scenariosNamed(options.Scenarios)
	for len(scenarios) > 0 && err == nil {
		// Proxies cost time, so a cluster has only those that its scenarios need.
		shared := 1
		for shared < len(scenarios) && scenarios[shared].sharesClusterWith(scenarios[0]) {
			shared++
		}
		r := newRun(options, &report, progress)
		err = r.measure(ctx, system, scenarios[:shared])
		report.addVerdicts(r.verdicts, r.ledger.settle())
		scenarios = scenarios[shared:]
	}
	if report.Wrong > 0 {
		err = errors.Join(fmt.Errorf("%d wrong answers, among them: %s", report.Wrong, strings.Join(report.Examples, "; ")), err)
	}
	if err != nil {
		report.Error = err.Error()
	}
	return report, err
}

// run is the life of one cluster.
type run struct {
	Options
	report   *Report
	progress *log.Logger

	// prefix starts the name of every table, so that a run touches nothing but its own.
	prefix   string
	began    time.Time
	traffic  *traffic
	verdicts *verdicts
	ledger   *ledger
	// reach is how far back the load writes, and keep how long its tables are kept.
	reach, keep time.Duration

	cluster          Cluster
	writers, readers []Node
	// canaries is nil if the system runs no maintenance.
	canaries *canaries
	// points is nil if none are written.
	points *points
	// farm is nil until a scenario needs it.
	farm *farm
	// background is what runs until the cluster's last scenario has ended.
	background sync.WaitGroup
}

func newRun(options Options, report *Report, progress io.Writer) *run {
	id, verdicts := newID().String(), &verdicts{}
	prefix := "bench_" + strings.ToLower(id[len(id)-5:])
	return &run{
		Options: options, report: report, progress: log.New(progress, "", 0), prefix: prefix, began: time.Now(),
		traffic: newTraffic(prefix, options.Seed), verdicts: verdicts, ledger: newLedger(verdicts),
		reach: 24 * time.Hour, keep: 2 * historyHours * time.Hour,
	}
}

func (r *run) measure(ctx context.Context, system System, scenarios []scenario) (err error) {
	if s := scenarios[0]; s.inProcess {
		r.tell("%s", s.name)
		return s.run(r, ctx)
	}
	r.tell("starting %s", system.Name())
	if scenarios[0].name == "overload" {
		scarce[r.Resource](&r.Setup)
	}
	if strings.HasPrefix(scenarios[0].name, "dashboard") && r.ReaderMemory == 0 {
		r.ReaderMemory = dashboardReaderMemory
	}
	if r.cluster, err = system.Start(ctx, r.Setup, scenarios[0].fault); err != nil {
		return r.skipIfUnsupported(err, scenarios...)
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	r.writers, r.readers = r.cluster.Writers(), r.cluster.Readers()
	ctx, cancel := context.WithCancel(ctx)
	defer r.background.Wait()
	defer cancel()
	if s := scenarios[0]; s.bare {
		r.tell("%s", s.name)
		return r.skipIfUnsupported(s.run(r, ctx), s)
	}
	if err := r.loadHistory(ctx); err != nil {
		return err
	}
	if err := r.startBackground(ctx, &r.background); err != nil {
		return err
	}
	for _, s := range scenarios {
		r.tell("%s", s.name)
		if err := r.skipIfUnsupported(s.run(r, ctx), s); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return r.audit(ctx)
}

// startBackground sets the standing policies and starts what runs beside every scenario.
func (r *run) startBackground(ctx context.Context, background *sync.WaitGroup) (err error) {
	background.Go(func() {
		for machine.Sleep(ctx, time.Second) {
			r.ledger.settle()
		}
	})
	if _, ok := r.writers[0].(maintainer); !ok {
		return nil
	}
	const standingPolicies = 20
	if err := r.setRetention(ctx, r.keep, r.traffic.tables[:standingPolicies]...); err != nil {
		return err
	}
	r.canaries = newCanaries(r)
	background.Go(func() { r.canaries.stock(ctx) })
	background.Go(func() { r.canaries.stream(ctx) })
	if r.Points > 0 {
		if r.points, err = newPoints(ctx, r); err == nil {
			background.Go(func() { r.points.offer(ctx) })
		}
	}
	return err
}

func (r *run) skipIfUnsupported(err error, scenarios ...scenario) error {
	if !errors.Is(err, ErrUnsupported) {
		return err
	}
	for _, s := range scenarios {
		r.tell("skipped %s: %v", s.name, err)
		r.report.Skipped = append(r.report.Skipped, s.name)
	}
	return nil
}

// audit lists, on a writer and on a reader, every hour of every table that the load could have
// changed. Probes sample the changes; this finds any one that was lost or applied twice.
func (r *run) audit(ctx context.Context) error {
	r.tell("reading everything back")
	since := spanAround(r.began.Add(-r.reach).UnixNano(), time.Hour).Min
	if r.keep < time.Hour { // in a soak, older files have expired
		since = spanAround(time.Now().Add(-r.reach).UnixNano(), slot).Min
	}
	newest := r.ledger.newestIndex()
	writers, readers := r.survivors(ctx, r.writers), r.survivors(ctx, r.readers)
	if len(writers) == 0 || len(readers) == 0 {
		return errors.Join(ctx.Err(), errors.New("a writer and a reader must answer for the changes to be read back"))
	}
	lists, ctx := errgroup.WithContext(ctx)
	lists.SetLimit(16)
	for turn, table := range r.traffic.tables {
		of := model.Selection{Table: table, Span: model.Span{Min: since, Max: model.AllTime().Max}}
		for _, nodes := range [][]Node{writers, readers} {
			lists.Go(func() error {
				_, err := tryInTurn(ctx, nodes, turn, bulkPatience, func(ctx context.Context, node Node) error {
					_, err := r.list(ctx, node, of, newest)
					return err
				})
				return err
			})
		}
	}
	return lists.Wait()
}

// survivors returns the nodes that are up to date, leaving out those that a fault from outside took.
func (r *run) survivors(ctx context.Context, nodes []Node) []Node {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	nodes = slices.Clone(nodes)
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			if r.catchUp(ctx, node) != nil {
				r.tell("%s does not answer", node.Name())
				nodes[i] = nil
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(nodes, func(node Node) bool { return node == nil })
}

func (r *run) setRetention(ctx context.Context, keep time.Duration, tables ...string) error {
	orders, ctx := errgroup.WithContext(ctx)
	orders.SetLimit(bulkInFlight) // Each waits for the archive.
	for turn, table := range tables {
		orders.Go(func() error {
			id := newID()
			_, err := tryInTurn(ctx, r.writers, turn, eagerPatience, func(ctx context.Context, writer Node) error {
				return writer.(maintainer).SetRetention(ctx, id, table, keep)
			})
			if err != nil {
				return fmt.Errorf("set the retention of %s: %w", table, err)
			}
			return nil
		})
	}
	return orders.Wait()
}

// leader waits until every writer is a voter that follows one leader.
func (r *run) leader(ctx context.Context) (leader Node, term uint64, err error) {
	err = await(ctx, "every writer to follow one leader", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		leader, term, err = r.cluster.Leader(ctx)
		return err
	})
	return leader, term, err
}

func (r *run) tell(format string, args ...any) {
	r.progress.Printf("%6.1fs  %s", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) publish(row Row) {
	r.report.Rows = append(r.report.Rows, row)
	r.progress.Print(row)
}
