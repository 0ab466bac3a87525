package past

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

// Traces is what the old cluster has left in the bucket. An ETag is empty for an absent object.
type Traces struct {
	Claim               discovery.Claim
	Head                layout.Head
	ClaimETag, HeadETag string
	Witnesses           []discovery.Witness
	Ledgers             []discovery.Cluster
	// Cluster is the id of whoever has left them.
	Cluster string
	// HighestEpoch is the highest anywhere. A restore that was broken off leaves one that never began.
	HighestEpoch uint64
	// Reached holds the highest index and the highest term anywhere.
	Reached model.Position

	// Epoch is the one that the restore ends, and end that of its archive.
	Epoch uint64
	End   archive.End
	// Newest describes the newest checkpoint. It is nil if that cannot be read.
	Newest *logpb.Summary
}

// ReadTraces reads the small objects that a running cluster keeps changing.
func ReadTraces(ctx context.Context, cfg Bucket) (t Traces, err error) {
	if t.Claim, t.ClaimETag, err = discovery.ReadClaimToReplace(ctx, cfg.Store); err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return t, err
	}
	t.Head, t.HeadETag, err = layout.ReadHead(ctx, cfg.Store)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, layout.ErrHeadDamaged) {
		return t, err
	}
	t.Cluster = cmp.Or(t.Claim.ID, t.Head.Cluster)
	t.Note(max(t.Claim.Epoch, t.Head.Epoch), t.Head.Term, t.Head.Index)
	// With the claim lost, any writer may be the old cluster's.
	old := func(c discovery.Cluster) bool { return t.Claim.ID == "" || c.ID == t.Claim.ID }
	witnesses, err := discovery.AllWitnesses(ctx, cfg.Runtime, cfg.Store)
	if err != nil {
		return t, err
	}
	for _, w := range witnesses {
		if old(w.Cluster) {
			t.Witnesses, t.Cluster = append(t.Witnesses, w), cmp.Or(t.Cluster, w.ID)
			t.Note(w.Epoch, w.Term, w.Commit.Index)
		}
	}
	ledgers, err := discovery.AllLedgers(ctx, cfg.Store)
	for _, l := range ledgers {
		if old(l.Cluster) {
			t.Ledgers = append(t.Ledgers, l.Cluster)
			t.Note(l.Epoch, l.Term, l.Saved.Index)
		}
	}
	return t, err
}

// Note takes one more place that the cluster is known to have reached.
func (t *Traces) Note(epoch, term, index uint64) {
	t.HighestEpoch, t.Reached = max(t.HighestEpoch, epoch), model.Position{Index: max(t.Reached.Index, index), Term: max(t.Reached.Term, term)}
}

// FindEpoch decides which cluster and epoch the restore ends, and finds the end of that epoch's archive.
func (t *Traces) FindEpoch(ctx context.Context, cfg Bucket, from *Backup) error {
	switch manifest, err := checkpoint.Newest(ctx, cfg.Store, checkpoint.AnyEpoch); {
	case err != nil && !isGone(err):
		return fmt.Errorf("the newest checkpoint cannot be read: %w", err)
	case err == nil && cmp.Or(t.Cluster, manifest.Summary().GetRoster().GetCluster()) == manifest.Summary().GetRoster().GetCluster():
		t.Newest, t.Cluster = manifest.Summary(), manifest.Summary().GetRoster().GetCluster()
	}
	t.Epoch = max(t.Claim.Epoch, t.Newest.GetRoster().GetEpoch())
	if from != nil {
		members := from.State.View().Roster()
		for _, owner := range []string{t.Claim.ID, t.Head.Cluster} {
			if owner != "" && owner != members.Cluster {
				return fmt.Errorf("the state is of cluster %s, but the bucket belongs to cluster %s", members.Cluster, owner)
			}
		}
		if shown := cmp.Or(t.Claim.Epoch, max(t.Epoch, t.HighestEpoch)); shown != 0 && members.Epoch > shown {
			return fmt.Errorf("%w: it is of epoch %d, and the bucket has reached only epoch %d", ErrOtherHistory, members.Epoch, shown)
		}
		t.Cluster, t.Epoch = members.Cluster, max(t.Epoch, members.Epoch)
	}
	// With the claim lost, only its report shows an epoch that has no checkpoint yet. That restore may never have
	// finished, so one that gave something up counts only if a writer has run after it.
	for epoch := t.HighestEpoch; t.Claim.ID == "" && epoch > max(t.Epoch, 1); epoch-- {
		report, err := readReport(ctx, cfg.Store, epoch)
		if err != nil && !errors.Is(err, errReportDamaged) {
			return err
		}
		ran := slices.ContainsFunc(t.Witnesses, func(w discovery.Witness) bool { return w.Epoch == epoch })
		if report != nil && (ran || report.Newer == nil) {
			t.Epoch = epoch
		}
	}
	if t.Epoch = max(t.Epoch, 1); t.Cluster == "" {
		return ErrNoCheckpoint
	}
	return t.findEnd(ctx, cfg)
}

// findEnd finds that of the epoch's archive. A receipt follows its order's segment, so one from beyond the end shows that a
// segment is lost, unless this is a copy. They are listed first, since the archive may be growing.
func (t *Traces) findEnd(ctx context.Context, cfg Bucket) error {
	var receipted uint64
	err := listReceipts(ctx, cfg.Store, t.Cluster, func(_ string, index uint64) { receipted = max(receipted, index) })
	if err != nil {
		return err
	}
	chain := t.Chain(cfg, t.Epoch)
	t.End, err = chain.EndBeyond(ctx, t.witnessedSegment(cfg.Place))
	if err == nil && t.End.Number > 0 && t.End.Unread == nil && t.End.Last.Index < receipted && t.UsedPlace(cfg.Place) {
		t.End, err = chain.EndBeyond(ctx, t.End.Number+1)
	}
	return err
}

// UsedPlace reports whether a writer is known to have used this very bucket, at this endpoint.
func (t *Traces) UsedPlace(place bucket.Place) bool {
	return slices.ContainsFunc(t.Witnesses, func(witness discovery.Witness) bool { return witness.Bucket == place.String() })
}

// witnessedSegment returns the number of the newest segment that a writer has seen in this very place, or zero. A copy is
// expected to lack its last ones. Writers that restart write a lost end again, so only those of the last term count.
func (t *Traces) witnessedSegment(place bucket.Place) (number uint64) {
	for _, w := range t.Witnesses {
		if w.Epoch == t.Epoch && w.Bucket == place.String() && w.Term == t.Reached.Term {
			number = max(number, w.Segment)
		}
	}
	return number
}

// HasOnlySeed reports whether a restore has begun the epoch, and that has written no checkpoint yet.
func (t *Traces) HasOnlySeed() bool {
	return t.Epoch > 1 && t.Newest != nil && t.Newest.GetRoster().GetEpoch() < t.Epoch
}

// Chain returns the archive of one of the cluster's epochs.
func (t *Traces) Chain(cfg Bucket, epoch uint64) archive.Chain {
	return archive.Chain{Runtime: cfg.Runtime, Store: cfg.Store, Cluster: t.Cluster, Epoch: epoch}
}
