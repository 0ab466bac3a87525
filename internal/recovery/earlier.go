package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// The latest state lacks the windows that a mistaken order took, and their dead objects do not say which of them add up
// to a window. The last checkpoint before the order does. It waits out the same grace as they, so it is seldom gone first.

// regret is an order of the lost history that took rows of some rollups, and that the restore does not repeat.
type regret struct {
	index uint64
	took  []Range
}

// regret has take-back put those rows back, or else name the dead objects that may be their only record.
func (r *Restore) regret(index uint64, took []Range) {
	r.regrets, r.Returning = append(r.regrets, regret{index, took}), append(r.Returning, took...)
	for _, took := range took {
		root := r.past.latest.Jobs().Root(took.Table)
		if root == took.Table { // The latest state may have forgotten its source.
			root = r.past.source.Jobs().Root(took.Table)
		}
		gone := slices.Collect(r.past.latest.Jobs().Table(root).ExpiredAfter(0))
		if root == took.Table || r.past.epochAt(index) != r.past.latest.Roster().Epoch { // It does not know what had expired.
			gone = []model.Span{model.AllTime()}
		}
		r.Outliving = append(r.Outliving, rangesOf(took.Table, gone)...)
	}
}

// findRegrets finds the reopens, and the rollups' retentions that took more than the restored ones do.
func (r *Restore) findRegrets() {
	source, latest := r.past.source.Jobs(), r.past.latest.Jobs()
	for _, order := range ordersAfter(r.past.latest, r.past.sourceWhole()) {
		var took []Range
		switch restored := source.Table(order.Table).Retention; {
		case order.GetReopen() != nil:
			for table := range chainsOf(r.past.latest) {
				if latest.Root(table) == order.Table {
					took = append(took, rangesOf(table, withoutAll([]model.Span{spans.Of(order.GetReopen())}, r.past.madeAfter(table, order.Index)...))...)
				}
			}
		case order.GetSet().GetKind() != jobs.Retention && order.GetResume() != jobs.Retention:
		case source.Table(order.Table).Rollup == nil && latest.Table(order.Table).Rollup == nil:
		case restored == nil || restored.Paused || order.GetSet() != nil && restored.Keep > order.GetSet().Keep:
			took = rangesOf(order.Table, slices.Collect(latest.Table(order.Table).ExpiredAfter(order.Index)))
		}
		if len(took) > 0 {
			r.regret(order.Index, took)
		}
	}
}

// madeAfter returns the windows of a rollup that the lost history made with some rows after an index.
func (p *past) madeAfter(table string, index uint64) (periods []model.Span) {
	for run := range p.latest.Jobs().Runs() {
		if run.Index <= index {
			break
		}
		if run.Into == table && run.Bytes > 0 {
			periods = append(periods, spans.Of(run))
		}
	}
	return periods
}

// findEarlier loads the checkpoint before each regret, for its sets.
func (r *Restore) findEarlier(ctx context.Context) error {
	var before *state.View
	for _, regret := range r.regrets {
		epoch := r.past.epochAt(regret.index)
		if r.source.Level() < level.Four || regret.index > r.past.latest.Position().Index || epoch != r.past.latest.Roster().Epoch && r.past.released {
			continue
		}
		loaded, err := checkpoint.LoadBetween(ctx, machine.System(), r.store, epoch, r.past.sourceWhole(), regret.index, cmp.Or(before, r.past.latest))
		if isGone(err) {
			continue
		}
		if err != nil {
			return fmt.Errorf("the checkpoint before index %d cannot be read: %w", regret.index, err)
		}
		before = loaded.View()
		r.addEarlier(before, regret.took)
	}
	return nil
}

// epochAt returns the epoch of an index after the source, as far as the reports tell.
func (p *past) epochAt(index uint64) uint64 {
	epoch := p.latest.Roster().Epoch
	for _, report := range p.reports {
		if index < report.Start.Index {
			epoch = report.Source.Epoch
		}
	}
	return epoch
}

