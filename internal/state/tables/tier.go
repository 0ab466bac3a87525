package tables

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// Tier is the lasting record of a rollup, which its target keeps for as long as it has rows. Its source,
// window and start never change, and no pause or clear makes it forget a window. Each window is one of:
//
//	current  its rows are the sums of what the source shows
//	dirty    it must be made again, and the source still has all that it ever counted
//	frozen   the source has lost rows, so the window is the only record of them and is never made again
//
// Every rule of this package keeps that true. So a write is refused where a rollup above is frozen, and
// retention waits where one is dirty.
type Tier struct {
	*logpb.Policy
	Source string
	// A Cleared rollup makes nothing, and its source does not wait for it. See cleared.go.
	Cleared bool

	windows windows.Record
}

// Active reports whether the rollup's due windows are to be made. It is false of nil.
func (r *Tier) Active() bool { return r != nil && !r.Cleared && !r.Paused }

func (r *Tier) window() int64 {
	if r == nil {
		return 0
	}
	return r.Window
}

func (r *Tier) align(span model.Span) model.Span { return spans.Align(span, r.Window) }

// startOf returns the first instant that a rollup counts.
func startOf(p *logpb.Policy) int64 {
	if p.From == nil {
		return math.MinInt64
	}
	return spans.Window(*p.From, p.Window).Min
}

// counted returns the rollup's windows among those that a span touches.
func (r *Tier) counted(span model.Span) (model.Span, bool) {
	span = r.align(span)
	span.Min = max(span.Min, startOf(r.Policy))
	return span, span.Min <= span.Max
}

// RollupsOf yields the rollups of a table, cleared or not.
func (v *View) RollupsOf(table string) iter.Seq[*Tier] {
	return func(yield func(*Tier) bool) {
		for _, into := range v.Table(table).Targets {
			if !yield(v.Table(into).Rollup) {
				return
			}
		}
	}
}

// above yields the rollups at every height above a table, each before those that it feeds.
func (v *View) above(table string) iter.Seq[*Tier] {
	return func(yield func(*Tier) bool) { v.climb(table, true, yield) }
}

// fed is above, for the rollups that a write to the table will reach.
func (v *View) fed(table string) iter.Seq[*Tier] {
	return func(yield func(*Tier) bool) { v.climb(table, false, yield) }
}

func (v *View) climb(table string, cleared bool, yield func(*Tier) bool) bool {
	for _, into := range v.Table(table).Targets {
		if r := v.Table(into).Rollup; (cleared || !r.Cleared) && (!yield(r) || !v.climb(into, cleared, yield)) {
			return false
		}
	}
	return true
}

// chain yields the rollup that fills a table, and then those below it.
func (v *View) chain(table string) iter.Seq[*Tier] {
	return func(yield func(*Tier) bool) {
		for r := v.Table(table).Rollup; r != nil && yield(r); {
			r = v.Table(r.Source).Rollup
		}
	}
}

// feeders is chain, as far as rows are still being delivered.
func (v *View) feeders(table string) iter.Seq[*Tier] {
	return func(yield func(*Tier) bool) {
		for r := range v.chain(table) {
			if r.Cleared || !yield(r) {
				return
			}
		}
	}
}

// Root names the table of raw rows at the foot of a table's chain.
func (v *View) Root(table string) string {
	for r := range v.chain(table) {
		table = r.Source
	}
	return table
}

// InRollup reports whether a table is rolled up, or is the target of a rollup.
func (v *View) InRollup(table string) bool {
	for range v.fed(table) {
		return true
	}
	return v.Table(table).Rollup != nil
}

// windowsOf returns the record of a rollup's windows, ready for an event.
func (s *State) windowsOf(r *Tier) *windows.Record { return &s.edit(r.Into).Rollup.windows }

// link makes a table the target of a new rollup.
func (s *State) link(source string, policy *logpb.Policy) *Tier {
	from := s.edit(source)
	from.formerRoot = ""
	i, _ := slices.BinarySearch(from.Targets, policy.Into)
	from.Targets = slices.Insert(slices.Clone(from.Targets), i, policy.Into)
	into := s.edit(policy.Into)
	into.gone, into.unchecked, into.dropped, into.formerRoot = spans.Timeline{}, spans.Timeline{}, false, ""
	into.Rollup, into.Grain = &Tier{Policy: policy, Source: source, windows: windows.New(policy.Window)}, time.Duration(policy.Window)
	return into.Rollup
}

// unlink ends the rollup that fills a table, if there is one.
func (s *State) unlink(table string, env jobs.Env) {
	if r := s.Table(table).Rollup; r != nil {
		s.detach(r)
		s.tidy(r.Source, env)
	}
}

func (s *State) detach(r *Tier) {
	from, into := s.edit(r.Source), s.edit(r.Into)
	from.Targets = cow.Without(from.Targets, func(name string) bool { return name == r.Into })
	into.Rollup, into.Grain = nil, 0
	from.forgetDrop()
	s.jobs.ForgetPolicy(jobs.Rollup, r.Source, r.Into)
}

// freeze ends the making of whole windows. What had yet to reach them never will.
func (s *State) freeze(r *Tier, span model.Span, env jobs.Env) {
	span, counted := r.counted(span)
	if !counted {
		return
	}
	s.forfeit(r, span)
	for _, waiting := range slices.Collect(s.Table(r.Into).Rollup.windows.Changed(span)) { // They may have waited for a delete or a correction.
		s.markSurplus(r, waiting, nil)
	}
	if owed := s.windowsOf(r).Freeze(span); owed {
		s.keepErased(r.Into, span, env)
	}
}

// freezeRows freezes those whole windows of a span in which the rollup may show a row.
func (s *State) freezeRows(r *Tier, span model.Span, env jobs.Env) {
	for file := range s.Table(r.Into).visible(env.Catalog, r.Into, span) {
		s.freeze(r, spans.Clip(r.align(file.Span), span), env)
	}
}

// forfeit marks as short the windows of a span that wait for points, here or further down.
func (s *State) forfeit(r *Tier, span model.Span) {
	for below := range s.chain(r.Into) {
		for _, waiting := range slices.Collect(below.windows.Changed(span)) {
			s.markShort(r, waiting)
		}
	}
}

// protected returns frozen windows of a span that have something to lose by being made again: a row, or if they
// are redacted, the absence of one that a table below still shows.
func (v *View) protected(r *Tier, span model.Span, files jobs.Lister) (model.Span, bool) {
	held, found := v.shows(files, r.Into, span)
	for below := range v.chain(r.Into) {
		if !found && (v.trusting || r.windows.Redacted().Overlaps(span)) {
			held, found = v.shows(files, below.Source, span)
		}
	}
	return r.align(held), found
}

// keepsOut reports whether a rollup's record is all that keeps deleted rows, which a table below still shows, from being counted again.
func (v *View) keepsOut(r *Tier, files jobs.Lister) bool {
	for redacted := range r.windows.Redacted().Spans(model.AllTime()) {
		if _, held := v.protected(r, redacted, files); held {
			return true
		}
	}
	return false
}

// InputIndex is the last change to the windows of a span that no rollup has read. It is zero if
// they are current.
func (r *Tier) InputIndex(span model.Span) (index uint64) {
	for s := range r.windows.Dirty().Within(span) {
		index = max(index, s.Index)
	}
	return index
}

// WaitingSince yields the parts of a span that wait for a change from an index on.
func (r *Tier) WaitingSince(span model.Span, index uint64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for waiting := range r.windows.Dirty().Within(span) {
			if waiting.Index >= index && !yield(spans.Clip(waiting.Span, span)) {
				return
			}
		}
	}
}
