package node

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// stopPatience is how long a stopping node waits for its maintenance. An executor call that
	// ignores its context is then left behind; it can write nothing by itself.
	stopPatience = 2 * time.Second
	confirmRetry = 250 * time.Millisecond
)

// Database is what maintenance needs from the database that embeds the node.
type Database struct {
	// Executor is nil on a node that can read no file. It reads the bucket through Objects.
	Executor model.Executor
	Objects  model.Objects
	// Fenced, unless it is nil, is told of each write that is refused because its job or term has ended.
	Fenced func()
}

// maintainer runs the role's share of maintenance, once the store has passed its probe.
type maintainer struct {
	node    *Node
	deps    maintenance.Deps
	running machine.Group
	// probed ends when the store has passed.
	probed context.Context
	pass   context.CancelFunc
}

func newMaintainer(n *Node, database Database) *maintainer {
	m := &maintainer{node: n, running: n.cfg.Runtime.NewGroup(), deps: maintenance.Deps{
		Node: n.cfg.Name, Replica: maintainedReplica{n}, Bucket: n.cfg.Bucket, Runtime: n.cfg.Runtime, Logger: n.cfg.Logger,
		Executor: database.Executor, Objects: database.Objects, Fenced: database.Fenced,
	}}
	m.probed, m.pass = context.WithCancel(context.Background())
	return m
}

// lead starts a leader's maintenance, which runs until ctx ends.
func (m *maintainer) lead(ctx context.Context, t *term) {
	m.start(ctx, func() { maintenance.Lead(ctx, t, m.deps) })
}

// compact starts a compactor's maintenance, which runs until ctx ends.
func (m *maintainer) compact(ctx context.Context) {
	m.start(ctx, func() {
		// A compactor starts from a checkpoint, which shows claims that have long ended and lacks newer ones.
		for m.node.confirm(ctx) != nil {
			if m.deps.Runtime.Sleep(ctx, confirmRetry) != nil {
				return
			}
		}
		maintenance.Compact(ctx, compactorLog{m.node}, m.deps)
	})
}

func (m *maintainer) start(ctx context.Context, work func()) {
	m.running.Go(func() {
		if m.deps.Runtime.Await(ctx, m.probed.Done()) == nil {
			work()
		}
	})
}

// awaitEnd waits for the maintenance whose context has ended, for at most stopPatience.
func (m *maintainer) awaitEnd() {
	runtime := m.deps.Runtime
	ended := runtime.NewSignal()
	runtime.NewGroup().Go(func() {
		m.running.Wait()
		ended.Raise()
	})
	ctx, cancel := runtime.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	if ended.Wait(ctx) != nil {
		m.deps.Logger.Warn("stopping without waiting for an executor call that ignores its context")
	}
}

// maintainedReplica is the maintenance.Replica.
type maintainedReplica struct{ node *Node }

func (r maintainedReplica) View() *state.View { return r.node.cfg.Replica.View() }

func (r maintainedReplica) WaitApplied(ctx context.Context, index uint64) error {
	return r.node.waitApplied(ctx, index)
}

// compactorLog is a compactor's maintenance.Log.
type compactorLog struct{ node *Node }

func (l compactorLog) Propose(ctx context.Context, command []byte) (model.Position, error) {
	l.node.cfg.Observer.Proposing(command)
	return l.node.Propose(ctx, command)
}
