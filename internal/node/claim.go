package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	levelInterval = 100 * time.Millisecond
	claimInterval = 2 * time.Second
	// tracesTimeout bounds a reading of the claim and the traces, which takes several calls.
	tracesTimeout = 30 * time.Second
)

var (
	errNoCluster = errors.New("the bucket holds no cluster; check the bucket and its prefix")
	errRestored  = fmt.Errorf("%w: it is from before the restore", voter.ErrStartOver)
)

// checkClaim compares the bucket's owner with the directory's cluster, if the bucket can be reached.
func (n *Node) checkClaim(ctx context.Context, id identity) (reached bool, err error) {
	claim, err := discovery.ReadClaim(ctx, n.records)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return n.checkTraces(ctx, id.Cluster)
	case errors.Is(err, discovery.ErrVersion):
		return true, err
	case err != nil:
		return false, nil
	case claim.IsStandby():
		return true, claim.CheckServed()
	case claim.ID != id.Cluster.ID:
		return true, fmt.Errorf("this directory belongs to cluster %s, but the bucket belongs to cluster %s", id.Cluster.ID, claim.ID)
	case claim.Ends(id.Cluster), claim.Epoch == id.Epoch && claim.Seed != "" && id.Seed != "" && claim.Seed != id.Seed:
		return true, n.endedBy(claim.Cluster)
	case claim.Epoch < id.Epoch:
		return true, fmt.Errorf("this directory is from epoch %d, but the bucket has gone back to epoch %d", id.Epoch, claim.Epoch)
	case claim.Level.NeedsConversion() && id.Role != model.Writer:
		return true, unconverted(claim.Level)
	}
	return true, nil
}

// endedBy returns the error of a directory whose bucket holds a later epoch. In any place but its own that
// may be a second cluster on a copy, while the first runs on and needs the directory.
func (n *Node) endedBy(restored discovery.Cluster) error {
	if n.away() {
		return fmt.Errorf("this directory's cluster uses %s, and %v holds a restored copy of it: correct the bucket, "+
			"or start on an empty directory to join the copy", *n.home.Load(), n.cfg.Place)
	}
	return fmt.Errorf("%w that began epoch %d", errRestored, restored.Epoch)
}

// checkNotRemoved keeps a writer out of a restored cluster if an operator had removed it from the state that was restored.
// The first state of an epoch still has the old members. If that cannot be read, the writer may be needed, and joins.
func (n *Node) checkNotRemoved(ctx context.Context) error {
	id, unknown := n.dir.readIdentity(n.cfg.Name, n.cfg.Role)
	members, unread := n.restoredMembers(ctx)
	if unknown == nil && unread == nil && members.Removed(n.cfg.Name, id.ID, FormerIDs(n.cfg.Disk, n.cfg.Dir)) {
		return errors.New("an operator removed this writer before the restore; to join again, start it with an empty directory")
	}
	return nil
}

func (n *Node) restoredMembers(ctx context.Context) (roster.Roster, error) {
	claim, err := discovery.ReadClaim(ctx, n.records)
	if err != nil || claim.Seed == "" {
		return roster.Roster{}, err
	}
	seed, err := checkpoint.ReadManifest(ctx, n.records, claim.Seed)
	if err != nil {
		return roster.Roster{}, err
	}
	return roster.FromProto(seed.Summary().GetRoster())
}

// checkTraces is checkClaim for a bucket that has lost its claim.
func (n *Node) checkTraces(ctx context.Context, own discovery.Cluster) (reached bool, err error) {
	traces, err := n.traces(ctx)
	switch {
	case err != nil:
		return false, nil
	case len(traces) == 0:
		return true, fmt.Errorf("this directory belongs to cluster %s, but %w", own.ID, errNoCluster)
	}
	return true, checkLatest(own, traces)
}

// checkLatest returns an error unless the traces leave the bucket to this cluster and epoch.
func checkLatest(own discovery.Cluster, traces []discovery.Cluster) error {
	for _, other := range traces {
		if other.Ends(own) || !slices.ContainsFunc(traces, func(c discovery.Cluster) bool { return c.ID == own.ID }) {
			return fmt.Errorf("this directory belongs to cluster %v, but %s is lost and the bucket holds objects of cluster %v", own, layout.ClaimKey, other)
		}
	}
	return nil
}

