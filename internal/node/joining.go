package node

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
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
		ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, claimPatience)
		defer cancel()
		if _, err := checkClaim(ctx, n.cfg.Bucket, id.Cluster); err != nil {
			return id, false, err
		}
		return id, false, nil
	}
	// An identity with no cluster may be an early copy of one that went on to vote, so it is not fresh.
	for {
		claim, err := n.join(ctx, id)
		if err == nil {
			id, err = n.bind(id, claim)
			return id, fresh, err
		}
		if errors.Is(err, discovery.ErrVersion) {
			return id, false, err
		}
		n.announce(fmt.Sprintf("looking for the cluster in the bucket: %v", err))
		if n.cfg.Runtime.Sleep(ctx, claimRetry) != nil {
			return id, false, ctx.Err()
		}
	}
}

// createIdentity makes the id durable before anyone hears of it, so that a founder that crashes
// recognises its own claim.
func (n *Node) createIdentity() (identity, error) {
	id := identity{Version: level.One, Name: n.cfg.Name, Role: n.cfg.Role, ID: n.randomID()}
	if err := n.dir.setAside(n.cfg.Runtime.Wall()); err != nil {
		return id, err
	}
	return id, n.dir.writeIdentity(id)
}

// bind gives the directory to a cluster, and a writer an empty log of that cluster's level. A log that
// is there already is from an attempt that crashed, and has never been written to.
func (n *Node) bind(id identity, claim discovery.Claim) (identity, error) {
	if id.Cluster = claim.Cluster; id.Role == model.Writer {
		id.Version = claim.Level
		if err := n.dir.moveAside(n.cfg.Runtime.Wall(), logDir); err != nil {
			return id, err
		}
		if err := n.logDir().Create(id.Version); err != nil {
			return id, err
		}
	}
	return id, n.dir.writeIdentity(id)
}

// join finds the cluster, which the first writer to come founds. It is safe to repeat.
func (n *Node) join(ctx context.Context, id identity) (discovery.Claim, error) {
	if id.Role != model.Writer {
		return discovery.ReadClaim(ctx, n.cfg.Bucket)
	}
	claim, err := discovery.Stake(ctx, n.cfg.Bucket, discovery.Claim{
		Cluster: discovery.Cluster{ID: n.randomText(), Epoch: 1}, Founder: id.ID, ExpectWriters: n.cfg.ExpectWriters,
		Level: level.Newest,
	})
	if err != nil {
		return claim, err
	}
	self := n.cfg.member(id.ID)
	if claim.Founder == id.ID {
		genesis, err := n.genesisOf(ctx, claim, self)
		if err != nil {
			return claim, err
		}
		if err := n.dir.snapshots().Save(genesis.View()); err != nil {
			return claim, err
		}
	}
	// Every id has a witness from before its first promise.
	witness := discovery.Witness{Cluster: claim.Cluster, Writer: self.ID, Name: self.Name, Address: self.Address}
	return claim, discovery.NewKeeper(n.cfg.Bucket, witness).Raise(ctx, discovery.Progress{})
}

// genesisOf returns the first state of an epoch: an empty one, or the one that a restore left.
func (n *Node) genesisOf(ctx context.Context, claim discovery.Claim, founder roster.Member) (*state.State, error) {
	members := roster.Found(claim.ID, claim.Epoch, founder, claim.ExpectWriters)
	members.Level = claim.Level // An older build may have made the claim, and others of it may have joined.
	if claim.Seed == "" {
		return state.New(members), nil
	}
	restored, err := checkpoint.LoadKey(ctx, n.cfg.Runtime, n.cfg.Bucket, claim.Seed)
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

// newBoot returns who this process is to its peers.
func (n *Node) newBoot(id identity) peer.Identity {
	return peer.Identity{Member: n.cfg.member(id.ID), Boot: n.randomID(), Cluster: id.String()}
}

// randomID avoids zero and the highest values, which the Raft library reserves.
func (n *Node) randomID() uint64 { return 1 + binary.BigEndian.Uint64(n.randomBytes(8))>>1 }

func (n *Node) randomText() string {
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(n.randomBytes(16))
}

func (n *Node) randomBytes(count int) []byte {
	random := make([]byte, count)
	_, _ = n.cfg.Runtime.Read(random) // It never fails.
	return random
}
