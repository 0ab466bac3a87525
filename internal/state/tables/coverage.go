package tables

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Lineage is as in model.State.
func (v *View) Lineage(table string) model.Lineage {
	t := v.Table(table)
	lineage := model.Lineage{Grain: cmp.Or(t.Grain, copiedWindow(t.Origin)), Rollups: slices.Clone(t.Targets), RoundedUntil: v.roundedUntil, Origin: t.Origin, Schema: v.Table(v.Root(table)).Schema}
	lineage.StripeTag = cmp.Or(t.StripeTag, v.Table(v.Root(table)).StripeTag)
	lineage.OldCopy = t.oldCopy && !t.IsCopyOfRollup()
	lineage.DropIsRevocable = slices.ContainsFunc(v.guardsOf(table), func(guard *logpb.Revocable) bool { return guard.Kind == kindDrop && guard.Table == table })
	if t.Rollup != nil {
		lineage.Source, lineage.Cleared, lineage.Details = t.Rollup.Source, t.Rollup.Cleared, t.Rollup.FieldDetails()
	}
	for r := range v.chain(table) {
		if r.Cleared || r.windows.Surplus().Len() > 0 || v.Table(r.Source).dropped {
			lineage.Schema = nil
		}
	}
	return lineage
}

// Coverage is as in model.State. Unlike WholeUntil it goes on past a window that is not whole, so that one late point
// sends a query to the raw rows of only that window.
func (v *View) Coverage(table string, span model.Span, wall int64) model.Coverage {
	return v.veilCoverage(v.Table(table), span, v.coverage(table, span, wall))
}

func (v *View) coverage(table string, span model.Span, wall int64) (coverage model.Coverage) {
	t := v.Table(table)
	r := t.Rollup
	coverage.Expired = slices.Collect(t.expired.Spans(span))
	coverage.TextsUnknown = v.textsUnknownIn(table, span)
	if r == nil {
		if t.dropped { // It has lost no row since.
			coverage.Whole = []model.Span{span}
		} else if !v.trusting { // Level 3 does not record where a raw table has lost rows.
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
	var redacted spans.Timeline
	for below := range v.chain(table) {
		redacted.AddAll(below.windows.Redacted().Spans(span))
	}
	for reliable := range lacking.Gaps(span, r.Window) {
		coverage.Whole = slices.AppendSeq(coverage.Whole, redacted.Gaps(reliable, r.Window))
		for widened := range redacted.Spans(reliable) {
			coverage.Widened = append(coverage.Widened, r.align(widened))
		}
	}
	coverage.Surplus, coverage.Dropped = slices.Collect(r.windows.Surplus().Spans(span)), slices.Collect(r.windows.Dropped().Spans(span))
	if !slices.ContainsFunc(slices.Collect(v.chain(table)), func(below *Tier) bool { return below.windows.Untagged() }) {
		coverage.SurplusOf = r.windows.SurplusOf().Tags()
	}
	coverage.Frozen, coverage.WholeUntil = slices.Collect(r.windows.FrozenWithin(span)), time.Unix(0, until)
	return coverage
}

// unreliable lists the parts of a span in which a rollup may differ from the points that were saved below it,
// other than by a widened delete.
func (v *View) unreliable(r *Tier, span model.Span, wall int64) []iter.Seq[model.Span] {
	parts := []iter.Seq[model.Span]{
		slices.Values([]model.Span{{Min: spans.Window(wall, r.Window).Min, Max: math.MaxInt64}}),
		v.shortWithin(r, span),
		r.windows.Taken().Spans(span),
		r.windows.Surplus().Spans(span),
		v.Table(v.Root(r.Into)).unchecked.Spans(span),
	}
	for below := range v.chain(r.Into) {
		parts = append(parts, v.unsettled(below, span))
		if below.windows.Untagged() || v.trusting {
			parts = append(parts, slices.Values([]model.Span{span}))
		}
	}
	return parts
}
