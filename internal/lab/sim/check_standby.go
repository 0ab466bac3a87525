package sim

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// catchUpWithin leaves room for a checkpoint, by which a mirror learns that it must leap.
	catchUpWithin = time.Minute
	promoteWithin = 15 * time.Second
	eraseWithin   = 5 * time.Minute
	// rehearsedShare of the segments get a whole promotion. So does every other write that could harm the standby.
	rehearsedShare = 0.05
)

// checkStandbyWrite sees each write that the standby takes. Whenever it has held a state, it must give one that is no older.
func (r *region) checkStandbyWrite(write bucket.Request) {
	claim, _ := discovery.ReadClaim(context.Background(), r.store)
	number, isSegment := layout.SegmentNumber(claim.ID, claim.Epoch, write.Key)
	switch {
	case !claim.IsStandby():
	case isSegment:
		r.checkMirrored(claim.Cluster, number)
	case write.Op != bucket.Create && r.shown > 0:
		r.rehearsePromotion()
	}
}

// checkMirrored demands the objects of the state at which a segment ends.
func (r *region) checkMirrored(cluster discovery.Cluster, number uint64) {
	chain := archive.Chain{Runtime: machine.System(), Store: r.store, Cluster: cluster.ID, Epoch: cluster.Epoch}
	segment := must(chain.Read(context.Background(), number))
	last := segment.Cursor.Last
	if segment.Stopper || last.Index < r.shown { // A paused mirror has written to a freed key.
		return
	}
	r.shown = last.Index
	if segment.Resume != nil && number > 1 {
		r.Reached["a standby resumes from a checkpoint"]++
	}
	if r.history.has(last) {
		r.checkObjects(r.store, r.history.entries[last.Index-1].view)
	}
	if segment.Resume != nil || r.chance(rehearsedShare) {
		r.rehearsePromotion()
	}
}

// checkObjects demands that a bucket has the object of every live file, with the bytes that the cluster has or had.
func (r *region) checkObjects(store *bucket.Memory, view *state.View) {
	for file := range view.Catalog().AddedAfter(0) {
		copied, _, err := store.Get(context.Background(), file.Key)
		original, _, gone := r.Cluster.store.Get(context.Background(), file.Key)
		if err != nil || uint64(len(copied)) != file.Bytes || gone == nil && len(original) > 0 && !bytes.Equal(copied, original) {
			r.violate(Standby, "the standby has index %d, and not the object %s: %v", view.Position().Index, file.Key, err)
		}
	}
}

// rehearsePromotion promotes a copy of the standby as it is at this instant, with the old bucket lost. It takes no simulated time.
func (r *region) rehearsePromotion() {
	store := r.store.Clone()
	outcome, err := r.promoteAlone(store)
	if err != nil {
		r.violate(Standby, "a promotion of the standby, which had index %d, fails: %v", r.shown, err)
		return
	}
	r.Reached["a promotion is rehearsed"]++
	r.checkFirstState(&outcome.Report, store)
}

func (r *region) promoteAlone(standby *bucket.Memory) (mirror.Outcome, error) {
	return promote(mirror.Config{
		Runtime: machine.System(), Logger: slog.New(slog.DiscardHandler),
		Primary: mirror.Side{Store: bucket.NewMemory(r.trueTime), Place: primaryPlace}, Standby: mirror.Side{Store: standby, Place: standbyPlace},
	}, true)
}

// checkFirstState demands that a promoted cluster begins with the files that the old one had at some index, and can read them.
func (r *region) checkFirstState(report *past.Report, store *bucket.Memory) {
	first, source := seedOf(report, store), model.Position{Index: report.Source.Index, Term: report.Source.Term}
	r.checkObjects(store, first)
	switch {
	case source.Index < r.shown:
		r.violate(Standby, "a promotion ends at %d, and the standby has had index %d", source.Index, r.shown)
	case len(first.Jobs().Standbys()) > 0:
		r.violate(Standby, "a promoted cluster is its own standby")
	case r.ofRestoredEpoch(source): // The history has only the first.
		r.Reached["a standby follows a restore"]++
	case !r.history.has(source):
		r.violate(Standby, "a promotion ends at %v, which was never saved", source)
	default:
		for _, table := range allTables {
			truth := r.history.entries[source.Index-1].view
			got, _ := readRows(context.Background(), store, filesOf(first, table))
			want, _ := readRows(context.Background(), store, filesOf(truth, table))
			if !slices.Equal(keysOf(first, table), keysOf(truth, table)) || !slices.Equal(got, want) {
				r.violate(Standby, "after a promotion at %d, %s has the files %v, and had %v", source.Index, table, keysOf(first, table), keysOf(truth, table))
			}
		}
	}
}

