package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// lightMemory is the limit of each reader that joins. A release that has no such setting ignores it.
const lightMemory = "512MiB"

// slowBucket delays the requests of all nodes alike. So they can share one endpoint, as they do in production. A new
// node with an endpoint of its own first waits for proof that its bucket is no copy.
const slowBucket Fault = "slow-bucket"

// probePause is added between two probes of a joining reader. Hundreds of readers are probed at once.
const probePause = 40 * time.Millisecond

// crowd plants a large catalog. It then times a writer's restart, one cold reader, a dashboard on that reader, and a
// crowd of cold readers while a follower is down. The readers have two cores each, and a realistic bucket.
func (r *run) crowd(ctx context.Context) error {
	c, isLocal := r.cluster.(*localCluster)
	if !isLocal || r.Writers < 3 || r.Compactors > 0 {
		return fmt.Errorf("%w: it needs a cluster of its own, with three writers or more and --compactors 0", ErrUnsupported)
	}
	if err := r.replant(ctx, c); err != nil {
		return err
	}
	c.rig.Bucket.SetLatency(realisticBucket)
	c.rig.Bucket.Narrow(realisticTransfer)
	defer c.rig.Bucket.SetLatency(fault.Latency{})
	if err := r.restart(ctx); err != nil {
		return err
	}
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		if err := l.lightReader(ctx, c); err != nil {
			return err
		}
		return l.joinAtOnce(ctx, c)
	})
}

// replant stops the nodes, plants the files, and starts the readers only once a checkpoint has those.
func (r *run) replant(ctx context.Context, c *localCluster) error {
	var directories []string
	for _, n := range c.processes.Nodes() {
		if n.Kill(); n.Role == model.Writer {
			directories = append(directories, n.Data)
		}
	}
	runs, err := r.grow(ctx, r.Planted)
	if err == nil {
		err = plant(runs, directories)
	}
	r.tell("planted %d blocks", len(runs))
	debug.FreeOSMemory()
	for _, n := range c.processes.Nodes(model.Writer) {
		err = errors.Join(err, n.Start())
	}
	if err != nil {
		return err
	}
	planted := time.Now()
	err = await(ctx, "a checkpoint", func(ctx context.Context) error {
		status, err := r.writers[0].(*keelsonNode).status(ctx)
		if err == nil && status.CheckpointTime.AsTime().Before(planted) {
			return errors.New("the newest lacks the planted files")
		}
		return err
	})
	r.tell("a checkpoint has them")
	for _, n := range c.processes.Nodes(model.Reader) {
		err = errors.Join(err, n.Start())
	}
	return errors.Join(err, r.catchUp(ctx, r.readers...))
}

// joining is how long cold readers took until they were ready, and until they had listed an hour of the largest table.
// cpu is the processor time that each had used by then.
type joining struct{ ready, listed, cpu samples }

func (r *run) joinLight(ctx context.Context, c *localCluster, turn int, took *joining) (*keelsonNode, error) {
	began := time.Now()
	process, err := c.processes.NewNode(model.Reader)
	if err != nil {
		return nil, err
	}
	process.Env = append(process.Env, "GOMAXPROCS=2", "KEELSON_MEMORY="+lightMemory)
	if err := process.Start(); err != nil {
		return nil, err
	}
	reader, err := c.dial(process)
	if err := errors.Join(err, pinToPair(process.PID(), turn)); err != nil {
		return nil, err
	}
	err = await(ctx, reader.Name()+" to be ready", func(ctx context.Context) error {
		machine.Sleep(ctx, probePause)
		return reader.ready(ctx)
	})
	if err != nil {
		return nil, err
	}
	took.ready.add(time.Since(began))
	_, err = r.list(ctx, reader, r.hourOf(r.plantedTable(0), 1+(historyHours/2+turn)%historyHours), r.ledger.newestIndex())
	took.listed.add(time.Since(began))
	if used := usageOf(reader.Process()); used != nil {
		took.cpu.add(used.cpu)
	}
	return reader, err
}

