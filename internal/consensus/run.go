package consensus

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/discovery"
	"github.com/tidewell-grid/keelson/internal/peer"
	"github.com/tidewell-grid/keelson/internal/roster"
	"github.com/tidewell-grid/keelson/internal/voter"
	"github.com/tidewell-grid/keelson/model"
)

const (
	inboxCapacity = 4096
	// maxEvents is how many events are taken before the Core acts on them.
	maxEvents = 1024
)

// run is one identity's time in consensus: a voter.Core, the loop that owns it, and its World.
type run struct {
	*storage
	node *Node
	cfg  Config
	ctx  context.Context

	inbox    chan func(*voter.Core)
	endpoint peer.Endpoint
	links    links
	log      *voter.Log
	// witness describes the disk as this process found it.
	witness discovery.Witness

	// The loop publishes these for other goroutines.
	testimony  atomic.Pointer[voter.Testimony]
	overloaded atomic.Bool

	wantTestimony   chan struct{}
	snapshotStreams chan struct{}
}

// runOnce takes part in consensus under the directory's identity until ctx ends or something fails.
func (n *Node) runOnce(ctx context.Context) (err error) {
	id, fresh, err := n.establish(ctx)
	if err != nil {
		return err
	}
	if id.Role != model.Writer {
		id.ID, fresh = randomID(), true // A learner keeps no log, so each process is a new member.
	}
	n.announce("loading the catalog")
	storage, stored, err := openStorage(n.dir, id.Role, n.cfg.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.close()) }()

	group, ctx := errgroup.WithContext(ctx)
	r := n.newRun(ctx, id, storage)
	stored.Fresh = fresh
	core, err := voter.New(voter.Config{
		Self: r.endpoint.Self.Member, Boot: r.endpoint.Self.Boot, Settings: n.cfg.Settings,
		Replica: n.cfg.Replica, World: r, Logger: n.cfg.Logger,
	}, stored, time.Now())
	if err != nil {
		return err
	}
	r.log = core.Log()
	r.publish(core)
	n.run.Store(r)
	defer n.run.Store(nil)

	group.Go(func() error { return r.loop(core) })
	group.Go(func() error {
		return storage.writeAll(ctx, func(n int) { r.tell(func(c *voter.Core) { c.Written(n) }) })
	})
	group.Go(r.search)
	if id.Role == model.Writer {
		group.Go(r.keepSnapshots)
		group.Go(r.probeBucket)
		group.Go(r.testify)
		group.Go(r.dismissWitnesses)
	}
	return group.Wait()
}

func (n *Node) newRun(ctx context.Context, id identity, storage *storage) *run {
	self := peer.Identity{Member: n.member(id), Boot: randomID(), Cluster: id.String()}
	endpoint := peer.Endpoint{Self: self, Credentials: n.cfg.Credentials}
	r := &run{
		storage: storage, node: n, cfg: n.cfg, ctx: ctx,
		inbox:           make(chan func(*voter.Core), inboxCapacity),
		endpoint:        endpoint,
		links:           links{endpoint: endpoint, logger: n.cfg.Logger, open: map[linkKey]*link{}},
		witness:         discovery.Witness{Cluster: id.Cluster, Writer: self.ID, Name: self.Name, Address: self.Address, Boot: self.Boot},
		wantTestimony:   make(chan struct{}, 1),
		snapshotStreams: make(chan struct{}, maxSnapshotStreams),
	}
	if storage.log != nil {
		r.witness.Writes = storage.log.Writes()
	}
	return r
}

// tell runs event on the loop, and reports false if the run ended first.
func (r *run) tell(event func(*voter.Core)) bool {
	select {
	case r.inbox <- event:
		return true
	case <-r.ctx.Done():
		return false
	}
}

// loop is the one goroutine that touches the Core. It never waits for a disk or a socket.
func (r *run) loop(core *voter.Core) error {
	defer r.node.leads.set(r, 0)
	ticker, idle := time.NewTicker(voter.TickInterval), time.NewTicker(linkIdle)
	var lastTerm, lastLeader uint64
	for {
		ticked := false
		select {
		case event := <-r.inbox:
			event(core)
		case <-ticker.C:
			ticked = true
		case <-idle.C:
			r.links.closeIdle()
		case <-r.ctx.Done():
			return nil
		}
		// What has arrived is taken before time moves, so that no timeout outruns its answer.
		for range min(len(r.inbox), maxEvents) {
			(<-r.inbox)(core)
		}
		if ticked {
			r.tick(core)
		}
		if err := core.Flush(); err != nil {
			return err
		}
		if term, leader := core.Leader(); ticked || term != lastTerm || leader != lastLeader {
			lastTerm, lastLeader = term, leader
			r.publish(core)
		}
		r.node.leads.set(r, core.Lead())
	}
}

func (r *run) tick(core *voter.Core) {
	if r.cfg.Load != nil {
		core.Loaded(r.cfg.Load())
	}
	if r.node.resigning.Load() {
		core.Resign()
	}
	now := time.Now()
	core.Tick(now, now)
}

func (r *run) publish(core *voter.Core) {
	r.node.status.Store(new(core.Status()))
	r.testimony.Store(new(core.Progress()))
	r.overloaded.Store(core.Overloaded())
}

func (r *run) progress() discovery.Progress {
	t := r.testimony.Load()
	p := discovery.Progress{Term: t.Term, Commit: t.Commit}
	if r.storage.log != nil {
		p.Writes = r.storage.log.Writes()
	}
	return p
}

// Send implements voter.World.
func (r *run) Send(to roster.Member, m proto.Message) { r.links.send(r.ctx, to, m) }

// Fetch implements voter.World.
func (r *run) Fetch(from roster.Member, minIndex uint64) {
	go func() {
		fetched, err := r.fetchSnapshot(from, minIndex)
		r.tell(func(c *voter.Core) { c.Fetched(fetched, err) })
	}()
}

// Testify implements voter.World.
func (r *run) Testify() {
	select {
	case r.wantTestimony <- struct{}{}:
	default:
	}
}
