package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// Below level 3 a delete gets to a rollup only as its windows are made again, which frozen ones never are. A restore freezes
// those over a missing file, and a delete is one reason why files go missing. So it takes the delete to those windows itself,
// but only where the lost history did: a window that had frozen there, or was cleared, kept its rows, and may be their only record.

// freezer knows where the lost history's rollups stood, and may have frozen.
type freezer struct {
	*past
	report *Report
	later  map[string][]*logpb.Order
	// forgets is set if later may lack some orders.
	forgets bool
}

func (r *Restore) freezer() freezer {
	p := &r.past
	return freezer{p, &r.Report, p.laterOrders(), !remembersAll(p.latest, ordersAfter(p.latest, p.sourceWhole()))}
}

// reachFrozen returns the orders that take a delete of an old level to the windows that this restore has frozen. It also
// names the rollups in which those may go on counting its rows.
func (p freezer) reachFrozen(restored *tables.View, d *Delete) (orders []*logpb.Order, kept []string) {
	// A rollup's rows have no shard of the table's, and where they have no tags, an empty value would match them all.
	direct := d.Shard == nil && !d.Opaque && !slices.Contains(slices.Collect(maps.Values(d.Tags)), "")
	var spared, unsure []model.Span // These grow on the way up, as a window kept what those below it did.
	for table := d.Table; len(restored.Table(table).Targets) > 0; table = restored.Table(table).Targets[0] {
		into := restored.Table(restored.Table(table).Targets[0]) // There is only one.
		if !p.feedsAt(table, into.Name, d) {
			break
		}
		spared = append(spared, p.source.Jobs().Table(into.Name).Rollup.Frozen(d.span())...)
		frozen := withoutAll(within(into.Rollup.Frozen(d.span()), d.span()), spared...)
		if d.obeyed {
			frozen = p.madeBefore(into, d, frozen)
		} else {
			unsure = append(unsure, p.mayHaveFrozen(table, into.Name, d)...)
		}
		for _, span := range withoutAll(frozen, unsure...) {
			if windows := tables.WholeWindows(span, into.Grain, false); direct && windows.Min <= windows.Max {
				orders, frozen = append(orders, deleteOrder(d, into.Name, d.rows(windows, nil))), withoutAll(frozen, windows)
			}
		}
		if len(frozen) > 0 {
			kept = append(kept, into.Name)
		}
	}
	if len(orders) > 0 && len(d.Tags) > 0 { // No old level records whether they do.
		p.report.addCaveat("If the rollups of %q keep no tags, they still count rows of the delete at index %d, in windows that are frozen over a missing file.", d.Table, d.Index)
	}
	return orders, kept
}

// above returns the rollups that a delete has reached, frozen or not, or none if it is of an old level.
// Where only a receipt tells of it, no state lists them.
func (p freezer) above(d *Delete) []string {
	if len(d.Above) > 0 || d.Index <= p.latest.Position().Index || p.latest.Level() < level.Three {
		return d.Above
	}
	tiers := chainsOf(p.latest)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(tiers)), func(table string) bool { return !slices.Contains(tiers.below(table), d.Table) })
}

// madeBefore returns the parts of some spans in which the source's rollup has rows, and all from before a delete.
func (p freezer) madeBefore(into *tables.Table, d *Delete, periods []model.Span) []model.Span {
	var older, newer []model.Span
	for _, span := range periods {
		for file := range p.source.Files(model.Selection{Table: into.Name, Span: tables.WholeWindows(span, into.Grain, true)}) {
			if windows := tables.WholeWindows(file.Span, into.Grain, true); file.Seen() < d.Index {
				older = append(older, windows)
			} else {
				newer = append(newer, windows)
			}
		}
	}
	return withoutAll(common(periods, older), newer...)
}

// finishDeletes is for those that the source has obeyed, and whose windows it had yet to make again.
func (r *Restore) finishDeletes(p freezer) {
	if r.source.Level() >= level.Three || len(r.lost) == 0 {
		return
	}
	repeated := map[string]bool{}
	r.source.Repeat(func() {
		for _, order := range ordersAfter(p.source, 0) {
			d, is := deleteIn(order)
			if !is || slices.ContainsFunc(r.Deletes, func(known Delete) bool { return known.ID == d.ID && known.NotApplied == undone }) {
				continue
			}
			d.obeyed = true
			orders, kept := p.reachFrozen(r.source.View().Jobs(), &d)
			repeated[d.ID] = repeated[d.ID] || len(orders) > 0
			if (repeater{r.source}).obey(orders...) != nil || len(kept) > 0 {
				r.addCaveat("The rollups of %q may still count rows of the delete at index %d, in windows that are frozen over a missing file.", d.Table, d.Index)
			}
		}
	})
	for i, d := range r.deletes { // Take-back would take one that the report lacks for a new delete.
		r.deletes[i].moved = d.moved || repeated[d.ID]
	}
	r.findEarlierDeletes()
}

// ordersBefore returns, oldest first, a table's orders from between the source and a delete.
func (p freezer) ordersBefore(table string, d *Delete) []*logpb.Order {
	n, _ := slices.BinarySearchFunc(p.later[table], d.Index, func(order *logpb.Order, index uint64) int { return cmp.Compare(order.Index, index) })
	return p.later[table][:n]
}

// feedsAt reports whether the source's rollup of a table still stood when a delete came.
func (p freezer) feedsAt(table, into string, d *Delete) bool {
	for _, order := range slices.Backward(p.ordersBefore(table, d)) {
		if order.GetClear() == jobs.Rollup || order.GetSet().GetKind() == jobs.Rollup {
			return order.GetSet().GetInto() == into
		}
	}
	return true
}

// mayHaveFrozen returns where a rollup may have frozen between the source and a delete: by a restore, or by a retention.
func (p freezer) mayHaveFrozen(table, into string, d *Delete) (periods []model.Span) {
	if p.forgets {
		return []model.Span{model.AllTime()}
	}
	retentions := []*logpb.Policy{p.source.Jobs().Table(table).Retention}
	for _, order := range p.ordersBefore(table, d) {
		if setsRetention(order) {
			retentions = append(retentions, order.GetSet())
		}
	}
	for _, retention := range retentions {
		if retention != nil {
			periods = append(periods, spans.Through(tables.Cutoff(retention, d.Time.UnixNano())-1))
		}
	}
	for _, report := range p.reports {
		for _, f := range slices.Concat(report.Missing, report.Condemned) {
			if f.Table == table && p.sourceWhole() < report.Start.Index && report.Start.Index < d.Index {
				periods = append(periods, Range{From: f.MinTime, To: f.MaxTime}.span())
			}
		}
	}
	// Nothing thaws while a rollup stands, so a later state of the same history has frozen all that had by then.
	if later := p.latest.Jobs().Table(into).Rollup; later != nil && p.latest.Level() < level.Three && later.Index < d.Index &&
		d.Index <= p.latest.Position().Index && p.epochAt(d.Index) == p.latest.Roster().Epoch {
		return common(periods, later.Frozen(d.span()))
	}
	return periods
}
