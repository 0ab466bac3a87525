// Package consensus runs a node's part in the cluster on a real machine. The decisions are those of
// package voter for a writer, and of package follow for a reader or compactor. Here are the data
// directory, the loops, the connections and the calls to the bucket.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/bucket"
	"github.com/tidewell-grid/keelson/internal/follow"
	"github.com/tidewell-grid/keelson/internal/peer"
	"github.com/tidewell-grid/keelson/internal/peerpb"
	"github.com/tidewell-grid/keelson/internal/replica"
	"github.com/tidewell-grid/keelson/internal/roster"
	"github.com/tidewell-grid/keelson/internal/sleep"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/voter"
	"github.com/tidewell-grid/keelson/model"
)

// Config describes a node.
type Config struct {
	Name string
	Role model.Role
	// Address is where other nodes reach this one.
	Address string
	Dir     string
	// ExpectWriters is read only by the writer that founds the cluster.
	ExpectWriters int
	Settings      state.Settings
	Bucket        bucket.Store
	Replica       *replica.Replica
	Credentials   peer.Credentials
	// Load, if set, reports the embedding database's load, where 1 is all that it can take. It is
	// called from the Raft loop and must not block.
	Load   func() float64
	Logger *slog.Logger
}

// Node is a member of the cluster.
type Node struct {
	cfg Config
	dir directory
	// The one for the node's role is set, except while the node starts or starts over.
	writer  atomic.Pointer[writer]
	learner atomic.Pointer[learner]

	status     atomic.Pointer[roster.Status]
	leads      leads
	resigning  atomic.Bool
	rejections rate.Sometimes
}

// Open locks the data directory and checks that it is this node's. Run releases it.
func Open(_ context.Context, cfg Config) (*Node, error) {
	n := &Node{cfg: cfg, leads: leads{changed: make(chan struct{})}, rejections: rate.Sometimes{Interval: 10 * time.Second}}
	if err := n.member(identity{ID: 1}).Validate(); err != nil {
		return nil, err
	}
	if cfg.Role == model.Writer && (cfg.ExpectWriters < 1 || cfg.ExpectWriters >= roster.MaxWriters) {
		return nil, fmt.Errorf("a cluster expects 1 to %d writers, not %d", roster.MaxWriters-1, cfg.ExpectWriters)
	}
	var err error
	if n.dir, err = openDirectory(cfg.Dir); err != nil {
		return nil, err
	}
	if _, err := n.dir.readIdentity(cfg.Name, cfg.Role); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, voter.ErrStartOver) {
		return nil, errors.Join(err, n.dir.lock.Close())
	}
	n.announce("starting")
	return n, nil
}

// Run takes part in the cluster until ctx ends. A directory that proves damaged or old is set aside,
// and the node joins again under a new id.
func (n *Node) Run(ctx context.Context) error {
	defer n.dir.lock.Close()
	for {
		err := n.runOnce(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, voter.ErrStartOver) {
			return err
		}
		n.cfg.Logger.Error("setting the data directory aside and joining again", "reason", err)
		n.announce("starting over: " + err.Error())
		if err := n.dir.setAside(); err != nil {
			return err
		}
	}
}

func (n *Node) runOnce(ctx context.Context) error {
	id, fresh, err := n.establish(ctx)
	if err != nil {
		return err
	}
	if id.Role == model.Writer {
		return n.runWriter(ctx, id, fresh)
	}
	return n.runLearner(ctx, id)
}

// announce sets the status of a node that has no Core yet.
func (n *Node) announce(waiting string) {
	previous := n.status.Swap(&roster.Status{Self: n.member(identity{}), Waiting: waiting, Tolerance: -1})
	if previous != nil && previous.Waiting != waiting {
		n.cfg.Logger.Info(waiting)
	}
}

// rejected logs why a peer turns this node away, such as a version or role that it does not accept.
func (n *Node) rejected(by roster.Member, rejection *peer.Rejection) {
	n.rejections.Do(func() { n.cfg.Logger.Warn("a peer rejects this node", "peer", by.Name, "reason", rejection.Reason) })
}

