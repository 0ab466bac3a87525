package jobs

import (
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// past is what the remembered orders and runs tell of how the rollups' records came about. Where they do not reach
// back far enough, it assumes the worse.
type past struct {
	view         *View
	reachedThree uint64
	// given holds the latest orders of each table, newest first. If forgotten is set, there have been others.
	given     map[string][]*logpb.Order
	forgotten bool
	// firstExpiry holds the index of each table's earliest remembered run of a retention.
	firstExpiry map[string]uint64
}

func (v *View) recall(reachedThree uint64) past {
	p := past{view: v, reachedThree: reachedThree, given: map[string][]*logpb.Order{}, forgotten: v.orders.first > 0, firstExpiry: map[string]uint64{}}
	for order := range v.Orders() {
		p.given[order.Table] = append(p.given[order.Table], order)
	}
	for run := range v.Runs() {
		if run.Kind == Retention {
			p.firstExpiry[run.Table] = run.Index
		}
	}
	return p
}

// expiredBy returns what a table's retention may have taken by an index, which came at a time.
func (p *past) expiredBy(table string, index uint64, at int64) model.Span {
	if first, ran := p.firstExpiry[table]; p.view.ForgottenRuns() == 0 && (!ran || first > index) {
		return nowhere
	}
	if p.forgotten {
		return Through(at)
	}
	expired := nowhere
	for _, order := range p.given[table] {
		if policy := order.GetSet(); order.Index < index && policy.GetKind() == Retention {
			expired = Hull(expired, Through(Cutoff(policy, at)))
		}
	}
	return expired
}

// stood returns the orders before an index that first set a rollup and that last ended it, or nil. Below level 3,
// any order that set or cleared a rollup of the source ended it.
func (p *past) stood(r *Tier, before uint64) (set, ended *logpb.Order) {
	var next *logpb.Order
	for _, order := range p.given[r.Source] {
		early := order.Index < p.reachedThree
		sets := order.GetSet().GetKind() == Rollup && (early || order.GetSet().Into == r.Into)
		clears := order.GetClear() == Rollup && (order.Into == "" || order.Into == r.Into)
		if order.Index > before || !sets && !clears {
			continue
		}
		if order.GetSet().GetInto() == r.Into && next != nil {
			if set = order; ended == nil {
				ended = next
			}
		}
		next = order
	}
	return set, ended
}

// landedBetween reports whether a rollup of a table may have landed rows between two indexes.
func (p *past) landedBetween(table string, from, to uint64) bool {
	for run := range p.view.Runs() {
		if run.Index < from {
			return false
		}
		if run.Kind == Rollup && run.Table == table && run.Index < to {
			return true
		}
	}
	return p.view.ForgottenRuns() > 0
}
