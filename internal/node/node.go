// Package node runs one member of a cluster. The decisions are those of package voter for a writer,
// of package learner for a reader or compactor, and of package maintenance. Here are the data
// directory, the loops, the connections and the calls to the bucket.
//
// It reaches the world only through the seams in its Config, so production and the simulator run the
// same code. Package machine has the rules for that.
//
// To read it, start with Run. A node first finds its cluster (joining.go, directory.go, search.go).
// A writer then runs writer.go, with its disk in storage.go and its peers in links.go and inbound.go.
// It serves feeding.go and streaming.go to the learners, which run reader.go.
package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/paging"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

// rejectionInterval spaces the warnings about a peer that turns every redial away.
const rejectionInterval = 10 * time.Second

// Node is a member of the cluster.
type Node struct {
	cfg Config
	dir directory
	// records is the bucket for the claim, the witnesses and the ledger.
	records transfer.Store
	// amending guards the stored identity.
	amending machine.Semaphore
	// doubt is nil unless the bucket may be a copy.
	doubt atomic.Pointer[doubt]
	// sharing holds the places of peers that are shown to lead to this node's store, and apart says of one that it does not.
	sharing sync.Map
	apart   atomic.Pointer[string]
	// epoch is never nil. On a learner it never changes.
	epoch atomic.Pointer[epoch.Status]
	// uncompared is the identity of a writer that has yet to compare its bucket with what it has witnessed, or nil.
	uncompared atomic.Pointer[identity]
	// vouched is the index up to which the witness has shown that the bucket is no older copy. unchecked is nil once the objects have shown the rest.
	vouched   atomic.Uint64
	unchecked atomic.Pointer[unchecked]
	// logEnd is where a writer's log ended at the start, or nil until it has been opened.
	logEnd atomic.Pointer[model.Position]
	// named is the segment that a writer's log named at the start, or nil.
	named atomic.Pointer[logpb.SegmentName]
	// objectsLost is the identity's ObjectsLost.
	objectsLost atomic.Bool
	// home is the place that the identity names by now, which may be "". A copy of the identity may be out of date.
	home atomic.Pointer[string]
	// converts is set on a writer that takes part in a conversion. Only takePart uses it.
	converts bool
	// The one for the node's role is set, except while the node starts or starts over.
	writer atomic.Pointer[writer]
	reader atomic.Pointer[reader]

	// heardRevoked wakes keepRevoked.
	heardRevoked machine.Signal
	ownRevoked   ownList

	pager *paging.Pager
	// fileRequests admits those of paged readers to this writer.
	fileRequests machine.Semaphore

	rest rest
	// stirred is set from a call of Stir until the next tick.
	stirred atomic.Bool

	maintainer *maintainer
	// backlog counts the files that wait for this compactor.
	backlog      atomic.Int64
	status       atomic.Pointer[roster.Status]
	resigning    atomic.Bool
	lastRejected atomic.Pointer[time.Time]
}

// Open locks the data directory and checks that it is this node's. Run or Close releases it.
func Open(cfg Config) (*Node, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	dir, err := openDirectory(cfg.Disk, cfg.Dir)
	if err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg.withDefaults(), dir: dir, records: cfg.Bucket.As(transfer.Control), amending: cfg.Runtime.NewSemaphore(1)}
	_, err = dir.readIdentity(cfg.Name, cfg.Role)
	if curedByRun := errors.Is(err, fs.ErrNotExist) || errors.Is(err, voter.ErrStartOver); err != nil && !curedByRun {
		return nil, errors.Join(err, n.Close())
	}
	n.cfg.Replica.FitHistory(n.cfg.Budget.Heap())
	n.pager, n.fileRequests = n.newPager(), cfg.Runtime.NewSemaphore(maxFileRequests)
	n.epoch.Store(&epoch.Status{Sighted: true})
	if cfg.Revocations != nil {
		n.loadRevoked()
	}
	n.announce("starting")
	return n, nil
}

// Close releases the data directory of a node that is not run.
func (n *Node) Close() error { return n.dir.lock.Close() }

// Run takes part in the cluster, and does the role's share of maintenance, until ctx ends.
func (n *Node) Run(ctx context.Context, database Database) error {
	defer n.Close()
	tasks := newTasks(ctx, n.cfg.Runtime)
	n.maintainer = newMaintainer(n, database)
	tasks.start(n.maintainer.probe)
	tasks.start(n.takePart)
	if n.cfg.Uptime != nil && n.cfg.Role == model.Writer {
		tasks.start(n.keepBootTime)
	}
	if n.cfg.Revocations != nil {
		tasks.start(n.keepRevoked)
		tasks.start(n.keepRevokedRecord)
	}
	err := tasks.wait()
	n.maintainer.awaitEnd()
	return err
}

