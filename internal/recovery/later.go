package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// past is what the bucket shows of the history that a restore ends.
type past struct {
	// source is the state that is restored, before it is changed. latest is the newest that is known: a
	// checkpoint, or else the source.
	source, latest *state.View
	// whole is a point up to which latest lacks nothing. That is its own, unless it is a fork's.
	whole Point
	// horizon is that of the state at whole, or zero if that is unknown.
	horizon int64
	// fork is a backup of rolled-back disks, or nil. Its index and its time went on rising after it had left
	// the true history, so neither says what it has seen.
	fork *state.View
	// forkWhole is an index up to which the fork is of the true history.
	forkWhole uint64
	// ended is the last time at which a leader may have deleted objects.
	ended time.Time
	// receipts are those of the orders that matter and that latest does not remember, oldest first.
	receipts []*logpb.Order
	// noted are the holds that were waiting in notes, newest first. They have kept nothing so far.
	noted []*logpb.Hold
	// reports are those of the restores that led to latest, newest first, as far as they still matter.
	reports []*Report
	// released is set if the operator has let go of the objects that the last of those restores left.
	released bool
	// spared are those of them that were not taken back, and that the sweep was held again in time for.
	spared []Object
}

// learnPast chooses the source, and finds what the bucket knows beyond it. Only a checkpoint that is
// absent or damaged is done without: going on after any other error would bring erased rows back.
func (r *Restore) learnPast(ctx context.Context) error {
	newest, err := checkpoint.Load(ctx, machine.System(), r.store, checkpoint.AnyEpoch)
	switch {
	case r.source == nil && errors.Is(err, snapshot.ErrNone):
		return errors.New("the bucket holds no checkpoint; check the bucket and its prefix, or restore from a backup file")
	case err != nil && (r.source == nil || !isGone(err)):
		return fmt.Errorf("the newest checkpoint cannot be read: %w", err)
	case err != nil:
		r.addCaveat("No checkpoint can be loaded, so the deletes and the backups that came after this one are unknown: %v", err)
	case r.source == nil:
		r.source = newest
	case newest.View().Roster().Cluster != r.source.View().Roster().Cluster:
		newest = nil
	}
	r.past.source = r.source.View()
	r.past.latest = r.past.source
	r.past.trust(r.past.source)
	head, err := r.lastHead(ctx, r.past.source.Roster().Epoch)
	if err != nil {
		return err
	}
	if isFork(r.past.source, head) {
		if err := r.leaveFork(ctx, newest); err != nil {
			return err
		}
	}
	if newest != nil && newest.Position().Index > r.source.Position().Index {
		r.past.latest = newest.View()
		r.past.trust(newest.View())
		r.Newer = new(r.past.whole)
	}
	if err := r.readReports(ctx); err != nil {
		return err
	}
	after := r.past.sourceWhole()
	if len(r.past.reports) > 0 { // The objects that the last restore left must heed every delete since.
		after = min(after, r.past.reports[0].Start.Index)
	}
	if r.past.receipts, err = readReceipts(ctx, r.store, r.past.latest, after); err != nil {
		return err
	}
	slices.SortFunc(r.past.receipts, func(a, b *logpb.Order) int { return cmp.Compare(a.Index, b.Index) })
	if r.past.noted, err = r.past.readNotes(ctx, r.store, max(r.found.claim.Epoch, r.past.latest.Roster().Epoch)); err != nil {
		return err
	}
	return r.learnEnd(ctx)
}

// trust takes a state for the last that is known to be of the true history.
func (p *past) trust(view *state.View) {
	p.whole, p.horizon = pointOf(view.Summary()), view.Clock().Horizon
}

// sourceWhole returns an index up to which the source lacks nothing.
func (p *past) sourceWhole() uint64 {
	if p.fork == p.source {
		return p.forkWhole
	}
	return p.source.Position().Index
}

// forgottenExpiries returns the raw rows that may have expired since the source, where the latest state has lost its record of that.
func (p *past) forgottenExpiries() (ranges []Range) {
	for table, span := range p.latest.Jobs().ForgottenExpiries(p.source.Position().Index, p.latest) {
		if p.source.Jobs().Table(table).Rollup == nil {
			ranges = append(ranges, rangeOf(table, span))
		}
	}
	return joined(ranges)
}

