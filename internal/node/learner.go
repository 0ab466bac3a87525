package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	follow "github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
)

const (
	// leaveGrace lets a stopping learner's last word reach its writer.
	leaveGrace = 5 * time.Millisecond
)

// learner runs a follow.Core and is its World.
type learner struct {
	node     *Node
	ctx      context.Context
	epoch    uint64
	endpoint peer.Endpoint

	// mu guards core, which is nil once the run has ended.
	mu   sync.Mutex
	core *follow.Core
}

// runLearner follows the log until ctx ends or something fails.
func (n *Node) runLearner(ctx context.Context, id identity) error {
	endpoint := n.endpoint(id)
	endpoint.Self.ID = rights.LearnerID(endpoint.Self.Boot) // A learner keeps no log, so each process is a new member.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	l := &learner{node: n, ctx: running, epoch: id.Epoch, endpoint: endpoint}
	l.core = follow.New(follow.Config{Self: l.endpoint.Self.Member, Build: n.cfg.Build, Replica: n.cfg.Replica, World: l, Logger: n.cfg.Logger}, time.Now())
	n.learner.Store(l)
	defer n.learner.Store(nil)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.tickAll(ctx) })
	for _, m := range id.Writers {
		l.introduce(m)
	}
	group.Go(func() error { return n.search(ctx, id.Cluster, l.introduce) })
	group.Go(func() error { return l.rememberWriters(ctx, id) })
	err := group.Wait()
	l.with(func(c *follow.Core) {
		c.Leave()
		l.core = nil
	})
	time.Sleep(leaveGrace)
	return err
}

// with runs event on the Core, and reports false if the run has ended.
func (l *learner) with(event func(*follow.Core)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.core == nil {
		return false
	}
	event(l.core)
	return true
}

func (l *learner) introduce(m roster.Member) { l.with(func(c *follow.Core) { c.Introduce(m) }) }

func (l *learner) rememberWriters(ctx context.Context, id identity) error {
	for machine.Sleep(ctx, time.Second) {
		r := l.node.cfg.Replica.Roster()
		if writers := r.Writers(); r.Epoch == id.Epoch && !slices.Equal(writers, id.Writers) {
			id.Writers = writers
			if err := l.node.dir.writeIdentity(id); err != nil {
				l.node.cfg.Logger.Warn("could not record the writers' addresses", "error", err)
			}
		}
	}
	return nil
}

func (l *learner) tickAll(ctx context.Context) (err error) {
	for ticker := time.NewTicker(follow.TickInterval); err == nil; {
		l.with(func(c *follow.Core) {
			err = c.Tick(time.Now())
			l.node.status.Store(new(c.Status()))
		})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return err
		}
	}
	return err
}

// Dial implements follow.World.
func (l *learner) Dial(to roster.Member) { go l.receiveFrom(to) }

// receiveFrom opens a feed, and passes what it carries to the Core until it closes.
func (l *learner) receiveFrom(source roster.Member) {
	conn, err := l.endpoint.Dial(l.ctx, source, feedPurpose)
	if err != nil {
		if rejection, ok := errors.AsType[*peer.Rejection](err); ok {
			l.node.rejected(source, rejection)
		}
		l.with(func(c *follow.Core) { c.Dialed(source.ID, nil) })
		return
	}
	feed := newOutbox(l.ctx, conn, feedBacklog)
	go func() {
		pump(feed.ctx, conn, feed.queue)
		feed.Close()
	}()
	l.with(func(c *follow.Core) { c.Dialed(source.ID, feed) })
	for {
		m, err := conn.Receive()
		if err != nil {
			break
		}
		l.with(func(c *follow.Core) { c.Receive(feed, m) })
	}
	l.with(func(c *follow.Core) { c.Lost(feed) })
}

// LoadCheckpoint implements follow.World.
func (l *learner) LoadCheckpoint() {
	go func() {
		// Only each request has a timeout. One for the whole load would throw a large catalog away
		// when it is nearly there.
		loaded, err := checkpoint.Load(l.ctx, machine.System(), l.node.cfg.Bucket, l.epoch)
		l.with(func(c *follow.Core) { c.Loaded(loaded, err) })
	}()
}

// LoadSnapshot implements follow.World.
func (l *learner) LoadSnapshot(from roster.Member) {
	go func() {
		loaded, err := fetchSnapshot(l.ctx, l.endpoint, from, 0)
		l.with(func(c *follow.Core) { c.Loaded(loaded, err) })
	}()
}
