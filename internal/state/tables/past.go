package tables

import (
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// past is what the remembered orders and runs tell of how the rollups' records came about. Where they do not reach
// back far enough, it assumes the worse.
type past struct {
	view         *View
	reachedThree uint64
	// given holds the latest orders of each table, newest first. If forgotten is set, there have been others before the oldest.
	given     map[string][]*logpb.Order
	oldest    *logpb.Order
	forgotten bool
	// expiries holds the latest runs of each table's retention, newest first.
	expiries map[string][]*logpb.Run
}

func (v *View) recall(reachedThree uint64) past {
	_, forgotten := v.OrderCount()
	p := past{view: v, reachedThree: reachedThree, given: map[string][]*logpb.Order{}, forgotten: forgotten > 0, expiries: map[string][]*logpb.Run{}}
	for order := range v.Orders() {
		p.given[order.Table], p.oldest = append(p.given[order.Table], order), order
	}
	for run := range v.Runs() {
		if run.Kind == jobs.Retention {
			p.expiries[run.Table] = append(p.expiries[run.Table], run)
		}
	}
	return p
}

// expiredBy returns what a table's retention may have taken by an index, which came at a time.
func (p *past) expiredBy(table string, index uint64, at int64) model.Span {
	runs, expired := p.expiries[table], spans.Nowhere
	if i := sort.Search(len(runs), func(i int) bool { return runs[i].Index < index }); i < len(runs) {
		expired = spans.Through(runs[i].MaxTime) // The clocks may have been behind.
	} else if p.view.ForgottenRuns() == 0 {
		return spans.Nowhere
	}
	if p.forgotten {
		return spans.Hull(expired, spans.Through(at))
	}
	for _, order := range p.given[table] {
		if policy := order.GetSet(); order.Index < index && policy.GetKind() == jobs.Retention {
			expired = spans.Hull(expired, spans.Through(Cutoff(policy, at)))
		}
	}
	return expired
}

func (p *past) droppedAfter(table string, index uint64) bool {
	return slices.ContainsFunc(p.given[table], func(order *logpb.Order) bool { return order.GetDrop() != nil && order.Index > index })
}

// stood returns the orders before an index that first set a rollup and that last ended it, or nil. Below level 3,
// any order that set or cleared a rollup of the source ended it.
func (p *past) stood(r *Tier, before uint64) (set, ended *logpb.Order) {
	var next *logpb.Order
	for _, order := range p.given[r.Source] {
		early := order.Index < p.reachedThree
		sets := order.GetSet().GetKind() == jobs.Rollup && (early || order.GetSet().Into == r.Into)
		clears := order.GetClear() == jobs.Rollup && (order.Into == "" || order.Into == r.Into)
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
		if run.Kind == jobs.Rollup && run.Table == table && run.Index < to {
			return true
		}
	}
	return p.view.ForgottenRuns() > 0
}
