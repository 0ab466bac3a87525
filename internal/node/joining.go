package node

import (
	"cmp"
	"context"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/cluster/epoch"
	"github.com/tidewell-grid/keelson/internal/cluster/peer"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
	"github.com/tidewell-grid/keelson/model"
)

const (
	claimRetry = 200 * time.Millisecond
	// A known directory waits this long for the bucket before it starts without it: briefly in the
	// place that it knows, and longer in any other, which may be a copy.
	claimPatience      = 500 * time.Millisecond
	movedClaimPatience = 2 * time.Second
)

// establish returns the directory's identity, and whether this call made it.
func (n *Node) establish(ctx context.Context) (id identity, fresh bool, err error) {
	id, err = n.dir.readIdentity(n.cfg.Name, n.cfg.Role)
	n.home.Store(new(id.Bucket))
	if fresh = errors.Is(err, fs.ErrNotExist); fresh {
		id, err = n.createIdentity()
	}
	if err = cmp.Or(err, n.checkHome()); err != nil {
		return id, false, err
	}
	n.uncompared.Store(nil)
	n.unchecked.Store(nil)
	n.logEnd.Store(nil)
	n.named.Store(nil)
	n.objectsLost.Store(id.ObjectsLost)
	if id.Role == model.Writer && (n.maintainer.private || id.ObjectsLost) && id.Epoch != 0 {
		n.vouched.Store(id.Index)
		n.unchecked.Store(&unchecked{lookingForObjects})
	}
	n.epoch.Store(&epoch.Status{Sighted: id.Epoch == 0 || id.Role != model.Writer})
	if id.Epoch != 0 {
		if id.Role != model.Writer {
			return id, false, n.awaitConversion(ctx, id)
		}
		if err := n.checkDirectoryLevel(ctx, id); err != nil {
			return id, false, err
		}
		return id, false, n.resume(ctx, id)
	}
	// An identity with no cluster may be an early copy of one that went on to vote, so it is not fresh.
	for {
		claim, err := n.join(ctx, id, fresh)
		if err == nil {
			id, err = n.bind(id, claim)
			n.home.Store(new(id.Bucket))
			n.doubtBucket(id.Bucket == "")
			return id, fresh, err
		}
		if errors.Is(err, discovery.ErrVersion) || errors.Is(err, bucket.ErrUnfit) || errors.Is(err, errAwaitsTakeBack) || errors.Is(err, errUnconverted) && id.Role == model.Writer {
			return id, false, err
		}
		n.announce(fmt.Sprintf("looking for the cluster in the bucket: %v", err))
		if n.cfg.Runtime.Sleep(ctx, claimRetry) != nil {
			return id, false, ctx.Err()
		}
	}
}

// resume checks the bucket of a directory that has joined before. A bucket that cannot be reached
// proves nothing and is no error: a strong quorum does not need it.
func (n *Node) resume(ctx context.Context, id identity) error {
	moved, patience := id.Bucket != n.cfg.Place.String(), claimPatience
	if moved {
		patience = movedClaimPatience
	}
	if id.Bucket != "" && id.Mark != (discovery.Mark{}) {
		n.uncompared.Store(&id)
	}
	attempts, cancel := n.cfg.Runtime.WithTimeout(ctx, patience)
	defer cancel()
	if id.Role == model.Writer {
		seeing := n.cfg.Runtime.NewGroup()
		seeing.Go(func() {
			status := *n.epoch.Load()
			status.Sighted = n.seeEpoch(attempts, id) == nil
			n.epoch.Store(&status)
		})
		defer seeing.Wait()
	}
	for {
		reached, err := n.checkClaim(attempts, id)
		if reached || !moved || n.cfg.Runtime.Sleep(attempts, claimRetry) != nil {
			n.doubtBucket(moved && reached)
			return err
		}
	}
}

// expectWriters returns the number that this writer gives a cluster that has not formed, or zero. A
// restore has a number of its own, which only a setting that was changed afterwards corrects.
func (n *Node) expectWriters(id identity) int {
	if id.ExpectWriters == n.cfg.ExpectWriters {
		return 0
	}
	return n.cfg.ExpectWriters
}

// createIdentity makes the id durable before anyone hears of it, so that a founder that crashes
// recognises its own claim. It has the oldest format, since a cluster that refuses this build sends the operator back to an earlier one.
func (n *Node) createIdentity() (identity, error) {
	id := identity{Version: level.Oldest, Name: n.cfg.Name, Role: n.cfg.Role, ID: n.randomID()}
	return id, n.dir.writeIdentity(id)
}

