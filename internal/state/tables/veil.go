package tables

import (
	"iter"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Retention destroys no row that an undo would need. It veils those instead: clients' reads hide them, and to maintenance
// they are there as before. So the windows above them do not freeze, and an undo has only to lift the veil.

// spared returns the spans of a table that its retention must not destroy.
func (v *View) spared(t *Table, now int64) (spared spans.Timeline) {
	if t.Retention == nil || len(v.revocables) == 0 && !onlyHides(t.Retention, now) {
		return spared
	}
	// A window that may be made again needs all of its rows, also if its rollup is cleared for now.
	var waiting []string
	for r := range v.RollupsOf(t.Name) {
		if r.Cleared && v.clearingOf(r) != nil && !v.asReleased() {
			waiting = append(waiting, r.Into)
		}
	}
	widen := func(span model.Span) model.Span { return spans.Hull(v.touched(t, span), v.alignToAll(waiting, span)) }
	past := widen(v.Past(t, t.Retention, now))
	spare := func(parts iter.Seq[model.Span]) {
		for part := range parts {
			spared.Add(widen(part))
		}
	}
	if keep := v.Keep(t, now); keep > t.Retention.Keep {
		spared.Add(model.Span{Min: cutoffAt(keep, now), Max: math.MaxInt64})
	}
	for _, guard := range v.guardsOf(v.Root(t.Name)) {
		for _, span := range guard.Spans {
			spared.Add(v.touched(t, spans.Of(span)))
		}
	}
	for _, r := range slices.AppendSeq(slices.Collect(v.RollupsOf(t.Name)), v.chain(t.Name)) {
		spare(r.windows.Thinned().Spans(past))
		if v.mayBeUncleared(r) || len(waiting) > 0 && r.Source != t.Name {
			spare(r.windows.Dirty().Spans(past))
		}
	}
	return spared
}

// forever is the length of a retention that takes nothing.
const forever = math.MaxInt64

func keepOf(retention *logpb.Policy) int64 {
	if retention == nil || retention.Paused {
		return forever
	}
	return retention.Keep
}

func cutoffAt(keep, now int64) int64 {
	if keep == forever {
		return math.MinInt64
	}
	return spans.Plus(now, -keep)
}

// onlyHides reports whether a retention came from a pattern less than an undo window ago. Nobody has ordered it for its table,
// so it gets the time to be mended that an order would have. It is false of nil.
func onlyHides(retention *logpb.Policy, now int64) bool {
	return retention.GetHidesUntil() != 0 && now < retention.HidesUntil
}

// Keep returns the longest of a table's retention, which must be set, and of those that an undo could bring back.
func (v *View) Keep(t *Table, now int64) int64 {
	if onlyHides(t.Retention, now) || v.awaitsPattern(t) {
		return forever
	}
	keep := t.Retention.Keep
	for _, change := range v.earlierRetentions(t.Name, notFinal) {
		if onlyHides(change.Policy, now) {
			return forever
		}
		keep = max(keep, keepOf(change.Policy))
	}
	return keep
}

// mayBeUncleared reports whether an undo could set a cleared rollup going again, or one that it is made from.
func (v *View) mayBeUncleared(r *Tier) bool {
	for below := range v.chain(r.Into) {
		if below.Cleared && v.clearingOf(below) != nil {
			return true
		}
	}
	return false
}

// clearingOf returns the last revocable order before which a rollup was not cleared, or nil.
func (v *View) clearingOf(r *Tier) *logpb.Revocable {
	for _, guard := range slices.Backward(v.guardsOf(r.Into)) {
		if guard.Into == r.Into && guard.Policy != nil && !guard.Cleared {
			return guard
		}
	}
	return nil
}

// VeilableSpans yields, in order, the spans that are not veiled, and that retention would take but for an undo.
func (v *View) VeilableSpans(t *Table, files jobs.Lister, now int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		spared := v.spared(t, now)
		if spared.Len() == 0 {
			return
		}
		for due := range v.dueSpans(t, files, now, spans.Timeline{}) {
			for part := range spared.Spans(spans.Align(due, v.ExpiryGrain(t))) {
				for rest := range t.veiled.Gaps(spans.Clip(spans.Align(part, v.ExpiryGrain(t)), due), 1) {
					if !yield(rest) {
						return
					}
				}
			}
		}
	}
}

