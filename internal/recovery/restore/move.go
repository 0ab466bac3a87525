package restore

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// forgetOldBucket is for a source that has lived in another bucket. What it has learned of that one says nothing of this one.
func (r *Restore) forgetOldBucket(ctx context.Context) error {
	move := r.lastMove()
	if move == nil {
		return nil
	}
	r.source.ForgetPasses()
	if r.Level >= level.Eight {
		r.source.NoteMove(move)
		return nil
	}
	if !r.past.source.Jobs().MayKnowOriginals() {
		return nil
	}
	r.source.RememberKept()
	if !r.knowsEveryHeldFile() {
		return nil
	}
	var carried []string
	for object, err := range bucket.Objects(ctx, r.cfg.Store, bucket.CarriedPrefix) {
		if err != nil {
			return fmt.Errorf("list the carried originals: %w", err)
		}
		carried = append(carried, object.Key)
	}
	r.source.BuryCarried(carried)
	return nil
}

// knowsEveryHeldFile is false if a backup may be of a later state or of another history, whose files the source cannot name.
func (r *Restore) knowsEveryHeldFile() bool {
	latest := r.past.latest
	for hold := range latest.Jobs().Holds(jobs.Clock(latest.Clock())) {
		if hold.Lost {
			return false
		}
	}
	return r.Source.Index == r.Ended.Index
}

// lastMove returns the one by which the cluster came into this bucket, or nil if that was before the source.
func (r *Restore) lastMove() *logpb.Move {
	for _, report := range append([]*past.Report{&r.Report}, r.past.reports...) {
		if !report.Copy {
			continue
		}
		move := &logpb.Move{Index: report.Start.Index, At: report.Start.Time.UnixNano()}
		if report.Promoted || report == &r.Report && r.watcher.traces.Claim.IsStandby() {
			move.MirroredUntil = move.At
		}
		return move
	}
	return nil
}