// laterOrders returns, by table and oldest first, the orders that the source lacks.
func (p *past) laterOrders() map[string][]*logpb.Order {
	orders := slices.Concat(ordersAfter(p.latest, p.sourceWhole()), p.receipts)
	slices.SortStableFunc(orders, func(a, b *logpb.Order) int { return cmp.Compare(a.Index, b.Index) })
	later := map[string][]*logpb.Order{}
	for _, order := range orders {
		if order.Index > p.sourceWhole() {
			later[order.Table] = append(later[order.Table], order)
		}
	}
	return later
}

// left returns, in the order of their ids, the objects of the last restore that may yet be taken back.
func (p *past) left() []Object {
	if len(p.reports) == 0 || p.released {
		return nil
	}
	return p.reports[0].unlistedBut(Object.isVoid)
}

// newerHolds returns the holds that were placed after the latest state.
func (p *past) newerHolds() (holds []*logpb.Hold) {
	for _, order := range p.receipts {
		if hold := order.GetHold(); hold != nil && order.Index > p.whole.Index {
			holds = append(holds, hold)
		}
	}
	return holds
}

// dropsLater reports whether a table was dropped after the latest state.
func (p *past) dropsLater(table string) bool {
	return slices.ContainsFunc(p.receipts, func(order *logpb.Order) bool {
		return order.GetDrop() != nil && order.Table == table && order.Index > p.whole.Index
	})
}

// endsRollup reports whether the lost history has stopped making the rollup that fills a table, since the source.
func (p *past) endsRollup(table string) bool {
	rollup, restored := p.latest.Jobs().Table(table).Rollup, p.source.Jobs().Table(table).Rollup
	cleared := rollup.Cleared && (restored == nil || !restored.Cleared || restored.Index != rollup.Index)
	return cleared || p.dropsLater(p.latest.Jobs().Root(table)) || slices.ContainsFunc(p.receipts, func(order *logpb.Order) bool {
		return order.GetClear() == jobs.Rollup && order.Table == rollup.Source && cmp.Or(order.Into, table) == table && order.Index > p.whole.Index
	})
}

// standingHolds returns those that had not ended by the latest state.
func (p *past) standingHolds() []*logpb.Hold {
	holds, clock := p.newerHolds(), jobs.Clock(p.latest.Clock())
	for hold := range p.latest.Jobs().Holds(clock) {
		if garbage.Stands(hold, clock.Now+1) {
			holds = append(holds, hold)
		}
	}
	return slices.DeleteFunc(holds, func(hold *logpb.Hold) bool {
		return slices.ContainsFunc(p.receipts, func(order *logpb.Order) bool { return bytes.Equal(order.GetReleaseHold(), hold.Id) })
	})
}

// learnEnd goes by the head, which a leader swaps before it deletes.
func (r *Restore) learnEnd(ctx context.Context) error {
	r.past.ended = time.Now()
	for o, err := range bucket.Objects(ctx, r.store, layout.HeadKey) {
		if err != nil {
			return err
		}
		if o.Key == layout.HeadKey {
			r.past.ended = o.Modified.Add(time.Second) // The bucket counts whole seconds.
		}
	}
	return nil
}

func isGone(err error) bool {
	return errors.Is(err, snapshot.ErrNone) || errors.Is(err, snapshot.ErrDamaged) || errors.Is(err, bucket.ErrNotFound)
}

// isFork reports whether a state has halted, or would at a gate with some head.
func isFork(view *state.View, head layout.Head) bool {
	return view.Jobs().Halt() != "" ||
		head.Epoch == view.Roster().Epoch && head.Index <= view.Position().Index && !view.Jobs().HasIntent(head.Term, head.Nonce, head.Index)
}

