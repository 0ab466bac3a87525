package restore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// A restored retention runs as soon as a writer leads, before anybody can repeat the lost changes of policy. So
// a restore carries over those changes under which a table keeps more, and no others. One that was taken
// back later counts too, since that may be the mistake which the restore is to undo.

// easedRetentions returns the source's retentions that would take rows which the old cluster kept.
func (p *aftermath) easedRetentions() (all []past.Eased) {
	later := map[string][]*logpb.Order{}
	for _, order := range slices.Concat(p.orders, p.takenBack, p.retentionsPutBack()) {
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
	return append(all, p.exemptions()...)
}

// exemptions returns a retention for each later table or pattern that kept more than the source's pattern would give it.
func (p *aftermath) exemptions() (all []past.Eased) {
	source, clock := p.source.Jobs(), jobs.Clock(p.source.Clock())
	for _, table := range p.latest.Jobs().SortedTables() {
		if table.Rollup != nil || source.Table(table.Name).Retention != nil {
			continue
		}
		cutoff := source.Policy(table.Name, p.source, clock).Cutoff
		if cutoff == math.MinInt64 {
			continue
		}
		inherited, kept := clock.Now-cutoff, table.Retention
		isInUse := kept != nil || len(table.Targets) > 0 || p.latest.Jobs().ShowsAny(p.latest, []string{table.Name}, model.AllTime())
		if paused := kept == nil || kept.Paused; isInUse && (paused || kept.Keep > inherited) {
			all = append(all, past.Eased{Table: table.Name, Keep: time.Duration(max(inherited, kept.GetKeep())), Paused: paused})
		}
	}
	return all
}

// retentionsPutBack returns, as orders, what the later undos have made of the source's changes of a retention.
func (p *aftermath) retentionsPutBack() (orders []*logpb.Order) {
	for _, change := range p.source.Jobs().Revocables() {
		if change.Kind != logpb.Revocable_KIND_RETENTION || change.Undone || !slices.Contains(p.undone, change.Index) {
			continue
		}
		order := &logpb.Order{Table: change.Table, Action: &logpb.Order_Set{Set: change.Policy}}
		if change.Policy == nil {
			order.Action = &logpb.Order_Clear{Clear: jobs.Retention}
		}
		orders = append(orders, order)
	}
	return orders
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

// laterHolders names the rollups of a table that have kept more of its rows in the old cluster than they would in the restored one.
func (p *aftermath) laterHolders(table string, orders []*logpb.Order) (names []string) {
	note := func(later *logpb.Policy) {
		if restored := p.source.Jobs().Standing(table, later); restored == nil || p.dropsLater(later.Into) || mayKeepMore(later, restored) {
			names = append(names, later.Into)
		}
	}
	for rollup := range p.latest.Jobs().RollupsOf(table) {
		isNew := p.source.Jobs().Table(rollup.Into).Rollup == nil || p.dropsLater(rollup.Into)
		if !rollup.Cleared || isNew && p.latest.Jobs().ShowsAny(p.latest, []string{rollup.Into}, model.AllTime()) {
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

// dropsLater reports whether an order after the source has dropped a table.
func (p *aftermath) dropsLater(table string) bool {
	return slices.ContainsFunc(p.orders, func(order *logpb.Order) bool { return order.GetDrop() != nil && order.Table == table })
}

// mayKeepMore compares two settings of a rollup.
func mayKeepMore(later, restored *logpb.Policy) bool {
	hasOtherDetails := later.Details != nil && !proto.Equal(later.Details, restored.Details)
	return later.Paused && !restored.Paused || later.Window != restored.Window || hasOtherDetails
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
			view := s.View()
			longer.Pattern, _ = view.Jobs().MeansPattern(eased.Table, longer, view)
			orders = append(orders, ownOrder(&logpb.Order{Table: eased.Table, Action: &logpb.Order_Set{Set: longer}}))
		}
		if eased.Paused {
			orders = append(orders, ownOrder(&logpb.Order{Table: eased.Table, Action: &logpb.Order_Pause{Pause: jobs.Retention}}))
		}
	}
	for _, order := range orders { // A final one would end the window of each earlier change, and destroy the rows that those hide.
		order.Revocable = s.Level() >= level.Seven && len(s.View().Jobs().Revocables()) > 0
	}
	return s.obey(orders...)
}