// veil hides the rows of a table's VeilableSpans, and reports whether there were any.
func (s *State) veil(table string, env jobs.Env) (veiled bool) {
	for _, span := range slices.Collect(s.VeilableSpans(s.Table(table), env.Catalog, min(env.Clock.Now, env.Clock.Wall))) {
		first, found := s.shows(env.Catalog, table, span)
		if !found {
			continue
		}
		t := s.edit(table)
		if !t.veiled.Overlaps(model.Span{Min: spans.Plus(span.Min, -1), Max: span.Min}) { // As with an expiry, no row is missing before the first.
			span.Min = max(span.Min, spans.Window(first.Min, s.ExpiryGrain(t)).Min)
		}
		t.veiled.Add(span)
		s.noteExpiry(table, span)
		veiled = true
	}
	return veiled
}

// setRetention takes a policy that may be nil. The veiled rows that it keeps show again, and so do all if it is paused.
func (s *State) setRetention(table string, policy *logpb.Policy, env jobs.Env) {
	if s.replaceRetention(table, policy, env) {
		s.uncover([]string{table}, env)
	}
}

// replaceRetention is setRetention for a caller that uncovers the table, if it reports that rows show again.
func (s *State) replaceRetention(table string, policy *logpb.Policy, env jobs.Env) (lifted bool) {
	t, kept := s.edit(table), model.AllTime()
	if t.Retention = policy; keepOf(policy) != forever {
		kept.Min = spans.Plus(s.Past(t, policy, env.Clock.Now).Max, 1)
	}
	return len(t.veiled.Cut(kept)) > 0
}

// alignVeil is for a table that has just got windows. A veil that ended within one would hide all of its row.
func (s *State) alignVeil(table string, env jobs.Env) {
	if !s.asReleased() {
		s.setRetention(table, s.Table(table).Retention, env)
	}
}

// Veils reports whether the table's veil overlaps a span.
func (t *Table) Veils(span model.Span) bool { return t.veiled.Overlaps(span) }

// Veil adds to an annotated file of the table the spans in which that is veiled.
func (t *Table) Veil(f *model.File) {
	if t.Veils(f.Span) {
		f.Expired = joined(f.Expired, t.veiled.Spans(f.Span))
	}
}

// veilCoverage tells of veiled rows as of expired ones.
func (v *View) veilCoverage(t *Table, span model.Span, coverage model.Coverage) model.Coverage {
	if t.Veils(span) {
		unveiled := func(parts []model.Span) (shown []model.Span) {
			for _, part := range parts {
				shown = slices.AppendSeq(shown, t.veiled.Gaps(part, max(1, t.Rollup.window())))
			}
			return shown
		}
		coverage.Whole, coverage.Widened = unveiled(coverage.Whole), unveiled(coverage.Widened)
		coverage.Expired = joined(coverage.Expired, t.veiled.Spans(span))
	}
	if r := t.Rollup; r != nil {
		for veiled := range v.Table(r.Source).veiled.Spans(r.align(span)) {
			coverage.Frozen = joined(coverage.Frozen, slices.Values([]model.Span{r.align(veiled)}))
			coverage.Outdated = joined(coverage.Outdated, slices.Values(v.outdated(t, r.align(veiled))))
		}
		if missed := v.missedWhileCleared(r, r.align(span)); len(missed) > 0 {
			coverage.Surplus, coverage.SurplusOf = joined(coverage.Surplus, slices.Values(missed)), nil
		}
	}
	return coverage
}

// outdated returns the windows that a rollup shows within a span, and that it or one below it has yet to make again.
func (v *View) outdated(t *Table, span model.Span) []model.Span {
	var due spans.Timeline
	for below := range v.chain(t.Name) {
		if below.Cleared { // It makes nothing, and a delete that cuts its windows must widen or keep them.
			return nil
		}
		for dirty := range below.windows.Changed(span) {
			due.AddAll(t.veiled.Gaps(t.Rollup.align(dirty), t.Rollup.Window))
		}
	}
	return slices.Collect(due.Spans(span))
}

// missedWhileCleared returns the windows of a span that stem from a cleared rollup which has missed a change of veiled rows.
// They may count points that were overwritten, and freeze records that once those rows are gone.
func (v *View) missedWhileCleared(r *Tier, span model.Span) (missed []model.Span) {
	for below := range v.chain(r.Into) {
		if !below.Cleared {
			continue
		}
		for veiled := range v.Table(below.Source).veiled.Spans(span) {
			for due := range below.windows.Changed(veiled) {
				missed = append(missed, r.align(due))
			}
		}
	}
	return missed
}

// joined returns the union of some spans, in order.
func joined(some []model.Span, more iter.Seq[model.Span]) []model.Span {
	all := spans.TimelineOf(slices.Values(some))
	all.AddAll(more)
	return slices.Collect(all.Spans(model.AllTime()))
}
