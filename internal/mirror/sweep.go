package mirror

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/inventory"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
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

// mostKept bounds the ranges of deletes that a report names as not erased.
const mostKept = 64

// swept is what a pass shows of the deletes of an epoch.
type swept struct {
	epoch uint64
	discovery.StandbySweep
	// settled counts those whose names the cluster has replaced in its records.
	settled int
}

// sweptAt returns what a pass by a state would show. Each delete is judged by itself, so one that a backup holds keeps no later one waiting.
func sweptAt(view *state.View) swept {
	index, kept := view.Position().Index, view.ErasuresWithObjects(mostKept)
	s := swept{epoch: view.Roster().Epoch, StandbySweep: discovery.StandbySweep{Erased: index, Swept: index, Kept: kept}}
	if len(kept) > 0 {
		s.Erased = kept[len(kept)-1][0] - 1
	}
	for erasure := range view.Jobs().Erased() {
		if erasure.Settled {
			s.settled++
		}
	}
	return s
}

func (m *mirror) keepSweeping(ctx context.Context) {
	var due, soonest time.Time
	var last *swept
	var versions versionWait
	for m.Runtime.Sleep(ctx, sweepPoll) == nil {
		m.awaitVersions(ctx, &versions)
		held, began := m.held.Load(), m.Runtime.Now()
		if held == nil || !held.own || held.view.Jobs().Sweep().Held || began.Before(soonest) {
			continue
		}
		view := held.view
		done := sweptAt(view)
		finishes := finishesErasure(view, last, done)
		if began.Before(due) && !finishes {
			if last.settled != done.settled && m.renewRecords(ctx, view) == nil {
				last = &swept{last.epoch, last.StandbySweep, done.settled}
			}
			continue
		}
		listed, left, err := m.sweep(ctx, view)
		now := m.Runtime.Now()
		soonest = now.Add(now.Sub(began))
		if err != nil {
			m.sweeping.warn(ctx, m.Logger, fmt.Sprint("cannot sweep the standby: ", err))
			soonest = soonest.Add(quietTime)
			continue
		}
		m.sweeping.warn(ctx, m.Logger, left.describe())
		if last = &done; !m.Standby.keepsVersions() {
			m.erased.Store(&done)
		} else if finishes {
			versions.add(done, m.Standby.Time())
		}
		due = now.Add(max(view.Settings().Horizon/2, time.Duration(listed)*sweepPace))
	}
}

// finishesErasure reports whether a pass would let a delete be called erased that the last one did not.
func finishesErasure(view *state.View, last *swept, next swept) bool {
	for erasure := range view.Jobs().Erased() {
		switch isKnown := last != nil && last.epoch == next.epoch; {
		case isKnown && erasure.Finished <= last.Erased:
			return false
		case next.HasErased(erasure.Finished) && (!isKnown || !last.HasErased(erasure.Finished)):
			return true
		}
	}
	return false
}

// describe returns "" if there are none.
func (g gaps) describe() string {
	switch {
	case len(g.lost) > 0:
		return fmt.Sprintf("neither bucket has the objects of %d of the live files, such as %s", len(g.lost), model.ObjectKey(g.lost[0].Key))
	case g.Count > 0:
		return g.String()
	}
	return ""
}

// sweep deletes what no state from this one on needs, and copies again what the standby has lost. It counts the objects that it has listed.
func (m *mirror) sweep(ctx context.Context, view *state.View) (listed uint64, left gaps, _ error) {
	if err := m.checkStillHeld(ctx, view); err != nil {
		return 0, left, err
	}
	if err := m.renewRecords(ctx, view); err != nil {
		return 0, left, err
	}
	held, err := m.listHeldByAge(ctx, view)
	if err != nil {
		return 0, left, fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	wanted, clock := concat(m.objectsIn(view), slices.Values(held)), jobs.Clock(view.Clock())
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
	listing, err := inventory.List(ctx, m.Standby, concat(carriedKeys(wanted), dead), view.Catalog().Len()+len(held)+deadCount, func(o bucket.Object) error {
		if key := strings.TrimPrefix(o.Key, bucket.CarriedPrefix); !view.Jobs().Barred(key, clock) || view.Jobs().HeldByAge(key, clock) {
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
		return 0, left, err
	}
	left, err = m.refill(ctx, view, lackingIn(listing, wanted))
	latest := m.seen.Load()
	left.lost = slices.DeleteFunc(left.lost, func(d debt) bool { return !isLive(latest, d.File) })
	return listing.Objects, left, err
}

// renewRecords copies the receipts of orders and the reports of restores that differ, since an erasure has the cluster rewrite them.
func (m *mirror) renewRecords(ctx context.Context, view *state.View) error {
	stored := map[string]string{}
	for o, err := range bucket.Objects(ctx, m.Standby, layout.OrderPrefix(view.Roster().Cluster)) {
		if err != nil {
			return err
		}
		stored[o.Key] = o.ETag
	}
	records, err := m.listRecords(ctx, view, stored)
	if err != nil {
		return fmt.Errorf("read %v: %w", m.Primary.Place, err)
	}
	_, err = m.refill(ctx, view, slices.Values(records))
	return err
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
