package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// This file is what a promotion needs of a restore.

// Promotion is a standby whose chain has been fenced.
type Promotion struct {
	// State is that at End, which the stopper follows. The restore takes it over.
	State *state.State
	End   archive.Cursor
	// Lossless is set if the cluster's own archive has been fenced, and the state has all of it.
	Lossless bool
	// MovedFrom is the location of the cluster's bucket. It is empty for a copy, beside which the cluster goes on.
	MovedFrom string
}

// PlanPromotion works out the restore of a standby. That needs no watch, since nothing is confirmed there. The objects are the
// caller's to check.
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
	r.Copy, r.Promoted, r.MovedFrom = true, true, promotion.MovedFrom
	r.Archived, r.Lossless, r.EveryPoint = promotion.Lossless, promotion.Lossless, promotion.Lossless
	r.EveryCommit = promotion.Lossless && last.MoveAnnounced()
	if err := r.chooseLevel(false); err != nil {
		return nil, err
	}
	if err := r.settleStandbys(nil); err != nil {
		return nil, err
	}
	if err := r.carryOver(ctx, nil); err != nil {
		return nil, err
	}
	return r, nil
}

// CheckNoStandby refuses a bucket that its cluster may count on as a standby. A restore would leave that cluster running beside it.
func CheckNoStandby(ctx context.Context, store bucket.Store) error {
	claim, _ := discovery.ReadClaim(ctx, store) // The restore itself says what is wrong with a claim that cannot be read.
	if claim.Standby.Name == "" {
		return nil
	}
	return fmt.Errorf("the bucket is the standby %s of %s: use `keelson promote`, or for a drill copy it with `keelson mirror --once`", claim.Standby.Name, claim.Standby.Primary)
}

// StandbyError refuses a restore to a state that has no place for the cluster's standby.
type StandbyError struct {
	Name  string
	Level level.Level
}

func (e *StandbyError) Error() string {
	return fmt.Sprintf("a state of level %d cannot list the standby %s, so its mirror would end, and no delete would reach it", e.Level, e.Name)
}

// settleStandbys decides which standbys the new epoch lists, and names each that it does not.
//
// It keeps every erasure waiting for the buckets that hold the cluster's rows. But a copy is a second cluster, and the standbys
// stay the first's. A promoted standby is none any more.
func (r *Restore) settleStandbys(removed []string) error {
	listed := r.past.latest.Jobs().Standbys()
	for _, name := range removed {
		if !slices.ContainsFunc(listed, func(s *logpb.Standby) bool { return s.Name == name }) {
			return fmt.Errorf("the cluster has no standby named %.80q", name)
		}
	}
	found := r.watcher.traces
	// A bucket with no witness may as well be the original that has lost them. If it is not, no mirror follows it.
	isSecond := r.Copy && r.MovedFrom == "" && (found.Claim.IsStandby() || len(found.Witnesses) > 0)
	for _, standby := range listed {
		switch {
		case found.Claim.IsStandby() && standby.Location == r.cfg.Watch.Place.Location.String():
		case isSecond:
			r.AddCaveat("The standby %s, at %s, stays the original's. The cluster on this copy does not list it.", standby.Name, standby.Location)
		case slices.Contains(removed, standby.Name):
			r.AddCaveat("The standby %s is removed. Its objects stay in %s, and are yours to erase.", standby.Name, standby.Location)
		case r.Level < level.Seven:
			return &StandbyError{standby.Name, r.Level}
		default:
			r.standbys = append(r.standbys, standby)
			if r.Level < r.EndedLevel {
				r.AddCaveat("The standby %s holds a state of level %d, on which the mirror of an earlier program sticks. Keep its mirror on this program, or empty it first.", standby.Name, r.EndedLevel)
			}
		}
	}
	return nil
}

// claimedLevel keeps a build that knows nothing of carried originals away from a bucket that may have some.
func (r *Restore) claimedLevel(ctx context.Context) (level.Level, error) {
	if r.Level >= level.Seven {
		return r.Level, nil
	}
	for _, err := range bucket.Objects(ctx, r.cfg.Store, bucket.CarriedPrefix) {
		return level.Seven, err
	}
	return r.Level, nil
}

// nameHeldOriginals leaves a list of the adopted files that the first state lacks, and that a backup of the ended history may need.
func (r *Restore) nameHeldOriginals(ctx context.Context, first *state.View) error {
	latest, clock := r.past.latest, jobs.Clock(first.Clock())
	if r.Lossless || !first.Jobs().HoldsByAge(clock) {
		return nil
	}
	var files []model.File
	for file := range latest.Catalog().Outside(garbage.Folder(r.Cluster), 0) {
		if model.IsAlias(file.Key) && !isLive(first, file) {
			files = append(files, file)
		}
	}
	for held := range latest.Jobs().Held(jobs.Clock(latest.Clock())) {
		if model.IsAlias(held.Key) {
			files = append(files, model.File{Key: held.Key, Bytes: held.Burial.GetBytes()})
		}
	}
	if len(files) == 0 {
		return nil
	}
	return r.cfg.bucket().WriteHeldOriginals(ctx, r.Start.Epoch, files)
}
