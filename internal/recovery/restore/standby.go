package restore

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// This file is what a promotion needs of a restore.

// Promotion is a standby whose chain has been fenced.
type Promotion struct {
	// State is that at End, which the stopper follows. The restore takes it over.
	State *state.State
	End   archive.Cursor
	// Lossless is set if the cluster's own archive has been fenced, and the state has all of it.
	Lossless bool
}

// PlanPromotion works out the restore of a standby. That needs no watch, since nothing is confirmed there. Nor does it need a
// listing, since a mirror writes a segment only after its objects.
func PlanPromotion(ctx context.Context, cfg Config, promotion Promotion) (*Restore, error) {
	found, err := past.ReadTraces(ctx, cfg.bucket())
	if err != nil {
		return nil, err
	}
	if !found.Claim.Standby.Promoting {
		return nil, errOtherRestore
	}
	found.Epoch, found.End = found.Claim.Epoch, archive.End{Cursor: promotion.End, Next: promotion.End, Fenced: true}
	found.Note(found.Claim.Standby.Reserved, 0, 0)
	last := promotion.State.View()
	r := newRestore(cfg, &watcher{Config: cfg, traces: found, roll: newRoll(roster.Roster{}, nil)})
	r.source, r.past = promotion.State, aftermath{source: last, latest: last}
	r.Source, r.Ended, r.EndedLevel, r.Files = past.PointOf(last), past.PointOf(last), last.Level(), last.Catalog().Len()
	r.Copy, r.Promoted = true, true
	r.Archived, r.Lossless, r.EveryPoint = promotion.Lossless, promotion.Lossless, promotion.Lossless
	if err := r.chooseLevel(false); err != nil {
		return nil, err
	}
	if err := r.readEarlierRestores(ctx); err != nil {
		return nil, err
	}
	if err := r.settleRevived(ctx); err != nil {
		return nil, err
	}
	r.findDoubts(ctx)
	r.planStart()
	return r, nil
}

// CheckNoStandby refuses a bucket that its cluster counts on as a standby. A restore would leave that cluster running beside it.
func CheckNoStandby(ctx context.Context, store bucket.Store) error {
	claim, _ := discovery.ReadClaim(ctx, store) // The restore itself says what is wrong with a claim that cannot be read.
	if claim.Standby.Name == "" {
		return nil
	}
	return fmt.Errorf("the bucket is the standby %s of %s: use `keelson promote`, or for a drill copy it with `keelson mirror --once`", claim.Standby.Name, claim.Standby.Primary)
}

// inheritStandbys keeps every erasure waiting for the buckets that hold the cluster's rows. A promoted standby is none any more.
func (r *Restore) inheritStandbys() {
	if r.Level < level.Seven { // No older state has a place for them.
		return
	}
	var promoted string
	if r.watcher.traces.Claim.IsStandby() {
		promoted = r.cfg.Watch.Place.Location.String()
	}
	r.source.InheritStandbys(r.past.latest, promoted)
}
