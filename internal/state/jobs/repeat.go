package jobs

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// What a restore asks of the states that it compares, and does to the one that it makes. No entry of a log runs this.

// WholeWindows returns the windows that a span covers, or with widen those that it touches. Min is above Max if there are none.
func WholeWindows(span model.Span, size time.Duration, widen bool) model.Span {
	if size == 0 {
		return span
	}
	if widen {
		return align(span, int64(size))
	}
	whole, _ := split(span, int64(size))
	return whole
}

// HasFrozen reports whether a window of a span is frozen. It is false of nil.
func (r *Tier) HasFrozen(span model.Span) bool { return r != nil && r.frozen.overlaps(span) }

// ExpiredAfter yields the spans that retention has taken from the table after an index.
func (t *Table) ExpiredAfter(index uint64) iter.Seq[model.Span] {
	return slices.Values(t.expiredOf(&model.File{Span: model.AllTime(), Index: index}))
}

// DeleteBelow obeys, on a raw table, a delete that was ordered on a rollup which is made from it through some tables.
// The other rollups of those tables never lost these rows. So where one is current it freezes, and keeps them.
func (s *State) DeleteBelow(order *logpb.Order, rollup string, through []string, env Env) error {
	d := order.GetDelete()
	reaches, err := s.planDelete(order.Table, d, env.Catalog)
	if err != nil {
		return err
	}
	spared := map[string]bool{}
	for _, r := range slices.Collect(s.above(order.Table)) {
		chain := slices.Collect(s.chain(r.Into))
		reached := slices.Contains(through, r.Into) || slices.ContainsFunc(chain, func(below *Tier) bool { return below.Into == rollup })
		waits := slices.ContainsFunc(chain, func(below *Tier) bool { return below.dirty.overlaps(r.align(SpanOf(d))) })
		if spared[r.Into] = spared[r.Source] || !reached && !waits; spared[r.Into] && !spared[r.Source] {
			s.freeze(r, SpanOf(d), env)
		}
	}
	s.erase(d, slices.DeleteFunc(reaches, func(reach Reach) bool { return spared[reach.Table] }), env)
	s.recordOrder(order, env)
	return nil
}
