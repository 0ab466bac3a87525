package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

const (
	claimRetry = 200 * time.Millisecond
	// claimPatience is how long a known directory waits for the bucket before it starts without it.
	claimPatience = 500 * time.Millisecond
)

// establish returns the directory's identity, and whether this call made it.
func (n *Node) establish(ctx context.Context) (id identity, fresh bool, err error) {
	id, err = n.dir.readIdentity(n.cfg.Name, n.cfg.Role)
	if fresh = errors.Is(err, fs.ErrNotExist); fresh {
		id, err = n.createIdentity()
	}
	if err != nil {
		return id, false, err
	}
	if id.Epoch != 0 {
		ctx, cancel := context.WithTimeout(ctx, claimPatience)
		defer cancel()
		if _, err := checkClaim(ctx, n.cfg.Bucket, id.Cluster); err != nil {
			return id, false, err
		}
		return id, false, nil
	}
	// An identity with no cluster may be an early copy of one that went on to vote, so it is not fresh.
	for {
		if id.Cluster, err = n.join(ctx, id); err == nil {
			return id, fresh, n.dir.writeIdentity(id)
		}
		if errors.Is(err, discovery.ErrBehind) {
			return id, false, fmt.Errorf("%w: %w", voter.ErrStartOver, err)
		}
		if errors.Is(err, discovery.ErrVersion) {
			return id, false, err
		}
		n.announce(fmt.Sprintf("looking for the cluster in the bucket: %v", err))
		if !machine.Sleep(ctx, claimRetry) {
			return id, false, ctx.Err()
		}
	}
}

// createIdentity makes the id durable before anyone hears of it, so that a founder that crashes
// recognises its own claim.
func (n *Node) createIdentity() (identity, error) {
	id := identity{Name: n.cfg.Name, Role: n.cfg.Role, ID: randomID()}
	err := n.dir.setAside()
	if err == nil && id.Role == model.Writer {
		err = log.Dir{FS: disk.OS{}, Path: n.dir.join(logDir), Logger: n.cfg.Logger}.Create(level.One)
	}
	if err != nil {
		return id, err
	}
	return id, n.dir.writeIdentity(id)
}

// join finds the cluster, which the first writer to come founds. It is safe to repeat.
func (n *Node) join(ctx context.Context, id identity) (discovery.Cluster, error) {
	if id.Role != model.Writer {
		claim, err := discovery.ReadClaim(ctx, n.cfg.Bucket)
		return claim.Cluster, err
	}
	claim, err := discovery.Stake(ctx, n.cfg.Bucket, discovery.Claim{
		Cluster: discovery.Cluster{ID: rand.Text(), Epoch: 1}, Founder: id.ID, ExpectWriters: n.cfg.ExpectWriters,
	})
	if err != nil {
		return discovery.Cluster{}, err
	}
	self := n.member(id)
	if claim.Founder == id.ID {
		genesis, err := genesisOf(ctx, n.cfg.Bucket, claim, self)
		if err != nil {
			return discovery.Cluster{}, err
		}
		if err := (snapshot.Dir{FS: disk.OS{}, Path: n.dir.join(snapshotDir)}).Save(genesis.View()); err != nil {
			return discovery.Cluster{}, err
		}
	}
	// Every id has a witness from before its first promise.
	witness := discovery.Witness{Cluster: claim.Cluster, Writer: self.ID, Name: self.Name, Address: self.Address}
	return claim.Cluster, discovery.NewKeeper(n.cfg.Bucket, witness).Raise(ctx, discovery.Progress{})
}

// genesisOf returns the first state of an epoch: an empty one, or the one that a restore left.
func genesisOf(ctx context.Context, store bucket.Store, claim discovery.Claim, founder roster.Member) (*state.State, error) {
	members := roster.Found(claim.ID, claim.Epoch, founder, claim.ExpectWriters)
	if claim.Seed == "" {
		return state.New(members), nil
	}
	restored, err := checkpoint.LoadKey(ctx, machine.System(), store, claim.Seed)
	if err == nil {
		restored.Refound(members)
	}
	return restored, err
}

// checkClaim compares the bucket's owner with the directory's cluster. A bucket that cannot be
// reached proves nothing and is no error: voters do not need it.
func checkClaim(ctx context.Context, store bucket.Store, cluster discovery.Cluster) (reached bool, err error) {
	claim, err := discovery.ReadClaim(ctx, store)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return true, fmt.Errorf("this directory belongs to cluster %s, but the bucket holds no cluster; check the bucket and its prefix", cluster.ID)
	case errors.Is(err, discovery.ErrVersion):
		return true, err
	case err != nil:
		return false, nil
	case claim.ID != cluster.ID:
		return true, fmt.Errorf("this directory belongs to cluster %s, but the bucket belongs to cluster %s", cluster.ID, claim.ID)
	case claim.Epoch > cluster.Epoch:
		return true, fmt.Errorf("%w: it is from before the restore that began epoch %d", voter.ErrStartOver, claim.Epoch)
	case claim.Epoch < cluster.Epoch:
		return true, fmt.Errorf("this directory is from epoch %d, but the bucket has gone back to epoch %d", cluster.Epoch, claim.Epoch)
	}
	return true, nil
}

func (n *Node) member(id identity) roster.Member {
	return roster.Member{ID: id.ID, Name: n.cfg.Name, Role: n.cfg.Role, Address: n.cfg.Address}
}

// randomID avoids zero and the highest values, which the Raft library reserves.
func randomID() uint64 { return 1 + mathrand.Uint64N(1<<63) }

func (n *Node) endpoint(id identity) peer.Endpoint {
	return peer.Endpoint{Self: peer.Identity{Member: n.member(id), Boot: randomID(), Cluster: id.String()}, Credentials: n.cfg.Credentials}
}
