package jobs

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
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
	// A Cleared rollup makes nothing, refuses no write and holds nothing back.
	Cleared bool

	dirty, frozen timeline
	// short holds the windows that lack saved points for good: points before the start, or that came or
	// went while the rollup was cleared, or that a restore lost. No answer calls them whole.
	short timeline
	// lapsed holds the short windows that the target's own retention has taken. They are short again once they have rows.
	lapsed timeline
}

// Active reports whether the rollup's due windows are to be made. It is false of nil.
func (r *Tier) Active() bool { return r != nil && !r.Cleared && !r.Paused }

func (r *Tier) window() int64 {
	if r == nil {
		return 0
	}
	return r.Window
}

func (r *Tier) align(span model.Span) model.Span { return align(span, r.Window) }

// startOf returns the first instant that a rollup counts.
func startOf(p *logpb.Policy) int64 {
	if p.From == nil {
		return math.MinInt64
	}
	return Window(*p.From, p.Window).Min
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

// link makes a table the target of a new rollup.
func (s *State) link(source string, policy *logpb.Policy) *Tier {
	from := s.edit(source)
	i, _ := slices.BinarySearch(from.Targets, policy.Into)
	from.Targets = slices.Insert(slices.Clone(from.Targets), i, policy.Into)
	into := s.edit(policy.Into)
	into.Rollup, into.Grain = &Tier{Policy: policy, Source: source}, time.Duration(policy.Window)
	return into.Rollup
}

// unlink ends the rollup that fills a table, if there is one.
func (s *State) unlink(table string, env Env) {
	if r := s.Table(table).Rollup; r != nil {
		s.detach(r)
		s.tidy(r.Source, env)
	}
}

func (s *State) detach(r *Tier) {
	from, into := s.edit(r.Source), s.edit(r.Into)
	from.Targets = without(from.Targets, func(name string) bool { return name == r.Into })
	into.Rollup, into.Grain = nil, 0
	s.forgetSetbacks(Rollup, r.Source, r.Into)
}

// mark makes the windows that a change touches dirty, unless they are frozen or before the start.
func (s *State) mark(r *Tier, change Stretch) {
	if start := startOf(r.Policy); change.Min < start {
		s.markShort(r, Clip(change.Span, Through(start-1)))
	}
	span, counted := r.counted(change.Span)
	if !counted {
		return
	}
	r = s.edit(r.Into).Rollup
	if change.Span = span; r.dirty.isHot(span) {
		r.dirty.blend(change)
		return
	}
	if r.dirty.len() >= maxStretches {
		change.Span = r.dirty.joinNeighbours(span)
		for _, old := range r.dirty.cut(change.Span) {
			change = change.with(old)
		}
	}
	for change.Span = range r.frozen.gaps(change.Span, r.Window) {
		r.dirty.blend(change)
	}
}

func changeAt(span model.Span, env Env) Stretch {
	return Stretch{Span: span, Index: env.At.Index, since: env.Clock.Wall}
}

// markData makes a span dirty, as far as there are rows to roll up or rollups to revise. That is one
// stretch however many files there are: the planner finds the windows that hold data.
func (s *State) markData(r *Tier, span model.Span, env Env) {
	for _, table := range []string{r.Source, r.Into} {
		if extent, found := env.Catalog.Extent(table); found && extent.Overlaps(span) {
			s.mark(r, changeAt(Clip(extent, span), env))
		}
	}
}

// markShort records that a rollup lacks saved points for good, and so does every one above it.
func (s *State) markShort(r *Tier, span model.Span) {
	for _, r := range slices.AppendSeq([]*Tier{r}, s.above(r.Into)) {
		s.edit(r.Into).Rollup.short.add(r.align(span))
	}
}

// lapse sets aside the short windows of a span that has expired in a rollup's target.
func (r *Tier) lapse(span model.Span) {
	for _, short := range r.short.cut(span) {
		r.lapsed.add(short.Span)
	}
}

// relapse makes short again the lapsed windows of a span that has got rows.
func (s *State) relapse(r *Tier, span model.Span) {
	if span = r.align(span); r.lapsed.overlaps(span) {
		for _, lapsed := range s.edit(r.Into).Rollup.lapsed.cut(span) {
			s.markShort(r, lapsed.Span)
		}
	}
}

// freeze ends the making of whole windows. What had yet to reach them never will.
func (s *State) freeze(r *Tier, span model.Span, env Env) {
	span, counted := r.counted(span)
	if !counted {
		return
	}
	s.forfeit(r, span)
	r = s.edit(r.Into).Rollup
	r.frozen.add(span)
	if slices.ContainsFunc(r.dirty.cut(span), Stretch.isOwed) {
		s.keepErased(r.Into, span, env)
	}
}

// forfeit marks as short the windows of a span that wait for points, here or further down.
func (s *State) forfeit(r *Tier, span model.Span) {
	for below := range s.chain(r.Into) {
		for _, waiting := range slices.Collect(below.dirty.within(span)) {
			s.markShort(r, Clip(waiting.Span, span))
		}
	}
}

// heldInChain returns windows of a span in which a rollup's target, or a table below, may show a row.
func (v *View) heldInChain(r *Tier, span model.Span, files Lister) (model.Span, bool) {
	held, found := v.shows(files, r.Into, span)
	for below := range v.chain(r.Into) {
		if !found {
			held, found = v.shows(files, below.Source, span)
		}
	}
	return r.align(held), found
}

// frozenWithin yields the frozen windows among those that a span touches.
func (r *Tier) frozenWithin(span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		span = r.align(span)
		for frozen := range r.frozen.within(span) {
			if !yield(Clip(r.align(frozen.Span), span)) {
				return
			}
		}
	}
}

// owes reports whether a window of a span must be made again before its rows may be used.
func (r *Tier) owes(span model.Span) bool {
	for waiting := range r.dirty.within(span) {
		if waiting.isOwed() {
			return true
		}
	}
	return false
}

// InputIndex is the last change to the windows of a span that no rollup has read. It is zero if
// they are current.
func (r *Tier) InputIndex(span model.Span) (index uint64) {
	for s := range r.dirty.within(span) {
		index = max(index, s.Index)
	}
	return index
}
