package restore

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// A restored retention runs as soon as a writer leads, before anybody can repeat the lost changes of policy. So
// a restore carries over those changes under which a table keeps more, and no others. One that was taken
// back later counts too, since that may be the mistake which the restore is to undo.

// easedRetentions returns the source's retentions that would take rows which the old cluster kept.
func (p *aftermath) easedRetentions() (all []past.Eased) {
	later := map[string][]*logpb.Order{}
	for _, order := range p.orders {
		for _, edit := range tables.EditsOf(order) {
			later[edit.Table] = append(later[edit.Table], edit)
		}
	}
	for _, table := range p.source.Jobs().SortedTables() {
		restored := table.Retention
		if restored == nil {
			continue
		}
		eased := past.Eased{Table: table.Name}
		keep, paused := p.mostKept(table.Name, later[table.Name])
		if eased.Cleared = keep == 0; keep > restored.Keep {
			eased.Keep = time.Duration(keep)
		}
		if !eased.Cleared && !restored.Paused {
			eased.Awaits = p.laterHolders(table.Name, later[table.Name])
			eased.Paused = paused || len(eased.Awaits) > 0
		}
		if eased.Cleared || eased.Keep > 0 || eased.Paused {
			all = append(all, eased)
		}
	}
	return all
}

// mostKept returns the longest that a table's retention was in the old cluster since the source, and whether it was ever paused, given the
// table's later orders. If there was a time with no policy, keep is zero.
func (p *aftermath) mostKept(table string, orders []*logpb.Order) (keep int64, paused bool) {
	from := p.latest
	if slices.ContainsFunc(orders, func(order *logpb.Order) bool { return order.GetDrop() != nil }) {
		from = p.source // A drop clears the policy too, and may be undone.
	}
	policy := from.Jobs().Table(table).Retention
	if policy == nil {
		return 0, false
	}
	keep, paused = policy.Keep, policy.Paused
	for _, order := range orders {
		switch {
		case order.GetSet().GetKind() == jobs.Retention:
			keep = max(keep, order.GetSet().Keep)
		case order.GetClear() == jobs.Retention:
			return 0, false
		case order.GetPause() == jobs.Retention:
			paused = true
		}
	}
	return keep, paused
}

// laterHolders names the rollups of a table that the source lacks, or that it runs and the old cluster has paused.
func (p *aftermath) laterHolders(table string, orders []*logpb.Order) (names []string) {
	note := func(later *logpb.Policy) {
		if restored := p.source.Jobs().Standing(table, later); restored == nil || later.Paused && !restored.Paused {
			names = append(names, later.Into)
		}
	}
	for rollup := range p.latest.Jobs().RollupsOf(table) {
		if !rollup.Cleared {
			note(rollup.Policy)
		}
	}
	for _, order := range orders {
		switch {
		case order.Index <= p.latest.Position().Index:
		case order.GetSet().GetKind() == jobs.Rollup:
			note(order.GetSet())
		case order.GetPause() == jobs.Rollup:
			for rollup := range p.source.Jobs().RollupsOf(table) {
				if !rollup.Cleared && !rollup.Paused && cmp.Or(order.Into, rollup.Into) == rollup.Into {
					names = append(names, rollup.Into)
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ease changes the retentions by orders, so that the next restore knows of them too.
func (s repeater) ease(all []past.Eased) error {
	var orders []*logpb.Order
	for _, eased := range all {
		if eased.Cleared {
			orders = append(orders, ownOrder(&logpb.Order{Table: eased.Table, Action: &logpb.Order_Clear{Clear: jobs.Retention}}))
		}
		if eased.Keep > 0 {
			longer := &logpb.Policy{Kind: jobs.Retention, Keep: int64(eased.Keep)}
			orders = append(orders, ownOrder(&logpb.Order{Table: eased.Table, Action: &logpb.Order_Set{Set: longer}}))
		}
		if eased.Paused {
			orders = append(orders, ownOrder(&logpb.Order{Table: eased.Table, Action: &logpb.Order_Pause{Pause: jobs.Retention}}))
		}
	}
	return s.obey(orders...)
}
