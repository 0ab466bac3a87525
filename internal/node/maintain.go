package node

import (
	"context"
	"sync/atomic"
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
	// Executor is nil on a node that can read no file.
	Executor model.Streamer
	// Resources is as in maintenance.Deps.
	Resources model.Resources
	// Fenced, unless it is nil, is told of each write that is refused because its job or term has ended.
	Fenced func()
	// Warmth and FoldsAll are as in maintenance.Deps.
	Warmth   func(maintenance.Warmth)
	FoldsAll bool
}

// maintainer runs the role's share of maintenance.
type maintainer struct {
	node    *Node
	runner  *maintenance.Runner
	running machine.Group
	// owns is the executor's Owns, or nil.
	owns func(model.File) bool
	// private is the executor's Abilities.Private.
	private bool
	// heir is as the writer's policy last said.
	heir atomic.Bool
	// unfit ends, with the cause, when the store is found to be.
	unfit context.Context
	fail  context.CancelCauseFunc
}

func newMaintainer(n *Node, database Database) *maintainer {
	m := &maintainer{node: n, running: n.cfg.Runtime.NewGroup()}
	m.runner = maintenance.NewRunner(maintenance.Deps{
		Node: n.cfg.Name, Replica: maintainedReplica{n}, Bucket: n.cfg.Bucket, Versions: n.cfg.Versions, Probed: n.cfg.Probed, Runtime: n.cfg.Runtime, Logger: n.cfg.Logger,
		Resources: database.Resources, Executor: database.Executor, Fenced: database.Fenced, Warmth: database.Warmth, FoldsAll: database.FoldsAll,
		Backlog: func(files int) { n.backlog.Store(int64(files)) }, Heir: m.heir.Load,
	})
	if database.Executor != nil {
		m.owns = database.Executor.Owns
		m.private = database.Executor.Abilities().Private
	}
	m.unfit, m.fail = context.WithCancelCause(context.Background())
	return m
}

// lead starts a leader's maintenance, which runs until ctx ends.
func (m *maintainer) lead(ctx context.Context, t *term) {
	m.start(func() error {
		m.runner.HoldUntil(ctx, t.Behind, confirmRetry, m.node.awaitPlace)
		return m.runner.Lead(ctx, t)
	})
}

// compact starts a compactor's maintenance, which runs until ctx ends.
func (m *maintainer) compact(ctx context.Context, member uint64) {
	m.start(func() error {
		// A compactor starts from a checkpoint, which shows claims that have long ended and lacks newer ones.
		for m.node.confirm(ctx) != nil {
			if m.node.cfg.Runtime.Sleep(ctx, confirmRetry) != nil {
				return nil
			}
		}
		return m.runner.Compact(ctx, compactorLog{m.node}, member)
	})
}

// Certify is maintenance.Runner.Certify, for a writer that is running.
func (n *Node) Certify(ctx context.Context, pass *maintenance.Certification) (obstacles []string) {
	return n.maintainer.runner.Certify(ctx, compactorLog{n}, n.Status().Self.ID, pass)
}

// start runs work whose only error is that the store is unfit.
func (m *maintainer) start(work func() error) {
	m.running.Go(func() {
		if err := work(); err != nil {
			m.fail(err)
		}
	})
}

// awaitEnd waits for the maintenance whose context has ended, for at most stopPatience.
func (m *maintainer) awaitEnd() {
	runtime := m.node.cfg.Runtime
	ended := runtime.NewSignal()
	runtime.NewGroup().Go(func() {
		m.running.Wait()
		ended.Raise()
	})
	ctx, cancel := runtime.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	if ended.Wait(ctx) != nil {
		m.node.cfg.Logger.Warn("stopping without waiting for an executor call that ignores its context")
	}
}

// maintainedReplica is the maintenance.Replica.
type maintainedReplica struct{ node *Node }

func (r maintainedReplica) View() *state.View { return r.node.cfg.Replica.View() }

func (r maintainedReplica) WaitApplied(ctx context.Context, index uint64) error {
	return r.node.waitApplied(ctx, index)
}

func (r maintainedReplica) Watch(table string, afterIndex uint64) ([]model.Event, uint64, error) {
	return r.node.cfg.Replica.Watch(table, afterIndex)
}

// compactorLog is the maintenance.Log of whoever merges: a compactor, or a writer in its place.
type compactorLog struct{ node *Node }

func (l compactorLog) Propose(ctx context.Context, command []byte) (model.Position, error) {
	l.node.cfg.Observer.Proposing(command)
	return l.node.Propose(ctx, command)
}
