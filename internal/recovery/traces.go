package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

// traces is what the old cluster has left in the bucket. An ETag is empty for an absent object.
type traces struct {
	claim               discovery.Claim
	head                layout.Head
	claimETag, headETag string
	witnesses           []discovery.Witness
	ledgers             []discovery.Cluster
	// cluster is the id of whoever has left them.
	cluster string
	// highestEpoch is the highest anywhere. A restore that was broken off leaves one that never began.
	highestEpoch uint64
	// reached holds the highest index and the highest term anywhere.
	reached model.Position

	// epoch is the one that the restore ends, and end that of its archive.
	epoch uint64
	end   archive.End
	// newest describes the newest checkpoint. It is nil if that cannot be read.
	newest *logpb.Summary
}

// readRecords reads the small objects that a running cluster keeps changing.
func readRecords(ctx context.Context, cfg Config) (t traces, err error) {
	if t.claim, t.claimETag, err = discovery.ReadClaimToReplace(ctx, cfg.Store); err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return t, err
	}
	t.head, t.headETag, err = layout.ReadHead(ctx, cfg.Store)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, layout.ErrHeadDamaged) {
		return t, err
	}
	t.cluster = cmp.Or(t.claim.ID, t.head.Cluster)
	t.note(max(t.claim.Epoch, t.head.Epoch), t.head.Term, t.head.Index)
	// With the claim lost, any writer may be the old cluster's.
	old := func(c discovery.Cluster) bool { return t.claim.ID == "" || c.ID == t.claim.ID }
	witnesses, err := discovery.AllWitnesses(ctx, cfg.Runtime, cfg.Store)
	if err != nil {
		return t, err
	}
	for _, w := range witnesses {
		if old(w.Cluster) {
			t.witnesses, t.cluster = append(t.witnesses, w), cmp.Or(t.cluster, w.ID)
			t.note(w.Epoch, w.Term, w.Commit.Index)
		}
	}
	ledgers, err := discovery.AllLedgers(ctx, cfg.Store)
	for _, l := range ledgers {
		if old(l.Cluster) {
			t.ledgers = append(t.ledgers, l.Cluster)
			t.note(l.Epoch, l.Term, l.Saved.Index)
		}
	}
	return t, err
}

func (t *traces) note(epoch, term, index uint64) {
	t.highestEpoch, t.reached = max(t.highestEpoch, epoch), model.Position{Index: max(t.reached.Index, index), Term: max(t.reached.Term, term)}
}

// findEpoch decides which cluster and epoch the restore ends, and finds the end of that epoch's archive.
func (t *traces) findEpoch(ctx context.Context, cfg Config, from *Backup) error {
	switch manifest, err := checkpoint.Newest(ctx, cfg.Store, checkpoint.AnyEpoch); {
	case err != nil && !isGone(err):
		return fmt.Errorf("the newest checkpoint cannot be read: %w", err)
	case err == nil && cmp.Or(t.cluster, manifest.Summary().GetRoster().GetCluster()) == manifest.Summary().GetRoster().GetCluster():
		t.newest, t.cluster = manifest.Summary(), manifest.Summary().GetRoster().GetCluster()
	}
	t.epoch = max(t.claim.Epoch, t.newest.GetRoster().GetEpoch())
	if from != nil {
		members := from.State.View().Roster()
		for _, owner := range []string{t.claim.ID, t.head.Cluster} {
			if owner != "" && owner != members.Cluster {
				return fmt.Errorf("the state is of cluster %s, but the bucket belongs to cluster %s", members.Cluster, owner)
			}
		}
		if shown := cmp.Or(t.claim.Epoch, max(t.epoch, t.highestEpoch)); shown != 0 && members.Epoch > shown {
			return fmt.Errorf("%w: it is of epoch %d, and the bucket has reached only epoch %d", errOtherHistory, members.Epoch, shown)
		}
		t.cluster, t.epoch = members.Cluster, max(t.epoch, members.Epoch)
	}
	// With the claim lost, only its report shows an epoch that has no checkpoint yet. That restore may never have
	// finished, so one that gave something up counts only if a writer has run after it.
	for epoch := t.highestEpoch; t.claim.ID == "" && epoch > max(t.epoch, 1); epoch-- {
		report, err := readReport(ctx, cfg.Store, epoch)
		if err != nil && !errors.Is(err, errReportDamaged) {
			return err
		}
		ran := slices.ContainsFunc(t.witnesses, func(w discovery.Witness) bool { return w.Epoch == epoch })
		if report != nil && (ran || report.Newer == nil) {
			t.epoch = epoch
		}
	}
	if t.epoch = max(t.epoch, 1); t.cluster == "" {
		return errNoCheckpoint
	}
	return t.findEnd(ctx, cfg)
}

// findEnd finds that of the epoch's archive. A receipt follows its order's segment, so one from beyond the end shows that a
// segment is lost, unless this is a copy. They are listed first, since the archive may be growing.
func (t *traces) findEnd(ctx context.Context, cfg Config) error {
	var receipted uint64
	err := listReceipts(ctx, cfg.Store, t.cluster, func(_ string, index uint64) { receipted = max(receipted, index) })
	if err != nil {
		return err
	}
	chain := t.chain(cfg, t.epoch)
	t.end, err = chain.EndBeyond(ctx, t.witnessedSegment(cfg.Watch.Place))
	if err == nil && t.end.Number > 0 && t.end.Unread == nil && t.end.Last.Index < receipted && t.usedPlace(cfg.Watch.Place) {
		t.end, err = chain.EndBeyond(ctx, t.end.Number+1)
	}
	return err
}

// usedPlace reports whether a writer is known to have used this very bucket, at this endpoint.
func (t *traces) usedPlace(place bucket.Place) bool {
	return slices.ContainsFunc(t.witnesses, func(witness discovery.Witness) bool { return witness.Bucket == place.String() })
}

// witnessedSegment returns the number of the newest segment that a writer has seen in this very place, or zero. A copy is
// expected to lack its last ones. Writers that restart write a lost end again, so only those of the last term count.
func (t *traces) witnessedSegment(place bucket.Place) (number uint64) {
	for _, w := range t.witnesses {
		if w.Epoch == t.epoch && w.Bucket == place.String() && w.Term == t.reached.Term {
			number = max(number, w.Segment)
		}
	}
	return number
}

// hasOnlySeed reports whether a restore has begun the epoch, and that has written no checkpoint yet.
func (t *traces) hasOnlySeed() bool {
	return t.epoch > 1 && t.newest != nil && t.newest.GetRoster().GetEpoch() < t.epoch
}

func (t *traces) chain(cfg Config, epoch uint64) archive.Chain {
	return archive.Chain{Runtime: cfg.Runtime, Store: cfg.Store, Cluster: t.cluster, Epoch: epoch}
}
