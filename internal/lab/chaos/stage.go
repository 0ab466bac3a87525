// Package chaos runs a cluster of real processes under the load of package promise, injects
// faults, adds them and the bucket's writes to the record, and has the record checked.
package chaos

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/promise/load"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The cluster's times are short, so that files are collected and ids expire within a run.
const (
	deleteGrace = 3 * time.Second
	idHorizon   = 45 * time.Second
	keep        = 10 * time.Second
)

const (
	patience   = time.Minute
	askTimeout = 4 * time.Second
)

// tables are the load's.
var tables = load.Tables("")

// Config describes a run. It needs a Dir, at least three Writers and one of Readers.
type Config struct {
	// Binary is the keelson program under test. The default is this program.
	Binary string
	// Dir receives the nodes' data and logs, and the record of a run that breaks a promise.
	Dir                          string
	Writers, Readers, Compactors int
	Features
	// Flags are given to every node.
	Flags []string
	// IDHorizon is the nodes' --id-horizon. The default is 45 s.
	IDHorizon time.Duration
	// Seed draws the faults. The processes' timing is their own.
	Seed uint64
	// Rate is a factor on the load. The default is 1.
	Rate float64
	// Patience bounds each wait for the cluster to do something by itself. The default is a minute.
	Patience time.Duration
	// DetachDisks keeps the machine's own disk from making a writer sick.
	DetachDisks bool
	// Slack is added to every promised time, for the delays of a busy machine.
	Slack time.Duration
	// Narration, if set, gets a line for each fault and each change of leader.
	Narration io.Writer
}

// Stage is a cluster under recorded load, on which faults are played.
type Stage struct {
	*local.Cluster
	Rig *fault.Rig
	// Load also sends single requests, which are recorded and checked like its own.
	Load *load.Load

	config Config
	// core holds the nodes that the run began with. Any other is a visitor.
	core     []*local.Node
	recorder *record.Recorder
	random   *rand.Rand

	// ctx ends when the stage closes or the run cannot go on, and loading when the load stops.
	ctx, loading context.Context
	abort        context.CancelCauseFunc
	stopLoad     context.CancelFunc
	clients      sync.WaitGroup

	// headsRead holds, by ETag, when each version of the head was first read.
	headsRead sync.Map

	mu   sync.Mutex
	seen knowledge
}