// Status returns this node's view of the cluster. It is at most a tick old, and never waits.
func (n *Node) Status() roster.Status { return *n.status.Load() }

// Overloaded reports whether ingest should be shed to keep consensus running.
func (n *Node) Overloaded() bool {
	w := n.writer.Load()
	return w != nil && w.overloaded.Load()
}

// Propose saves an idempotent command through whichever node leads, waiting out a short gap. After
// a *model.Refusal it was certainly not applied.
func (n *Node) Propose(ctx context.Context, command []byte) (model.Position, error) {
	return n.submit(ctx, &peerpb.Op{Command: command})
}

// ReadIndex returns an index at or above every change that was saved before the call.
func (n *Node) ReadIndex(ctx context.Context) (uint64, error) {
	at, err := n.submit(ctx, &peerpb.Op{Read: true})
	return at.Index, err
}

// Transfer moves the lead to the named writer, or with no name to the best, and returns its term.
func (n *Node) Transfer(ctx context.Context, to string) (uint64, error) {
	at, err := n.submit(ctx, &peerpb.Op{Transfer: &peerpb.Transfer{To: to}})
	return at.Term, err
}

// Remove takes a member out of the cluster for good, and returns an index at which it is gone.
func (n *Node) Remove(ctx context.Context, name string) (uint64, error) {
	index, err := n.ReadIndex(ctx)
	if err == nil {
		err = n.cfg.Replica.WaitApplied(ctx, index)
	}
	if err != nil {
		return 0, err
	}
	m, ok := n.cfg.Replica.Roster().Named(name)
	if !ok {
		return 0, model.Refuse(model.NotFound, "no member is named %q", name)
	}
	at, err := n.submit(ctx, &peerpb.Op{Remove: m.ID})
	return at.Index, err
}

// Resign hands the lead over, if this node has it, and keeps the node from taking it again. Changes
// are still passed on, so that requests can drain.
func (n *Node) Resign(ctx context.Context) error {
	n.resigning.Store(true)
	errLeading := errors.New("still leading")
	w := n.writer.Load()
	for w != nil {
		_, err := w.call(ctx, func(c *voter.Core, done voter.Done) {
			if c.Resign(); c.Resigned() {
				done(model.Position{}, nil)
			} else {
				done(model.Position{}, errLeading)
			}
		})
		if !errors.Is(err, errLeading) || !sleep.For(ctx, time.Millisecond) {
			break
		}
	}
	return ctx.Err()
}

func (n *Node) submit(ctx context.Context, op *peerpb.Op) (model.Position, error) {
	if w := n.writer.Load(); w != nil {
		return w.call(ctx, func(c *voter.Core, done voter.Done) { c.Submit(op, done) })
	}
	if l := n.learner.Load(); l != nil {
		return await(ctx, l.ctx, func(done func(model.Position, error)) bool {
			return l.with(func(c *follow.Core) { c.Submit(op, done) })
		})
	}
	return model.Position{}, model.Refuse(model.NoMajority, "%s is not in the cluster yet: %s", n.cfg.Name, n.Status().Waiting)
}

// await makes a request of a Core that lives as long as running, and waits for the answer. start
// reports false if the Core never saw it.
func await(ctx, running context.Context, start func(done func(model.Position, error)) bool) (model.Position, error) {
	type result struct {
		at  model.Position
		err error
	}
	answer := make(chan result, 1)
	if !start(func(at model.Position, err error) { answer <- result{at, err} }) {
		return model.Position{}, model.Refuse(model.Unreachable, "the node is stopping")
	}
	select {
	case a := <-answer:
		return a.at, a.err
	case <-ctx.Done():
		return model.Position{}, ctx.Err()
	case <-running.Done():
		return model.Position{}, errors.New("the node stopped before the outcome was known")
	}
}
