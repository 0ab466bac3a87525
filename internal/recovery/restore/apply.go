package restore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// uploadWidth is the packs that are uploaded at once.
const uploadWidth = 16

// Options are what the operator decides for the new epoch.
type Options struct {
	// ExpectWriters is how many writers must vote before it takes changes. Zero asks for as many as last voted.
	ExpectWriters int
	// ConfirmedTime, unless zero, is a time that the operator says has come. Without it, retention goes on from
	// where the source had it, since no clock alone may destroy rows.
	ConfirmedTime time.Time
}

// Apply begins the new epoch, which the first writer to start then founds.
//
// It writes only to the bucket. First it fences the old epoch's archive and head, and fails if either has changed since
// the plan. The claim comes last, and is the commit point. After an error, plan again.
func (r *Restore) Apply(ctx context.Context, options Options) error {
	if r.Alive {
		return ErrAlive
	}
	if !r.Promoted { // A promotion has tried its store before it stopped the old cluster.
		if err := bucket.Probe(ctx, r.cfg.Runtime, r.cfg.Store, "restore"); errors.Is(err, bucket.ErrUnfit) {
			return err
		}
	}
	claimed, err := r.claimedLevel(ctx)
	if err != nil {
		return err
	}
	nonce, err := r.fence(ctx)
	if err != nil {
		return err
	}
	if err := r.notes.flush(ctx, r.cfg.Runtime); err != nil {
		return fmt.Errorf("note the copies of adopted originals: %w", err)
	}
	r.Nonce = nonce
	r.Start.Time, r.ConfirmedTime = r.now().UTC(), options.ConfirmedTime.UTC()
	if err := begin(&r.Report, r.source, nonce); err != nil {
		return err
	}
	r.inheritHolds()
	r.source.InheritStandbys(r.standbys)
	if err := r.forgetOldBucket(ctx); err != nil {
		return err
	}
	first := r.source.View()
	r.Seed, r.SeedIndex, r.RetentionTime = checkpoint.SeedKey(r.newID()), first.Position().Index, past.Instant(first.Clock().Now)
	r.Start.Orders = past.PointOf(first).Orders
	if err := r.uploadSeed(ctx); err != nil {
		return err
	}
	if err := r.nameHeldOriginals(ctx, first); err != nil {
		return err
	}
	if err := r.Write(ctx, r.cfg.Store); err != nil {
		return err
	}
	claim := discovery.Claim{
		Cluster:       discovery.Cluster{ID: r.Cluster, Epoch: r.Start.Epoch},
		ExpectWriters: cmp.Or(options.ExpectWriters, r.expectedWriters()),
		Level:         claimed,
		Seed:          r.Seed,
	}
	if err := discovery.Replace(ctx, r.cfg.Store, claim, r.watcher.traces.ClaimETag); err != nil {
		return fmt.Errorf("write %s: %w", layout.ClaimKey, err)
	}
	r.tidy(ctx)
	return nil
}

// expectedWriters returns how many writers last voted. Until a restored cluster has formed, only its claim has that.
func (r *Restore) expectedWriters() int {
	found, members := r.watcher.traces, r.past.latest.Roster()
	switch {
	case found.HasOnlySeed() && found.Claim.ExpectWriters != 0:
		return found.Claim.ExpectWriters
	case !members.Formed:
		return members.ExpectWriters
	}
	return len(members.Voters().New)
}

// fence ends the old epoch. With the archive's next key taken, it can confirm nothing that waits for the archive. With
// its jobs sealed and the head replaced, it can do no maintenance. It returns the nonce in the head.
func (r *Restore) fence(ctx context.Context) (nonce uint64, _ error) {
	if err := r.watcher.checkNoneWoke(ctx); err != nil {
		return 0, err
	}
	if err := r.watcher.checkStill(ctx); err != nil {
		return 0, err
	}
	r.cfg.say("Ending epoch %d.", r.Ended.Epoch)
	found := r.watcher.traces
	stopper := cmp.Or(r.history.Planned, &archive.Segment{After: found.End.Next, Stopper: true})
	if err := found.Chain(r.cfg.bucket(), found.Epoch).FenceWith(ctx, *stopper); errors.Is(err, archive.ErrGrown) {
		return 0, ErrAlive
	} else if err != nil {
		return 0, err
	}
	r.sealOldJobs(ctx)
	var random [8]byte
	_, _ = io.ReadFull(r.cfg.Runtime, random[:]) // It never fails.
	head := layout.Head{Cluster: r.Cluster, Epoch: r.Start.Epoch, Term: r.Start.Term, Nonce: binary.BigEndian.Uint64(random[:]), Index: r.Start.Index, Node: "restore"}
	_, err := layout.WriteHead(ctx, r.cfg.Store, head, found.HeadETag)
	if err == nil {
		err = r.watcher.checkNoneWoke(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("%w; the old cluster is fenced already, so restore again", err)
	}
	return head.Nonce, nil
}

// now takes the earlier of this machine's clock and the bucket's. The horizon never moves back, so
// one clock that is far ahead must not set it.
func (r *Restore) now() time.Time {
	now, reached := r.cfg.Runtime.Wall(), r.cfg.Store.Time()
	if latest := reached.Add(time.Second); !reached.IsZero() && latest.Before(now) { // The bucket counts whole seconds.
		return latest
	}
	return now
}

func (r *Restore) newID() model.ID { return ulid.MustNew(ulid.Timestamp(r.now()), r.cfg.Runtime) }

// uploadSeed writes the first state of the epoch. It shares no pack with a checkpoint, which the old epoch may be deleting.
func (r *Restore) uploadSeed(ctx context.Context) error {
	r.cfg.say("Writing the first state of epoch %d.", r.Start.Epoch)
	create := func(key string, body []byte) error {
		if _, err := r.cfg.Store.Create(ctx, key, body); err != nil {
			return fmt.Errorf("write %s: %w", key, err)
		}
		return nil
	}
	draft := checkpoint.Plan(r.source.View(), nil, r.newID)
	if err := machine.EachAtMost(r.cfg.Runtime, draft.Packs, uploadWidth, func(_ int, pack *snapshot.Pack) error { return create(pack.Name(), pack.Bytes()) }); err != nil {
		return err
	}
	manifest, err := draft.Manifest.Encode()
	if err != nil {
		return err
	}
	return create(r.Seed, manifest)
}

// tidy deletes the witnesses and ledgers of the old epochs. The new one ignores any that stay.
func (r *Restore) tidy(ctx context.Context) {
	var retired []roster.Retired
	for _, w := range r.watcher.traces.Witnesses {
		retired = append(retired, roster.Retired{ID: w.Writer})
	}
	_ = discovery.Dismiss(ctx, r.cfg.Store, retired)
	for _, cluster := range r.watcher.traces.Ledgers {
		_ = discovery.DeleteLedger(ctx, r.cfg.Store, cluster)
	}
}
