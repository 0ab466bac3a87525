package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/feed"
	"github.com/tidewell-grid/keelson/internal/cluster/learner"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/cluster/rights"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

// leaveGrace lets a stopping learner's last word reach its writer.
const leaveGrace = 5 * time.Millisecond

// reader runs the learner.Core of a reader or compactor, and is its World.
type reader struct {
	// These tasks do what the Core asks. They outlast the run by leaveGrace.
	*tasks
	node  *Node
	cfg   Config
	self  peer.Identity
	epoch uint64

	// mu guards core, which is nil once the run has ended.
	mu   sync.Mutex
	core *learner.Core
	// wrote is when a compactor's last trial of a write began, or nil unless that has passed.
	wrote atomic.Pointer[time.Time]
}

// runReader follows the log until ctx ends or something fails.
func (n *Node) runReader(ctx context.Context, id identity) error {
	self, runtime := n.newBoot(id), n.cfg.Runtime
	self.ID = rights.LearnerID(self.Boot) // A learner keeps no log, so each process is a new member.
	r := &reader{tasks: newTasks(context.WithoutCancel(ctx), runtime), node: n, cfg: n.cfg, self: self, epoch: id.Epoch}
	r.core = learner.New(learner.Config{
		Self: r.self.Member, Build: n.cfg.Build, Zone: n.cfg.Zone, Certified: n.cfg.Certified,
		Replica: n.cfg.Replica, World: r, Logger: n.cfg.Logger,
	}, runtime.Now())
	n.reader.Store(r)
	defer n.reader.Store(nil)
	defer r.leave()

	for _, m := range id.Writers {
		r.introduce(m)
	}
	loops := newTasks(ctx, runtime)
	loops.start(r.tickAll)
	loops.start(func(ctx context.Context) error { return n.search(ctx, id, r.introduce) })
	loops.start(func(ctx context.Context) error { return r.rememberWriters(ctx, id) })
	if n.cfg.Role == model.Compactor {
		n.maintainer.compact(loops.ctx, self.ID)
	} else {
		loops.start(n.pager.Run)
	}
	return loops.wait()
}

func (r *reader) leave() {
	r.with(func(c *learner.Core) {
		c.Leave()
		r.core = nil
	})
	_ = r.cfg.Runtime.Sleep(r.ctx, leaveGrace) // Only the next line ends that context.
	r.end()
	r.group.Wait()
}

// with runs event on the Core, and reports false if the run has ended.
func (r *reader) with(event func(*learner.Core)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.core == nil {
		return false
	}
	event(r.core)
	return true
}

func (r *reader) introduce(m roster.Member) { r.with(func(c *learner.Core) { c.Introduce(m) }) }

func (r *reader) rememberWriters(ctx context.Context, id identity) error {
	for r.cfg.Runtime.Sleep(ctx, time.Second) == nil {
		members := r.cfg.Replica.Roster()
		if writers := members.Writers(); members.Epoch == id.Epoch && !slices.Equal(writers, id.Writers) {
			id.Writers = writers
			if err := r.node.amendIdentity(func(id *identity) { id.Writers = writers }); err != nil {
				r.cfg.Logger.Warn("could not record the writers' addresses", "error", err)
			}
		}
	}
	return nil
}

func (r *reader) tickAll(ctx context.Context) (err error) {
	for {
		now := r.cfg.Runtime.Now()
		r.with(func(c *learner.Core) {
			c.NoteBacklog(int(r.node.backlog.Load()))
			c.Refusal, c.Expiry, c.Full = r.cfg.Intake(now).Refusal, r.cfg.Expiry(now), r.cfg.Budget.Full()
			err = c.Tick(r.cfg.Runtime.Now())
			r.node.status.Store(new(c.Status()))
			r.cfg.Observer.Ticked(c)
		})
		if err != nil || r.cfg.Runtime.Sleep(ctx, learner.TickInterval-r.cfg.Runtime.Now().Sub(now)) != nil {
			return err
		}
	}
}

// Dial implements learner.World.
func (r *reader) Dial(to roster.Member) { r.group.Go(func() { r.follow(to) }) }

