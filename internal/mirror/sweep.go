package mirror

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/model"
)

// A mirror repeats no DELETE of the cluster's. It runs the rule of the cluster's own sweep against a state that the standby
// holds: an object goes if that state lists it neither as live, nor in its grace, nor as held, and bars its id. No later state
// can need such an object, so a late DELETE is harmless.

const (
	// sweepPoll is how often the mirror asks itself whether a pass is due.
	sweepPoll = time.Second
	// sweepPace is the rest after a pass for each object that it listed, unless an erasure waits.
	sweepPace = time.Millisecond
)

// swept says that the standby holds no rows of the deletes of an epoch that had finished by an index.
type swept struct{ epoch, through uint64 }

func (m *mirror) keepSweeping(ctx context.Context) {
	var due, soonest time.Time
	for m.Runtime.Sleep(ctx, sweepPoll) == nil {
		held, began := m.held.Load(), m.Runtime.Now()
		if held == nil || !held.own || held.view.Jobs().Sweep().Held || began.Before(soonest) {
			continue
		}
		view := held.view
		done := swept{view.Roster().Epoch, view.ObjectsGoneThrough()}
		if began.Before(due) && !finishesErasure(view, m.erased.Load(), done) {
			continue
		}
		listed, err := m.sweep(ctx, view)
		now := m.Runtime.Now()
		soonest = now.Add(now.Sub(began))
		if err != nil {
			if ctx.Err() == nil {
				m.Logger.Warn("cannot sweep the standby", "error", err)
			}
			soonest = soonest.Add(quietTime)
			continue
		}
		m.erased.Store(&done)
		due = now.Add(max(view.Settings().Horizon/2, time.Duration(listed)*sweepPace))
	}
}

// finishesErasure reports whether a pass would let a delete be called erased that the last one did not.
func finishesErasure(view *state.View, last *swept, next swept) bool {
	for erasure := range view.Jobs().Erased() {
		if erasure.Finished <= next.through {
			return last == nil || last.epoch != next.epoch || erasure.Finished > last.through
		}
	}
	return false
}

// sweep deletes what no state from this one on needs, and copies again what the standby has lost. It counts the objects that it has listed.
func (m *mirror) sweep(ctx context.Context, view *state.View) (listed uint64, _ error) {
	if err := m.checkStillHeld(ctx, view); err != nil {
		return 0, err
	}
	var spent []string
	flush := func() error {
		err := m.checkStillHeld(ctx, view)
		if err == nil && len(spent) > 0 {
			err = m.Standby.Delete(ctx, spent)
		}
		spent = nil
		return err
	}
	claims := maintenance.ClaimsToAll(view, m.Standby)
	dead, deadCount := deadKeysIn(view)
	known := concat(carriedKeys(m.objectsIn(view)), dead)
	listing, err := inventory.List(ctx, m.Standby, known, view.Catalog().Len()+deadCount, func(o bucket.Object) error {
		if !view.Jobs().Barred(strings.TrimPrefix(o.Key, bucket.CarriedPrefix), jobs.Clock(view.Clock())) {
			return nil
		}
		own, err := claims.Owns(ctx, o.Key)
		if own {
			spent = append(spent, o.Key)
		}
		if err != nil || len(spent) < bucket.MaxBatch {
			return err
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	if err != nil {
		return 0, err
	}
	return listing.Objects, m.copier.copyAll(ctx, lackingIn(listing, m.objectsIn(view)), func(model.File, error) {})
}

// deadKeysIn yields the keys in the standby of the objects that are in their grace or held, and counts them.
func deadKeysIn(view *state.View) (iter.Seq[string], int) {
	dead, count := view.Jobs().DeadKeys()
	return func(yield func(string) bool) {
		for key := range dead {
			if !yield(bucket.CarriedKey(key)) {
				return
			}
		}
	}, int(count)
}