// checkVacant returns an error if a cluster has used the bucket. A second one would share its head,
// and sweep its files away as orphans.
func (n *Node) checkVacant(ctx context.Context) error {
	traces, err := n.traces(ctx)
	if err == nil && len(traces) > 0 {
		return fmt.Errorf("%s is lost, but the bucket holds objects of cluster %s; its leader puts the claim back, "+
			"and if it has no writers left, `keelson restore` does", layout.ClaimKey, traces[0].ID)
	}
	return err
}

// traces returns the clusters that the witnesses, the ledgers, the head and the newest checkpoint name.
func (n *Node) traces(ctx context.Context) (clusters []discovery.Cluster, err error) {
	witnesses, err := discovery.AllWitnesses(ctx, n.cfg.Runtime, n.records)
	if err != nil {
		return nil, err
	}
	for _, w := range witnesses {
		clusters = append(clusters, w.Cluster)
	}
	ledgers, err := discovery.AllLedgers(ctx, n.records)
	if err != nil {
		return nil, err
	}
	for _, l := range ledgers {
		clusters = append(clusters, l.Cluster)
	}
	switch head, _, err := layout.ReadHead(ctx, n.cfg.Bucket); {
	case err == nil:
		clusters = append(clusters, discovery.Cluster{ID: head.Cluster, Epoch: head.Epoch})
	case !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, layout.ErrHeadDamaged):
		return nil, err
	}
	switch manifest, err := checkpoint.Newest(ctx, n.cfg.Bucket.As(transfer.Archive), checkpoint.AnyEpoch); {
	case err == nil:
		members := manifest.Summary().GetRoster()
		clusters = append(clusters, discovery.Cluster{ID: members.GetCluster(), Epoch: members.GetEpoch()})
	case !errors.Is(err, snapshot.ErrNone) && !errors.Is(err, snapshot.ErrDamaged):
		return nil, err
	}
	return clusters, nil
}

// keepClaim has the leader put a lost claim back. It also keeps the claim's level up with the cluster's,
// so that an older build is refused as it starts. Every writer does that, so no crash leaves it undone.
// A writer that has met a stopper looks too, and starts over once the claim names the restored epoch.
func (w *writer) keepClaim(ctx context.Context) error {
	runtime := w.cfg.Runtime
	claimed, due := level.Oldest, runtime.Now()
	for runtime.Sleep(ctx, levelInterval) == nil {
		members, ended := w.cfg.Replica.Roster(), w.node.epoch.Load().Standing == epoch.Ended
		if w.applied() == 0 || runtime.Now().Before(due) || members.Level <= claimed && !w.node.Status().Leading && !ended {
			continue
		}
		attempt, cancel := runtime.WithTimeout(ctx, tracesTimeout)
		own := discovery.Claim{Cluster: w.cluster, ExpectWriters: members.ExpectWriters, Level: claimable(w.cfg.Replica.View())}
		owner, err := discovery.KeepClaim(attempt, w.records, own, func() error { return w.checkOwnBucket(attempt) })
		if ended {
			w.learnOfMove(attempt)
		}
		cancel()
		if owner.Ends(w.cluster) {
			if !ended && w.node.mayArchive() { // The peers may have no bucket, and hear of it in the next pulses.
				w.tell((*voter.Core).Fenced)
				_ = runtime.Sleep(ctx, 2*timers.Pulse) // It ends either way.
			}
			return w.node.endedBy(owner)
		}
		if err == nil {
			claimed = own.Level
		}
		due = runtime.Now().Add(claimInterval)
	}
	return nil
}

// learnOfMove reads the stopper that has ended the cluster. After that of a promotion no epoch follows in this bucket.
func (w *writer) learnOfMove(ctx context.Context) {
	if w.knowsStopper {
		return
	}
	last, _ := w.archiver.chain.Listed(ctx) // It is asked again.
	if w.knowsStopper = last != nil && last.Stopper; w.knowsStopper {
		w.tell(func(c *voter.Core) { c.MovedTo = last.MovesTo })
	}
}

// checkOwnBucket returns an error unless this writer may put the claim back. One from before a restore
// must not, or the new epoch's writers would find that the bucket has gone back, and stop.
func (w *writer) checkOwnBucket(ctx context.Context) error {
	traces, err := w.node.traces(ctx)
	if err == nil {
		err = checkLatest(w.cluster, traces)
	}
	if err != nil {
		w.cfg.Logger.Error(layout.ClaimKey+" is lost, and cannot be put back", "error", err)
		return err
	}
	w.cfg.Logger.Warn(layout.ClaimKey + " is lost; putting it back")
	return nil
}