// pinToPair keeps a process to two of this one's cores. Each turn has the next two.
func pinToPair(pid, turn int) error {
	all, err := ownCores()
	if err != nil {
		return err
	}
	return pin(pid, pairOf(all, turn))
}

func (l *load) lightReader(ctx context.Context, c *localCluster) error {
	var took joining
	reader, err := l.joinLight(ctx, c, 0, &took)
	if err != nil {
		return err
	}
	row := Row{"light", []Figure{{"files", float64(l.Planted)}}}
	row.ms("ready", took.ready.worst())
	row.ms("listed", took.listed.worst())
	leader, _, err := l.leader(ctx)
	if err != nil {
		return err
	}
	var listings samples
	joined, before := usageOf(reader.Process()), usageOf(leader.Process())
	changes, err := l.during(func() error { return l.dashboard(ctx, reader, &listings) })
	if err != nil {
		return err
	}
	row.latency("dashboard", &listings)
	row.latency("save", &changes.save)
	if served, led := usageOf(reader.Process()), usageOf(leader.Process()).since(before); joined != nil && served != nil && led != nil {
		row.mib("read_until_listed", joined.read)
		row.ms("cpu_until_listed", took.cpu.worst())
		row.mib("peak_memory", served.peakMemory)
		row.mib("leader_memory", led.memory)
		row.mib("leader_peak_memory", led.peakMemory)
	}
	l.publish(row)
	return c.RemoveReader(ctx, reader)
}

// panelsOf returns a source of hours of Zipf tables: mostly the last, often another of the last day, and seldom any.
func (r *run) panelsOf(random *rand.Rand, table func(rank int) string) func() model.Selection {
	const largestTables = 10 // An hour of one of those is no panel's.
	zipf := rand.NewZipf(random, tableSkew, 1, tableCount-largestTables-1)
	return func() model.Selection {
		hours := 1
		if die := random.IntN(100); die == 0 {
			hours = historyHours
		} else if die < 40 {
			hours = 24
		}
		return r.hourOf(table(largestTables+int(zipf.Uint64())), 1+random.IntN(hours))
	}
}

// dashboard lists the files of a panel 200 times a second.
func (r *run) dashboard(ctx context.Context, reader Node, took *samples) error {
	const interval = 5 * time.Millisecond
	next := r.panelsOf(rand.New(rand.NewPCG(r.Seed, 4)), r.plantedTable)
	listings, ctx := errgroup.WithContext(ctx)
	for due, end := time.Now(), time.Now().Add(r.Duration); due.Before(end) && machine.Sleep(ctx, time.Until(due)); due = due.Add(interval) {
		of := next()
		listings.Go(func() error {
			_, err := r.list(ctx, reader, of, 0)
			took.add(time.Since(due))
			return err
		})
	}
	return listings.Wait()
}

func (l *load) joinAtOnce(ctx context.Context, c *localCluster) error {
	leader, _, err := l.leader(ctx)
	if err != nil {
		return err
	}
	var took joining
	crowd := make([]*keelsonNode, l.Crowd)
	s, err := l.observe(ctx, func() error {
		heal, err := c.Inject(ctx, Freeze, l.writers[(slices.Index(l.writers, leader)+1)%len(l.writers)])
		if err != nil {
			return err
		}
		err = machine.Each(machine.System(), crowd, func(turn int, _ *keelsonNode) (err error) {
			crowd[turn], err = l.joinLight(ctx, c, turn, &took)
			return err
		})
		return errors.Join(err, heal())
	})
	if err != nil {
		return err
	}
	row := Row{"crowd", []Figure{{"readers", float64(l.Crowd)}}}
	row.spread("ready", &took.ready)
	row.spread("listed", &took.listed)
	row.spread("cpu_until_listed", &took.cpu)
	l.publish(s.row(row))
	for _, reader := range crowd {
		err = errors.Join(err, c.RemoveReader(ctx, reader))
	}
	return err
}