// leaveFork restores the newest checkpoint in place of a fork that lacks some of it.
func (r *Restore) leaveFork(ctx context.Context, newest *state.State) error {
	fork := r.past.source
	last := fork.Jobs().Checkpoint()
	r.past.fork, r.past.horizon = fork, 0
	r.past.whole = Point{Epoch: fork.Roster().Epoch, Index: last.GetIndex(), Time: instant(last.GetWall())}
	// Its last checkpoint may be of an earlier epoch, but no disk is older than the restore that began its own.
	switch report, err := readReport(ctx, r.store, fork.Roster().Epoch); {
	case err == nil && !report.Start.Time.IsZero():
		if r.past.horizon = report.Start.Time.UnixNano(); report.Start.Index > r.past.whole.Index {
			r.past.whole = report.Start
		}
	case err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, errNoReport):
		return err
	}
	r.past.forkWhole = r.past.whole.Index
	if newest == nil || newest.View().Roster().Epoch != fork.Roster().Epoch {
		return nil
	}
	if r.past.trust(newest.View()); !descends(fork, newest.View()) {
		r.addCaveat("The backup is of disks that were rolled back to before the newest checkpoint, so that is restored in its place.")
		r.source, r.past.source = newest, newest.View()
		r.past.latest = r.past.source
	}
	return nil
}

// descends reports whether a state is writing a checkpoint, or has landed that or a later one. One that a fork has
// never heard of is of a lost stretch, since a fork does no maintenance.
func descends(view, checkpointed *state.View) bool {
	folder := path.Dir(checkpoint.ManifestKey(checkpointed, model.ID{}))
	return view.Jobs().Checkpoint().GetIndex() >= checkpointed.Position().Index || slices.ContainsFunc(view.Jobs().Open(), func(job *logpb.Job) bool {
		return slices.ContainsFunc(job.Outputs, func(key string) bool { return path.Dir(key) == folder })
	})
}

// readReports follows the restores back from the latest state, to the one that began the source's epoch. That one
// matters only while the objects that it left may yet be taken back.
func (r *Restore) readReports(ctx context.Context) error {
	p := &r.past
	p.released = !p.latest.Jobs().Sweep().Held
	for epoch := p.latest.Roster().Epoch; epoch > 1; {
		if epoch <= p.source.Roster().Epoch && (p.released || len(p.reports) > 0) {
			return nil
		}
		report, err := readReport(ctx, r.store, epoch)
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, errNoReport) {
			r.addCaveat("The report of an earlier restore is lost, so what that one knew of deletes and objects is too: %v", err)
			p.whole.Index = min(p.whole.Index, p.source.Position().Index)
			return nil
		}
		if err != nil {
			return err
		}
		if len(p.reports) == 0 && wasReleased(p.latest, report.Start.Index) {
			p.released = true
			if p.spared, err = untakenIn(ctx, r.store, p.latest); err != nil {
				return err
			}
			if epoch <= p.source.Roster().Epoch {
				return nil
			}
		}
		p.reports, epoch = append(p.reports, report), min(epoch-1, cmp.Or(report.Source.Epoch, 1))
	}
	return nil
}

// wasReleased reports whether the sweep has been released since an index, even if it is held again.
func wasReleased(view *state.View, since uint64) bool { return lastRelease(view) > since }

// lastRelease returns the index of the last release of the sweep that a state remembers, or zero.
func lastRelease(view *state.View) uint64 {
	for order := range view.Jobs().Orders() {
		if hold, found := order.Action.(*logpb.Order_HoldSweep); found && !hold.HoldSweep {
			return order.Index
		}
	}
	return 0
}

// ordersAfter returns, oldest first, the orders that a state remembers from after an index.
func ordersAfter(view *state.View, index uint64) (orders []*logpb.Order) {
	for order := range view.Jobs().Orders() {
		if order.Index <= index {
			break
		}
		orders = append(orders, order)
	}
	slices.Reverse(orders)
	return orders
}

// remembersAll reports whether ordersAfter returned every order that came after its index.
func remembersAll(view *state.View, orders []*logpb.Order) bool {
	all, forgotten := view.Jobs().OrderCount()
	return forgotten == 0 || uint64(len(orders)) < all-forgotten
}