// addEarlier adds a set for each run of a state's final windows that have since been taken, and have not been made again.
func (r *Restore) addEarlier(before *state.View, took []Range) {
	unlisted, lost := map[string]bool{}, map[string]bool{}
	for _, o := range r.Unlisted {
		unlisted[o.Key] = true
	}
	for _, file := range r.lost {
		lost[file.Key] = true
	}
	tiers, seen, reopens := chainsOf(before), before.Position().Index, r.past.reopensUpTo(before)
	for _, took := range took {
		if _, isRollup := tiers[took.Table]; !isRollup {
			continue
		}
		r.Rollups[took.Table] = cmp.Or(r.Rollups[took.Table], Basis{before.Jobs().Root(took.Table), tiers[took.Table].window})
		remade, root := r.past.madeAfter(took.Table, seen), r.past.latest.Jobs().Table(before.Jobs().Root(took.Table))
		fortune := fortune{goneSince: slices.Collect(root.ExpiredAfter(seen)), unbroken: r.past.isUnbroken(before, took.Table)}
		for w, hull := range setsOf(before, tiers, took.Table, r.Deletes) {
			w.settle(before.Jobs(), hull, fortune)
			periods := withoutAll(within(w.Settled, w.touched(took.span())), remade...)
			for _, file := range w.Files {
				if _, restored := r.past.source.Catalog().Lookup(file.Table, file.ID, file.Span); !unlisted[file.Key] && (!restored || lost[file.Key]) {
					periods = withoutAll(periods, w.touched(file.Span))
				}
			}
			w.Imperfect = slices.Concat(w.Imperfect, w.reopenedBy(reopens), withoutAll([]model.Span{hull}, r.past.closedSince(before, w)...))
			for _, span := range periods {
				part := w.part(span)
				if i := slices.IndexFunc(part.Files, func(f model.File) bool { return unlisted[f.Key] }); i >= 0 {
					r.Earlier = append(r.Earlier, Object{Key: part.Files[i].Key, Fate: Listed, Seen: seen, Holds: new(rangeOf(took.Table, span)), Windows: part})
				}
			}
		}
	}
}

// closedSince returns the windows of a set that no write can have reached since a state, as they stayed past the raw retention.
func (p *past) closedSince(before *state.View, w *Windows) []model.Span {
	retention := before.Jobs().Table(w.root()).Retention
	changes := func(order *logpb.Order) bool {
		return order.Table == w.root() && order.Index > before.Position().Index &&
			(order.GetSet().GetKind() == jobs.Retention || order.GetClear() == jobs.Retention || order.GetDrop() != nil)
	}
	// A restore brings another retention, with no order.
	if retention == nil || before.Roster().Epoch != p.latest.Roster().Epoch || slices.ContainsFunc(slices.Concat(ordersAfter(p.latest, before.Position().Index), p.receipts), changes) {
		return nil
	}
	return []model.Span{tables.WholeWindows(spans.Through(tables.Cutoff(retention, before.Clock().Now)-1), w.Size, false)}
}

// part returns some settled windows of an earlier set.
func (w *Windows) part(span model.Span) *Windows {
	part := new(*w)
	part.Earlier, part.Settled, part.Frozen, part.Imperfect = true, []model.Span{span}, within(w.Frozen, span), within(w.Imperfect, span)
	part.Files = slices.DeleteFunc(slices.Clone(w.Files), func(f model.File) bool { return !f.Span.Overlaps(span) })
	return part
}

// isRegretted reports whether a rollup's dead object may have rows that are wanted back, and that no earlier set gives.
func (t *taker) isRegretted(now present, file model.File) bool {
	var wanted []model.Span
	for _, r := range t.report.Returning {
		if r.Table == file.Table {
			wanted = append(wanted, tables.WholeWindows(r.span(), t.report.Rollups[file.Table].Window, true))
		}
	}
	wanted = within(wanted, file.Span)
	for _, o := range t.report.Earlier {
		if o.Holds.Table == file.Table {
			wanted = withoutAll(wanted, o.Holds.span())
		}
	}
	if retention := now.view.Jobs().Table(file.Table).Retention; retention != nil {
		wanted = withoutAll(wanted, spans.Through(tables.Cutoff(retention, t.report.Start.Time.UnixNano())-1))
	}
	return len(wanted) > 0
}
