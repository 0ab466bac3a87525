// Package chaos runs a cluster of real processes under load, injects faults, records what the
// clients and the bucket saw, and has package promise check the record.
package chaos

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/fault"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// The cluster's times are short, so that files are collected and ids expire within a run.
const (
	deleteGrace = 3 * time.Second
	idHorizon   = 45 * time.Second
	// patience bounds each wait for the cluster to do something by itself.
	patience = 60 * time.Second
)

// Config describes a run. It needs a Dir, at least three Writers and one of Readers.
type Config struct {
	// Binary is the keelson program under test. The default is this program.
	Binary string
	// Dir receives the nodes' data and logs, and the record of a run that breaks a promise.
	Dir                          string
	Writers, Readers, Compactors int
	// Flags are given to every node.
	Flags []string
	// Seed draws the faults and the load. The processes' timing is their own.
	Seed uint64
	// Light cuts the load to a quarter, for a small machine.
	Light bool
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

	config Config
	// core holds the nodes that the run began with. Any other is a visitor.
	core   []*local.Node
	http   *http.Client
	random *rand.Rand

	// ctx ends when the stage closes or the run cannot go on, and loading when the load stops.
	ctx, loading context.Context
	abort        context.CancelCauseFunc
	stopLoad     context.CancelFunc
	clients      sync.WaitGroup

	mu      sync.Mutex
	history promise.History
	seen    knowledge
}

// Start runs a cluster and puts it under load. Close the stage to end it.
func Start(ctx context.Context, config Config) (*Stage, error) {
	s := &Stage{
		config: config,
		http:   &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
		random: rand.New(&sharedSource{pcg: *rand.NewPCG(config.Seed, 0)}),
		seen:   newKnowledge(),
	}
	s.history.Setup = promise.Setup{Rollups: rollups, Window: rollupWindow, Slack: config.Slack}
	layout := local.Config{
		Binary: config.Binary, Dir: config.Dir,
		Writers: config.Writers, Readers: config.Readers, Compactors: config.Compactors,
		Flags: append([]string{"--delete-grace", deleteGrace.String(), "--id-horizon", idHorizon.String()}, config.Flags...),
	}
	s.Rig = fault.Attach(&layout, fault.Layers{Links: true, Bucket: true, Disks: true, DetachDisks: config.DetachDisks, Observe: s.recordCall})
	var err error
	if s.Cluster, err = local.New(layout); err != nil {
		s.Rig.Close()
		return nil, err
	}
	s.core = s.Nodes()
	s.ctx, s.abort = context.WithCancelCause(ctx)
	s.loading, s.stopLoad = context.WithCancel(s.ctx)
	if err := s.open(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Stage) open() error {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	if err := s.Start(ctx); err != nil {
		return err
	}
	if err := s.setPolicies(); err != nil {
		return err
	}
	s.say("%d nodes are ready; watch them at %s", len(s.core), s.core[len(s.core)-1].URL())
	s.record(func(h *promise.History) { h.Load.Start = time.Now() })
	s.startLoad()
	return nil
}

// Close ends the load, the processes and the faults.
func (s *Stage) Close() {
	s.abort(nil)
	s.clients.Wait()
	s.Cluster.Close()
	s.Rig.Close()
	s.http.CloseIdleConnections()
}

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
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	if err := local.Poll(ctx, check); err != nil && s.ctx.Err() == nil {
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
			ctx, cancel := context.WithTimeout(ctx, readTimeout)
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
		s.observeStatus(ctx, n)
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

func (s *Stage) record(add func(*promise.History)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	add(&s.history)
}

func (s *Stage) incident(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	s.say("INCIDENT: %s", text)
	s.record(func(h *promise.History) { h.Incidents = append(h.Incidents, text) })
}

func (s *Stage) say(format string, args ...any) {
	if s.config.Narration != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		fmt.Fprintln(s.config.Narration, time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
	}
}

// sharedSource lets all clients draw from one seed.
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