// checkPrimaryWrite sees each write from the second region that the cluster's bucket takes.
func (r *region) checkPrimaryWrite(write bucket.Request) {
	switch {
	case write.Key == layout.StandbyKey(standbyName):
		r.checkReport()
	case write.Key == layout.MoveKey:
		r.note("promoter", "a move is announced")
	case write.Key == layout.SuccessorKey:
		r.note("mirror", "the old cluster is told of the promotion")
		r.unchecked = true
	case strings.HasPrefix(write.Key, layout.LogPrefix), write.Op == bucket.Delete:
		r.note("promoter", "the old archive is fenced")
		r.unchecked = true
	default:
		r.violate(Standby, "%s was written from the second region", write.Key)
	}
}

func (r *region) report() discovery.StandbyReport {
	report, _, _ := discovery.ReadStandbyReport(context.Background(), r.Cluster.store, standbyName)
	return report
}

// checkReport demands that a mirror claims no more than the standby has, and no erasure whose objects are still there.
func (r *region) checkReport() {
	report := r.report()
	if report.Index > r.shown && report.Epoch == r.View().Roster().Epoch {
		r.violate(Standby, "a mirror reports index %d, and the standby has %d", report.Index, r.shown)
	}
	if r.ofRestoredEpoch(model.Position{Index: report.Erased}) {
		return
	}
	var finished uint64
	for erasure := range r.View().Jobs().Erased() {
		if erasure.Finished <= report.Erased {
			finished = max(finished, erasure.Finished)
		}
	}
	for o, err := range bucket.Objects(context.Background(), r.store, r.folder()) {
		must(0, err)
		// A mirror that was held up may store an object after the cluster has deleted it. The next pass takes that.
		late := o.Modified.After(beginning.Add(time.Duration(r.data.buried[o.Key]) + r.Settings.Grace))
		if at := r.data.buriedAt[o.Key]; at != 0 && at <= finished && !late {
			r.violate(Standby, "a mirror reports the delete that finished at %d as erased, and the standby has %s, which left at %d", finished, o.Key, at)
		}
	}
}

// demandCatchingUp waits until the cluster is told that the standby has all that is archived now.
func (r *region) demandCatchingUp() {
	cfg := past.Bucket{Runtime: machine.System(), Store: r.Cluster.store}
	extent, err := past.FindExtent(context.Background(), cfg)
	if err == nil && !r.Until(catchUpWithin, clientPause, func() bool { return r.report().Index >= max(extent.End.Last.Index, 1) }) {
		err = errors.New(r.report().Note)
	}
	if err != nil {
		r.violate(Standby, "the standby has index %d, and the archive had %d a minute ago: %v", r.shown, extent.End.Last.Index, err)
	}
}

// demandErasure waits until a delete has reached the standby.
func (r *region) demandErasure() {
	var finished uint64
	for erasure := range r.View().Jobs().Erased() {
		finished = max(finished, erasure.Finished)
	}
	if finished == 0 || r.Settings.Horizon > 10*time.Second {
		return
	}
	r.send(r.confirmClock(), maxAttempts)
	if !r.Until(eraseWithin, clientPause, func() bool { return r.report().Erased >= finished }) {
		r.violate(Standby, "the delete that finished at %d has not been erased in the standby, which is at %d", finished, r.report().Erased)
	}
	r.Reached["an erasure reaches the standby"]++
}

func (r *region) isPromoted() bool {
	claim, err := discovery.ReadClaim(context.Background(), r.store)
	return err == nil && !claim.IsStandby()
}

// checkPromoted demands that a promotion which could reach the old bucket has every write that was ever confirmed.
func (r *region) checkPromoted(outcome mirror.Outcome, wasCutOff bool) {
	r.checkFirstState(&outcome.Report, r.store)
	switch {
	case outcome.Lossless == wasCutOff:
		r.violate(Standby, "a promotion is lossless: %v, and was cut off: %v (%v)", outcome.Lossless, wasCutOff, outcome.Shortfall)
	case wasCutOff:
		r.Reached["a promotion gives up the rest"]++
	case outcome.Source.Index < r.history.waited:
		r.violate(Standby, "a lossless promotion ends at %d, and entry %d was confirmed as archived", outcome.Source.Index, r.history.waited)
	case outcome.EveryCommit && outcome.Source.Index < r.history.confirmed:
		r.violate(Standby, "a promotion claims every commit up to %d, and entry %d was confirmed", outcome.Source.Index, r.history.confirmed)
	case !outcome.EveryCommit && r.loaded:
		r.violate(Standby, "a promotion beside writers that run does not claim every commit")
	default:
		r.Reached["a promotion loses nothing"]++
	}
}