// Start runs a cluster and puts it under load. Close the stage to end it.
func Start(ctx context.Context, config Config) (*Stage, error) {
	config.IDHorizon, config.Rate, config.Patience = cmp.Or(config.IDHorizon, idHorizon), cmp.Or(config.Rate, 1), cmp.Or(config.Patience, patience)
	client, err := load.NewClient("")
	if err != nil {
		return nil, err
	}
	s := &Stage{config: config, random: rand.New(&sharedSource{pcg: *rand.NewPCG(config.Seed, 0)})}
	setup := tables
	setup.Horizon, setup.Grace, setup.Slack, setup.UndoWindow = config.IDHorizon, deleteGrace, config.Slack, config.UndoWindow
	s.recorder = record.NewRecorder(setup, s.learn)
	if s.Cluster, err = local.New(s.layOut()); err != nil {
		s.Rig.Close()
		return nil, err
	}
	s.core = s.Nodes()
	s.ctx, s.abort = context.WithCancelCause(ctx)
	s.loading, s.stopLoad = context.WithCancel(s.ctx)
	standby, err := s.layOutStandby()
	s.Load = load.New(s.ctx, load.Config{
		Client: client, Bucket: bucketAt(s.Store), Standby: standby, Record: s.recorder,
		Rate: config.Rate, Keep: keep, Settle: config.Patience, Veils: config.Veils, Ballast: config.Ballast,
	}, local.URLs(s.core))
	if err == nil {
		err = s.open()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// bucketAt returns the load's way to a store, which leads past the faults.
func bucketAt(store local.Store) *load.Bucket {
	return &load.Bucket{URL: store.URL + "/" + path.Join(store.Name, store.Prefix), Region: store.Region, Key: store.AccessKey, Secret: store.SecretKey}
}

// layOut puts every node behind the rig, and has each of its starts recorded.
func (s *Stage) layOut() local.Config {
	c := s.config
	layout := local.Config{
		Binary: c.Binary, Dir: c.Dir, Writers: c.Writers, Readers: c.Readers, Compactors: c.Compactors,
		Flags: slices.Concat([]string{"--delete-grace", deleteGrace.String(), "--id-horizon", c.IDHorizon.String()}, c.flags(), c.Flags),
	}
	s.Rig = fault.Attach(&layout, fault.Layers{Links: true, Bucket: true, Disks: true, DetachDisks: c.DetachDisks, Observe: s.recordCall})
	launch := layout.Launch
	layout.Launch = func(p *local.Process, cmd *exec.Cmd) error {
		if p.Data == "" { // The mirror has no disk.
			return cmd.Start()
		}
		if role, _, isNode := strings.Cut(p.Name, "-"); isNode && cmd.Args[1] != "bucket" {
			now := s.recorder.Now()
			s.recorder.Add(&record.Op{Kind: record.Started, Node: "http://" + p.Listen, ID: p.Name, Text: role, Sent: now, Got: now})
		}
		return launch(p, cmd)
	}
	return layout
}

func (s *Stage) open() error {
	ctx, cancel := context.WithTimeout(s.ctx, s.config.Patience)
	defer cancel()
	if err := s.Start(ctx); err != nil {
		return err
	}
	for _, n := range s.core {
		s.Load.Status(n.URL()) // tells the load which are writers
	}
	if err := s.Load.Prepare(); err != nil {
		return err
	}
	if s.Standby != nil {
		if err := s.StartStandby(ctx); err != nil {
			return err
		}
	}
	s.say("the run has %+v", s.config.Features)
	s.say("%d nodes are ready; watch them at %s", len(s.core), s.core[len(s.core)-1].URL())
	s.recorder.Note(record.Event, record.Up) // except where a fault says otherwise
	s.clients.Go(func() { s.Load.Run(s.loading) })
	return nil
}

// Close ends the load, the processes and the faults.
func (s *Stage) Close() {
	s.abort(nil)
	s.clients.Wait()
	s.Cluster.Close()
	s.Rig.Close()
	s.Load.Client.Close()
}

// Record returns what has been recorded so far.
func (s *Stage) Record() *record.Record { return s.recorder.Snapshot() }

// Err says why the run cannot go on, if it cannot.
func (s *Stage) Err() error { return context.Cause(s.ctx) }

// must ends the run if a step of the harness itself has failed.
func (s *Stage) must(err error) {
	if err != nil {
		s.abort(err)
	}
}

// Await waits for the cluster to bring a condition about by itself. If it does not, that is an
// incident and the run ends.
func (s *Stage) Await(what string, check func(context.Context) error) {
	if s.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.config.Patience)
	defer cancel()
	s.need(what, local.Poll(ctx, check))
}

// need ends the run with an incident if the cluster has failed to bring something about.
func (s *Stage) need(what string, err error) {
	if err != nil && s.ctx.Err() == nil {
		err = fmt.Errorf("waited in vain until %s: %w", what, err)
		s.incident("%v", err)
		s.abort(err)
		s.autopsy()
	}
}

// autopsy leaves each node's status beside its log, and its goroutines' stacks in the log.
func (s *Stage) autopsy() {
	for _, n := range s.Running() {
		if status, err := n.Status(context.WithoutCancel(s.ctx)); err == nil {
			_ = os.WriteFile(n.Data+".status.json", []byte(protojson.Format(status)), 0o644) // the run has failed already
		}
	}
	for _, n := range s.Running() {
		n.Signal(syscall.SIGQUIT)
	}
	time.Sleep(time.Second)
}

// AwaitReady waits until each node plays its full part. One that has ended by itself is an
// incident, and is started again.
func (s *Stage) AwaitReady(nodes ...*local.Node) {
	for _, n := range nodes {
		s.Await(n.Name+" is ready", func(ctx context.Context) error {
			if !n.Running() {
				s.incident("%s ended by itself (%v):\n%s", n.Name, n.Wait(), n.LogTail())
				s.must(n.Start())
				s.Sleep(time.Second)
			}
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return n.Ready(ctx)
		})
	}
}

// AwaitLeader waits until a majority follows a writer that is none of the given ones.
func (s *Stage) AwaitLeader(except ...*local.Node) *local.Node {
	leader := s.core[0] // of no consequence once the run has ended
	s.Await("a new writer leads", func(ctx context.Context) error {
		n, err := s.Leader(ctx)
		if err != nil {
			return err
		}
		s.Load.Status(n.URL())
		if leader = n; slices.Contains(except, n) {
			return fmt.Errorf("%s still leads", n.Name)
		}
		return nil
	})
	return leader
}

// Core returns those of the nodes that the run began with which have one of the roles.
func (s *Stage) Core(roles ...model.Role) []*local.Node {
	return slices.DeleteFunc(slices.Clone(s.core), func(n *local.Node) bool { return !slices.Contains(roles, n.Role) })
}

// Sleep waits, unless the run ends first.
func (s *Stage) Sleep(d time.Duration) { machine.Sleep(s.ctx, d) }

func (s *Stage) incident(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	s.say("INCIDENT: %s", text)
	s.recorder.Note(record.Stuck, text)
}

func (s *Stage) say(format string, args ...any) {
	if s.config.Narration != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		fmt.Fprintln(s.config.Narration, time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
	}
}

// sharedSource lets concurrent faults draw from one seed.
type sharedSource struct {
	mu  sync.Mutex
	pcg rand.PCG
}

func (s *sharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pcg.Uint64()
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)))
}

// Except returns the nodes that are not among the others.
func Except(nodes []*local.Node, others ...*local.Node) []*local.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *local.Node) bool { return slices.Contains(others, n) })
}

func names(nodes []*local.Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}