// takePart sets a directory that proves damaged or old aside, and joins again under a new id.
func (n *Node) takePart(ctx context.Context) error {
	for {
		err := n.runOnce(ctx)
		n.cfg.Observer.Ended(err)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, voter.ErrStartOver) {
			return err
		}
		if _, ok := errors.AsType[damaged](err); ok && n.cfg.Role == model.Writer {
			if err := n.awaitDispensable(ctx, err); errors.Is(err, errReadAgain) {
				continue
			} else if err != nil || ctx.Err() != nil {
				return err
			}
		}
		if errors.Is(err, errRestored) && n.cfg.Role == model.Writer {
			if err := n.checkNotRemoved(ctx); err != nil {
				return err
			}
			if n.nameUnarchived(ctx); ctx.Err() != nil {
				return nil // The next start names them.
			}
		}
		n.cfg.Logger.Error("setting the data directory aside and joining again", "reason", err)
		n.announce("starting over: " + err.Error())
		n.forgetFormerWriters()
		if err := n.dir.setAside(n.cfg.Runtime.Wall()); err != nil {
			return err
		}
	}
}

func (n *Node) runOnce(ctx context.Context) error {
	id, fresh, err := n.establish(ctx)
	if _, damage := errors.AsType[damaged](err); err == nil || damage { // Only a restore ends the keeping.
		err = cmp.Or(n.dir.checkKept(), err)
	}
	switch {
	case err != nil:
		return err
	case id.Role != model.Writer:
		return n.runReader(ctx, id)
	}
	if err = n.runWriter(ctx, id, fresh); errors.Is(err, voter.ErrOnlyCopy) {
		err = errors.Join(err, n.dir.keep(err))
	}
	return err
}

// announce sets the status of a node that has no Core yet.
func (n *Node) announce(waiting string) {
	previous := n.status.Swap(&roster.Status{Self: n.cfg.member(0), Waiting: waiting, Tolerance: -1})
	if previous != nil && previous.Waiting != waiting {
		n.cfg.Logger.Info(waiting)
	}
}

// dial logs why a peer turns this node away, such as a version or role that it does not accept.
func (n *Node) dial(ctx context.Context, self peer.Identity, to roster.Member, purpose peer.Purpose) (*connection, error) {
	if !n.mayTalkTo(to) {
		return nil, errNotShown
	}
	conn, err := n.cfg.Network.Dial(ctx, self, to, purpose)
	if err == nil && conn.Place() != "" && conn.Place() != self.Place {
		if err = n.checkSameStore(ctx, to, conn.Place()); err != nil {
			conn.Close()
		}
	}
	if rejection, ok := errors.AsType[*peer.Rejection](err); ok {
		now, last := n.cfg.Runtime.Now(), n.lastRejected.Load()
		if (last == nil || now.Sub(*last) >= rejectionInterval) && n.lastRejected.CompareAndSwap(last, &now) {
			n.cfg.Logger.Warn("a peer rejects this node", "peer", to.Name, "reason", rejection.Reason)
		}
	}
	if err != nil {
		return nil, err
	}
	return n.newConnection(conn), nil
}

// waitApplied is the replica's WaitApplied, by way of the Runtime.
func (n *Node) waitApplied(ctx context.Context, index uint64) error {
	for {
		changed := n.cfg.Replica.Changed()
		if n.cfg.Replica.Position().Index >= max(1, index) {
			return nil
		}
		if err := n.cfg.Runtime.Await(ctx, changed); err != nil {
			return err
		}
	}
}

// Status returns this node's view of the cluster. It is at most a tick old, and never waits.
func (n *Node) Status() roster.Status {
	status := *n.status.Load()
	if d := n.doubt.Load(); d != nil && d.complaint != "" && status.Waiting != "" {
		status.Waiting += "; " + d.complaint
	} else if apart := n.apart.Load(); apart != nil && status.Waiting != "" {
		status.Waiting += "; " + *apart
	}
	return status
}

// Overloaded reports whether ingest should be shed to keep consensus running.
func (n *Node) Overloaded() bool {
	w := n.writer.Load()
	return w != nil && w.overloaded.Load()
}

// RollupsLag reports whether this writer should take fewer points, so that the leader's rollups catch up.
func (n *Node) RollupsLag() bool {
	w := n.writer.Load()
	return w != nil && w.rollupsLag.Load()
}

// Wall returns the cluster's time by this writer's corrected clock, if it knows that.
func (n *Node) Wall() (_ time.Time, known bool) {
	now, wall := n.cfg.Runtime.Now(), n.cfg.Runtime.Wall()
	if w := n.writer.Load(); w != nil {
		if correction := w.correction.Load(); correction != nil {
			return correction.Apply(now, wall)
		}
	}
	return wall, false
}
