package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	inboxCapacity = 4096
	// maxEvents is how many events are taken before the Core acts on them.
	maxEvents = 1024
)

// writer is one identity's time in Raft: a voter.Core, the loop that owns it, and its World.
type writer struct {
	*storage
	node *Node
	cfg  Config
	ctx  context.Context

	inbox    chan func(*voter.Core)
	endpoint peer.Endpoint
	links    links
	raftLog  *voter.Log
	feeds    feeds
	// witness describes the disk as this process found it.
	witness discovery.Witness

	// The loop publishes these for other goroutines.
	testimony  atomic.Pointer[voter.Testimony]
	overloaded atomic.Bool

	wantTestimony   chan struct{}
	snapshotStreams chan struct{}
}

// runWriter takes part in Raft until ctx ends or something fails.
func (n *Node) runWriter(ctx context.Context, id identity, fresh bool) (err error) {
	n.announce("loading the catalog")
	storage, stored, err := openStorage(n.dir, n.cfg.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.log.Close()) }()

	group, ctx := errgroup.WithContext(ctx)
	w := n.newWriter(ctx, id, storage)
	stored.Fresh = fresh
	core, err := voter.New(voter.Config{
		Self: w.endpoint.Self.Member, Boot: w.endpoint.Self.Boot, Build: n.cfg.Build, Settings: n.cfg.Settings,
		Replica: n.cfg.Replica, World: w, Logger: n.cfg.Logger,
	}, stored, time.Now())
	if err != nil {
		return err
	}
	w.raftLog = core.Log()
	w.publish(core)
	n.writer.Store(w)
	defer n.writer.Store(nil)

	group.Go(func() error { return w.loop(core) })
	group.Go(func() error {
		return storage.writeAll(ctx, func(n int) { w.tell(func(c *voter.Core) { c.Written(n) }) })
	})
	group.Go(func() error {
		return n.search(ctx, id.Cluster, func(m roster.Member) { w.tell(func(c *voter.Core) { c.Introduce(m) }) })
	})
	group.Go(w.paceFeeds)
	group.Go(w.keepSnapshots)
	group.Go(w.probeBucket)
	group.Go(w.testify)
	group.Go(w.dismissWitnesses)
	return group.Wait()
}

func (n *Node) newWriter(ctx context.Context, id identity, storage *storage) *writer {
	endpoint := n.endpoint(id)
	self := endpoint.Self
	return &writer{
		storage: storage, node: n, cfg: n.cfg, ctx: ctx,
		inbox:    make(chan func(*voter.Core), inboxCapacity),
		endpoint: endpoint,
		links:    links{endpoint: endpoint, rejected: n.rejected, open: map[linkKey]*link{}},
		feeds:    feeds{wakes: map[chan struct{}]bool{}},
		witness: discovery.Witness{
			Cluster: id.Cluster, Writer: self.ID, Name: self.Name, Address: self.Address, Boot: self.Boot,
			Progress: discovery.Progress{Writes: storage.log.Writes()},
		},
		wantTestimony:   make(chan struct{}, 1),
		snapshotStreams: make(chan struct{}, maxSnapshotStreams),
	}
}

// call passes a request to the Core and waits for its answer.
func (w *writer) call(ctx context.Context, request func(*voter.Core, voter.Done)) (model.Position, error) {
	return await(ctx, w.ctx, func(done voter.Done) bool {
		return w.tell(func(c *voter.Core) { request(c, done) })
	})
}

// tell runs event on the loop, and reports false if the run ended first.
func (w *writer) tell(event func(*voter.Core)) bool {
	select {
	case w.inbox <- event:
		return true
	case <-w.ctx.Done():
		return false
	}
}

// loop is the one goroutine that touches the Core. It never waits for a disk or a socket.
func (w *writer) loop(core *voter.Core) error {
	defer w.node.leads.set(w, 0)
	ticker, idle := time.NewTicker(voter.TickInterval), time.NewTicker(linkIdle)
	busy := make(chan struct{}, 1)
	var lastTerm, lastLeader uint64
	for {
		ticked := false
		if core.Busy() {
			signal(busy)
		}
		select {
		case <-busy:
		case event := <-w.inbox:
			event(core)
		case <-ticker.C:
			ticked = true
		case <-idle.C:
			w.links.closeIdle()
		case <-w.ctx.Done():
			return nil
		}
		// What has arrived is taken before time moves, so that no timeout outruns its answer.
		for range min(len(w.inbox), maxEvents) {
			(<-w.inbox)(core)
		}
		if ticked {
			w.tick(core)
		}
		if err := core.Flush(); err != nil {
			return err
		}
		if term, leader := core.Leader(); ticked || term != lastTerm || leader != lastLeader {
			lastTerm, lastLeader = term, leader
			w.publish(core)
		}
		w.node.leads.set(w, core.LeadingTerm())
	}
}

func (w *writer) tick(core *voter.Core) {
	if w.cfg.Load != nil {
		core.Loaded(w.cfg.Load())
	}
	if w.node.resigning.Load() {
		core.Resign()
	}
	now := time.Now()
	core.Tick(now, now)
}

func (w *writer) publish(core *voter.Core) {
	w.node.status.Store(new(core.Status()))
	w.testimony.Store(new(core.Progress()))
	w.overloaded.Store(core.Overloaded())
}

func (w *writer) progress() discovery.Progress {
	t := w.testimony.Load()
	return discovery.Progress{Writes: w.log.Writes(), Term: t.Term, Commit: t.Commit}
}

// Send implements voter.World.
func (w *writer) Send(to roster.Member, m proto.Message) { w.links.send(w.ctx, to, m) }

// Fetch implements voter.World.
func (w *writer) Fetch(from roster.Member, minIndex uint64) {
	go func() {
		fetched, err := fetchSnapshot(w.ctx, w.endpoint, from, minIndex)
		w.tell(func(c *voter.Core) { c.Fetched(fetched, err) })
	}()
}

// Testify implements voter.World.
func (w *writer) Testify() { signal(w.wantTestimony) }

// signal wakes the receiver of a channel with room for one, unless a wake is pending.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
