// Package node runs a node's part in the cluster on a real machine. The decisions are those of
// package voter for a writer, and of package follow for a reader or compactor. Here are the data
// directory, the loops, the connections and the calls to the bucket.
package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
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
	Build         roster.Build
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

// Open locks the data directory and checks that it is this node's. Run or Close releases it.
func Open(cfg Config) (*Node, error) {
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
	_, err = n.dir.readIdentity(cfg.Name, cfg.Role)
	if curedByRun := errors.Is(err, fs.ErrNotExist) || errors.Is(err, voter.ErrStartOver); err != nil && !curedByRun {
		return nil, errors.Join(err, n.Close())
	}
	n.announce("starting")
	return n, nil
}

// Close releases the data directory of a node that is not run.
func (n *Node) Close() error { return n.dir.lock.Close() }

// Run takes part in the cluster until ctx ends. A directory that proves damaged or old is set aside,
// and the node joins again under a new id.
func (n *Node) Run(ctx context.Context) error {
	defer n.Close()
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
