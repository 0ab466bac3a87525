package recovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// This file is what a mirror and a promotion need of a restore.

// ErrNoCluster says that a bucket shows no trace of a cluster.
var ErrNoCluster = errors.New("the bucket holds no cluster; check the bucket and its prefix")

// Extent says how far a cluster's bucket goes.
type Extent struct {
	discovery.Cluster
	// End is that of the epoch's archive.
	End archive.End
}

// FindExtent only reads, and the cluster may be running.
func FindExtent(ctx context.Context, cfg Config) (Extent, error) {
	found, err := findTraces(ctx, cfg)
	return found.extent(), err
}

// Latest returns the last state that the bucket can give, which may be beyond the end of the archive. It only reads, and the
// cluster may be running.
func Latest(ctx context.Context, cfg Config) (*state.State, Extent, error) {
	found, err := findTraces(ctx, cfg)
	if err != nil {
		return nil, Extent{}, err
	}
	if found.end.Number == 0 {
		return nil, Extent{}, fmt.Errorf("the archive of epoch %d has not begun, which takes a running cluster", found.epoch)
	}
	history := newHistory(cfg, found)
	latest, err := history.load(ctx, found.epoch, endOfLog, nil)
	if err == nil {
		err = history.replay(ctx, latest, endOfLog)
	}
	return latest, found.extent(), err
}

func findTraces(ctx context.Context, cfg Config) (traces, error) {
	found, err := readRecords(ctx, cfg)
	if err == nil {
		err = found.findEpoch(ctx, cfg, nil)
	}
	if errors.Is(err, errNoCheckpoint) {
		err = ErrNoCluster
	}
	return found, err
}

func (t *traces) extent() Extent {
	return Extent{discovery.Cluster{ID: t.cluster, Epoch: t.epoch}, t.end}
}

// Promotion is a standby whose chain has been fenced.
type Promotion struct {
	// State is that at End, which the fence follows. The restore takes it over.
	State *state.State
	End   archive.Cursor
	// Lossless is set if the cluster's own archive has been fenced, and the state has all of it.
	Lossless bool
}

// PlanPromotion works out the restore of a standby. That needs no watch, since nothing is confirmed there. Nor does it need a
// listing, since a mirror writes a segment only after its objects.
func PlanPromotion(ctx context.Context, cfg Config, promotion Promotion) (*Restore, error) {
	found, err := readRecords(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if !found.claim.Standby.Promoting {
		return nil, errOtherRestore
	}
	found.epoch, found.end = found.claim.Epoch, archive.End{Cursor: promotion.End, Next: promotion.End, Fenced: true}
	found.note(found.claim.Standby.Reserved, 0, 0)
	last := promotion.State.View()
	r := newRestore(cfg, &watcher{Config: cfg, traces: found, roll: newRoll(roster.Roster{}, nil)})
	r.source, r.past = promotion.State, past{source: last, latest: last}
	r.Source, r.Ended, r.EndedLevel, r.Files = pointOf(last), pointOf(last), last.Level(), last.Catalog().Len()
	r.Copy, r.Promoted = true, true
	r.Archived, r.Lossless, r.EveryPoint = promotion.Lossless, promotion.Lossless, promotion.Lossless
	if err := r.chooseLevel(false); err != nil {
		return nil, err
	}
	if err := r.readEarlierRestores(ctx); err != nil {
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
	if r.watcher.traces.claim.IsStandby() {
		promoted = r.cfg.Watch.Place.Location.String()
	}
	r.source.InheritStandbys(r.past.latest, promoted)
}