// bind gives the directory to a cluster, and a writer an empty log. A log that
// is there already is from an attempt that crashed, and has never been written to.
func (n *Node) bind(id identity, claim discovery.Claim) (identity, error) {
	if claim.Founder == id.ID {
		id.Bucket = n.cfg.Place.String()
	}
	if id.Seed = claim.Seed; id.Seed != "" {
		id.ExpectWriters = n.cfg.ExpectWriters
	}
	id.Cluster, id.Version = claim.Cluster, level.Served
	if id.Role == model.Writer {
		id.Version = claim.Level
		if err := n.dir.moveAside(n.cfg.Runtime.Wall(), logDir); err != nil {
			return id, err
		}
		if err := n.logDir().Create(); err != nil {
			return id, err
		}
	}
	return id, n.dir.writeIdentity(id)
}

// join finds the cluster, which the first writer to come founds. It is safe to repeat.
func (n *Node) join(ctx context.Context, id identity, fresh bool) (discovery.Claim, error) {
	if id.Role != model.Writer {
		claim, err := discovery.ReadClaim(ctx, n.records)
		return claim, cmp.Or(err, claim.CheckServed(), n.checkLevel(claim.Level))
	}
	claim, err := discovery.Stake(ctx, n.cfg.Bucket, discovery.Claim{
		Cluster: discovery.Cluster{ID: n.randomText(), Epoch: 1}, Founder: id.ID, ExpectWriters: n.cfg.ExpectWriters,
		Level: level.Newest,
	}, func(claim discovery.Claim) error { return n.checkMayFound(ctx, claim) })
	if err := cmp.Or(err, claim.CheckServed(), n.checkLevel(claim.Level)); err != nil {
		return claim, err
	}
	if err := n.checkTakenBack(ctx, claim.Level, claim.Epoch); err != nil {
		return claim, err
	}
	if claim.Founder == id.ID {
		if err := n.found(ctx, claim, n.cfg.member(id.ID), fresh); err != nil {
			return claim, err
		}
	}
	// Every id has a witness from before its first promise.
	return claim, discovery.NewKeeper(n.cfg.Bucket, n.cfg.witness(claim.Cluster, id.ID, 0)).Raise(ctx, discovery.Progress{})
}

// checkMayFound comes before the claim, since only the writer that it names can begin the epoch.
func (n *Node) checkMayFound(ctx context.Context, claim discovery.Claim) error {
	if claim.Seed != "" {
		seed, err := checkpoint.ReadManifest(ctx, n.cfg.Bucket.As(transfer.Archive), claim.Seed)
		if err != nil {
			return err
		}
		return n.dir.snapshots().CheckRoom(seed.Bytes())
	}
	if err := n.checkFit(ctx); err != nil {
		return err
	}
	return cmp.Or(n.checkVacant(ctx), n.dir.snapshots().CheckRoom(0))
}

// found saves the first state, unless the cluster has already run: this directory is then an early copy of
// the founder's. A state made now could differ from the real one, by this node's address or the claim's level.
func (n *Node) found(ctx context.Context, claim discovery.Claim, self roster.Member, fresh bool) error {
	if !fresh {
		if records, err := discovery.ReadRecords(ctx, n.cfg.Runtime, n.cfg.Bucket, claim.Cluster); err != nil || records.Saved().Index > 0 {
			return err
		}
	}
	genesis, err := n.genesisOf(ctx, claim, self)
	if err != nil {
		return err
	}
	return n.dir.snapshots().Save(genesis.View())
}

// genesisOf returns the first state of an epoch: an empty one, or the one that a restore left.
func (n *Node) genesisOf(ctx context.Context, claim discovery.Claim, founder roster.Member) (*state.State, error) {
	members := roster.Found(claim.ID, claim.Epoch, founder, claim.ExpectWriters)
	members.Level = claim.Level // An older build may have made the claim, and others of it may have joined.
	if claim.Seed == "" {
		return state.New(members), nil
	}
	restored, err := checkpoint.LoadKey(ctx, n.cfg.Runtime, n.cfg.Bucket.As(transfer.Archive), claim.Seed)
	if err == nil {
		restored.Refound(members)
	}
	return restored, err
}

// newBoot returns who this process is to its peers.
func (n *Node) newBoot(id identity) peer.Identity {
	return peer.Identity{
		Member: n.cfg.member(id.ID), Boot: n.randomID(), Cluster: id.String(), Level: level.Newest,
		Bucket: strconv.QuoteToASCII(n.cfg.Place.Location.String()), Place: strconv.QuoteToASCII(n.cfg.Place.String()),
	}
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
