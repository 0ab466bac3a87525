package tables

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Lineage is as in model.State.
func (v *View) Lineage(table string) model.Lineage {
	t := v.Table(table)
	lineage := model.Lineage{Grain: t.Grain, Rollups: slices.Clone(t.Targets), RoundedUntil: v.roundedUntil, Origin: t.Origin, Schema: v.Table(v.Root(table)).Schema}
	if t.Rollup != nil {
		lineage.Source = t.Rollup.Source
	}
	return lineage
}

// Coverage is as in model.State. Unlike WholeUntil it goes on past a window that is not whole, so that one late point
// sends a query to the raw rows of only that window.
func (v *View) Coverage(table string, span model.Span, wall int64) (coverage model.Coverage) {
	t := v.Table(table)
	r := t.Rollup
	if r == nil {
		if !v.trusting { // Level 3 does not record where a raw table has lost rows.
			coverage.Whole = slices.Collect(t.gone.Gaps(span, 1))
		}
		return coverage
	}
	until, _ := v.WholeUntil(table, span, wall)
	span = r.align(span)
	var lacking spans.Timeline
	for _, parts := range v.unreliable(r, span, wall) {
		lacking.AddAll(parts)
	}
	return model.Coverage{
		Whole:      slices.Collect(lacking.Gaps(span, r.Window)),
		Frozen:     slices.Collect(r.frozenWithin(span)),
		WholeUntil: time.Unix(0, until),
	}
}

// unreliable lists the parts of a span in which a rollup may differ from the points that were saved below it.
func (v *View) unreliable(r *Tier, span model.Span, wall int64) []iter.Seq[model.Span] {
	parts := []iter.Seq[model.Span]{
		slices.Values([]model.Span{{Min: spans.Window(wall, r.Window).Min, Max: math.MaxInt64}}),
		v.shortWithin(r, span),
		r.taken.Spans(span),
		v.Table(r.Into).expired.Spans(span),
		v.Table(v.Root(r.Into)).unchecked.Spans(span),
	}
	for below := range v.chain(r.Into) {
		parts = append(parts, below.dirty.Spans(span), below.sealed.Spans(span))
		if below.untagged || v.trusting {
			parts = append(parts, slices.Values([]model.Span{span}))
		}
	}
	return parts
}