// follow opens a feed, and passes what it carries to the Core until it closes.
func (r *reader) follow(source roster.Member) {
	conn, err := r.node.dial(r.ctx, r.self, source, peer.Purpose{Kind: peer.Feed})
	if err != nil {
		r.with(func(c *learner.Core) { c.Dialed(source.ID, nil) })
		return
	}
	out := feed.NewOutbox(r.ctx, r.cfg.Runtime)
	defer out.Close()
	r.with(func(c *learner.Core) { c.Dialed(source.ID, out) })
	conn.receiving = func() { r.with(func(c *learner.Core) { c.Receiving(out) }) }
	batches := peerpb.Decompressor{KeepChunk: r.node.pager.KeepChunk}
	receive := func(m proto.Message) {
		if r.node.hearRevoked(m) {
			return
		}
		if m, err := batches.Unpack(m); err != nil {
			r.cfg.Logger.Warn("a feed is damaged", "source", source.Name, "error", err)
			out.Close()
		} else {
			r.with(func(c *learner.Core) { c.Receive(out, m) })
		}
	}
	conn.converse(out.Context(), conn.sendAll(out.Queue), conn.receiveAll(receive))
	r.with(func(c *learner.Core) { c.Lost(out) })
}

// LoadCheckpoint implements learner.World. Only each request has a timeout. One for the whole load
// would throw a large catalog away when it is nearly there.
func (r *reader) LoadCheckpoint() {
	r.load(func() (*state.State, error) {
		ctx, cancel := context.WithCancelCause(r.ctx)
		defer cancel(nil)
		r.group.Go(func() { cancel(r.awaitSilentBucket(ctx)) })
		store := r.cfg.Bucket.As(transfer.Archive)
		var paged func(*snapshot.Manifest) bool
		if r.cfg.Role == model.Reader { // A compactor runs the rules, which need every file.
			paged = r.node.pager.Pages
		}
		loaded, err := checkpoint.LoadAs(ctx, r.cfg.Runtime, store, r.epoch, r.cfg.Replica.View(), paged)
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		return loaded, err
	})
}

// awaitSilentBucket returns once even a small read gets no answer, or ctx ends. That tells a load which will
// never end, and should give way to a writer's snapshot, from one that is large or lists slowly.
func (r *reader) awaitSilentBucket(ctx context.Context) error {
	for r.cfg.Runtime.Sleep(ctx, timers.MaxHedge) == nil {
		if _, err := discovery.ReadClaim(ctx, r.node.records); errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the bucket does not answer: %w", err)
		}
	}
	return nil
}

// TestBucket implements learner.World.
func (r *reader) TestBucket() {
	r.group.Go(func() {
		store := r.cfg.Bucket.Within(learner.TestTimeout)
		_, err := store.GetRange(r.ctx, r.testedKey(), 0, 1)
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRange) {
			err = nil // The store answers this node as it would any other.
		}
		if err == nil && r.cfg.Role == model.Compactor {
			err = r.tryWriting()
		}
		r.with(func(c *learner.Core) { c.BucketTested(err) })
	})
}

// tryWriting passes a write that is merely slow, since nobody waits for a merge.
func (r *reader) tryWriting() error {
	now, passed := r.cfg.Runtime.Now(), r.wrote.Load()
	r.node.rest.observe(now, r.cfg.Replica.View(), passed != nil && r.node.backlog.Load() == 0)
	if passed != nil && r.node.Rests() && now.Sub(*passed) < timers.RestingWrite {
		return nil
	}
	if err := bucket.ProbeWriting(r.ctx, r.cfg.Bucket.Within(timers.SlowestBucket), r.cfg.Name); err != nil {
		r.wrote.Store(nil)
		return err
	}
	r.wrote.Store(&now)
	return nil
}

// testedKey is the same on all learners, so that a fault of one object or table is one that they share.
// It is a data file's if there is any, since a policy may deny those alone.
func (r *reader) testedKey() string {
	ctx, cancel := r.cfg.Runtime.WithTimeout(r.ctx, learner.TestTimeout)
	defer cancel()
	if view := r.cfg.Replica.View(); view != nil {
		if file, found := r.node.pager.FirstFile(ctx, view); found {
			return file.Key
		}
	}
	return layout.ClaimKey
}

// SuspectBucket says that a read of the database has failed. A learner then finds out whether it can read the bucket at all.
func (n *Node) SuspectBucket() {
	if r := n.reader.Load(); r != nil {
		r.with((*learner.Core).SuspectBucket)
	}
}

// LoadSnapshot implements learner.World.
func (r *reader) LoadSnapshot(from roster.Member) {
	r.load(func() (*state.State, error) { return r.node.fetchSnapshot(r.ctx, r.self, from, 0) })
}

func (r *reader) load(load func() (*state.State, error)) {
	r.group.Go(func() {
		loaded, err := load()
		r.with(func(c *learner.Core) { c.Loaded(loaded, err) })
	})
}
