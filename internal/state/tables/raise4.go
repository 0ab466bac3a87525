package tables

import (
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// RaiseToFour turns the rollups' records around, from where they are short to where they are whole. The earlier
// rules have made wrong records, which look like right ones. So it mends what the rows that are left allow, and
// vouches only for what those rules cannot have got wrong. It hides no row and removes no file.
//
// The cluster reached level 3 at an index, which is this entry's if it has come straight from below.
func (s *State) RaiseToFour(reachedThree uint64, withFiles iter.Seq[string], env jobs.Env) {
	if !s.trusting {
		return
	}
	m := &mending{State: s, past: s.recall(reachedThree), env: env}
	s.tables.Freeze()
	m.eachTier(m.unlinkGuess)
	m.eachTier(m.keepOldRows)
	m.eachTier(m.keepUnreached)
	m.eachTier(m.doubtOldDeletes)
	m.recallExpiries()
	s.untracedUntil = m.untraced()
	for _, t := range s.SortedTables() {
		if m.guessGone(t); len(t.Targets) > 0 {
			s.markUntraced(t.Name)
		}
	}
	if reachedThree > 0 || env.Restored { // A restore forgets whether the cluster began at level 3.
		s.roundedUntil = env.Clock.Latest()
	}
	s.trusting = false
	for _, step := range []func(*Tier){m.guessWhole, m.redactOldWidened, m.thawEmpty, m.remakeTaken} {
		m.eachTier(step)
	}
	if env.Restored { // Nothing says when, or what was lost.
		s.ForgetSince(math.MinInt64, withFiles, env)
	}
	for _, erasure := range s.erasures {
		s.finishErasures(erasure.Table, env)
	}
}

// mending is the state during RaiseToFour.
type mending struct {
	*State
	past
	env jobs.Env
}

// eachTier takes a step for every rollup, each before those that it feeds.
func (m *mending) eachTier(step func(*Tier)) {
	for _, t := range m.SortedTables() {
		if t.Rollup != nil {
			continue
		}
		for _, r := range slices.Collect(m.above(t.Name)) {
			step(m.edit(r.Into).Rollup)
		}
	}
}

// unlinkGuess makes raw again an empty table that was once a target below level 3, unless the rollups above it are
// shown to count that source's points. They would otherwise lose their rows to the deletes of another table.
func (m *mending) unlinkGuess(r *Tier) {
	if !r.Cleared || r.Index != m.reachedThree || hasFiles(m.env.Catalog, r.Into, model.AllTime()) {
		return
	}
	set, ended := m.stood(r, m.reachedThree)
	fed := set != nil && m.landedBetween(r.Source, set.Index, ended.Index)
	for above := range m.RollupsOf(r.Into) {
		fed = fed && !hasFiles(m.env.Catalog, above.Into, model.Span{Min: ended.At, Max: math.MaxInt64})
	}
	if !fed {
		m.detach(r)
	}
}

// keepOldRows decides the windows that have waited since before level 3, whose rules did not record why. Those of a
// rollup that was cleared may be the only record of raw rows which were deleted meanwhile, or which a restore lost.
// Any other may count deleted rows.
func (m *mending) keepOldRows(r *Tier) {
	erased := m.erasedBeforeClear(r)
	for _, waiting := range slices.Collect(r.windows.Dirty().Within(model.AllTime())) {
		switch {
		case waiting.Index == m.reachedThree && !waiting.IsOwed():
			for _, bare := range m.bare(m.env.Catalog, r.Source, waiting.Span, r.Window) {
				for kept := range erased.Gaps(bare, r.Window) {
					m.freezeRows(r, kept, m.env)
				}
			}
		case waiting.Index >= m.reachedThree:
		case m.env.Restored && waiting.Index == r.Index:
			m.freezeRows(r, waiting.Span, m.env)
		case hasFiles(m.env.Catalog, r.Into, waiting.Span):
			m.remake(r, waiting.Span, m.env)
		}
	}
}

// erasedBeforeClear returns the windows of a rollup that was cleared below level 3, all of whose rows a delete had taken
// from the source while it still stood. That delete was to reach it, and every release empties them if it is set again.
func (m *mending) erasedBeforeClear(r *Tier) (erased spans.Timeline) {
	_, ended := m.stood(r, m.reachedThree)
	if ended == nil || m.env.Restored { // A restore may have frozen them first.
		return erased
	}
	for _, order := range m.given[r.Source] {
		d := order.GetDelete()
		switch whole, _ := spans.Split(spans.Of(d), r.Window); {
		case order.Index >= ended.Index:
		case order.GetSet().GetKind() == jobs.Rollup:
			return erased
		case d != nil && len(d.Tags) == 0 && d.Shard == nil && whole.Min <= whole.Max:
			var later spans.Timeline
			for file := range m.env.Catalog.AddedAfter(r.Into, order.Index) {
				later.Add(file.Span)
			}
			erased.AddAll(later.Gaps(whole, r.Window))
		}
	}
	return erased
}

// keepUnreached freezes the rows of a cleared rollup under which an order has emptied a span without reaching it: a
// delete below level 3, or a reopen. No file need show that, since one may reach across the span.
func (m *mending) keepUnreached(r *Tier) {
	if !r.Cleared {
		return
	}
	_, ended := m.stood(r, math.MaxUint64)
	for below := range m.chain(r.Into) {
		for _, order := range m.given[below.Source] {
			switch d := order.GetDelete(); {
			case order.Index < ended.GetIndex():
			case d != nil && len(d.Tags) == 0 && order.Index < m.reachedThree:
				m.freezeRows(r, r.align(spans.Of(d)), m.env)
			case order.GetReopen() != nil:
				for expired := range m.Table(below.Source).expired.Spans(spans.Of(order.GetReopen())) {
					m.freezeRows(r, r.align(expired), m.env)
				}
			}
		}
	}
}

// doubtOldDeletes stops vouching for the windows that may have been frozen when a delete came below level 3. It did
// not reach them, so unless it has been repeated they count its rows.
func (m *mending) doubtOldDeletes(r *Tier) {
	for below := range m.chain(r.Into) {
		orders := m.given[below.Source]
		for i, order := range orders {
			d := order.GetDelete()
			repeats := func(later *logpb.Order) bool {
				again := later.GetDelete()
				return again != nil && later.Index > m.reachedThree && again.Cut != logpb.RowDelete_CUT_KEEP && spans.Of(again).Covers(spans.Of(d)) &&
					slices.EqualFunc(again.Tags, d.Tags, func(a, b *logpb.RowDelete_Tag) bool { return proto.Equal(a, b) })
			}
			if d == nil || order.Index > m.reachedThree || slices.ContainsFunc(orders[:i], repeats) {
				continue
			}
			m.doubtFrozenBy(r, order, spans.Of(d))
		}
	}
	if m.forgotten && m.reachedThree > 0 { // Any order before the oldest may have been such a delete.
		m.doubtFrozenBy(r, m.oldest, model.AllTime())
	}
}

// doubtFrozenBy stops vouching for the windows of a span that may have been frozen when an order came.
func (m *mending) doubtFrozenBy(r *Tier, order *logpb.Order, span model.Span) {
	if expired := m.expiredBy(r.Source, order.Index, order.At); expired != spans.Nowhere && expired.Overlaps(span) {
		for _, frozen := range slices.Collect(r.windows.FrozenWithin(spans.Clip(expired, span))) {
			m.markShort(r, frozen)
		}
	}
}

// recallExpiries is for the raw tables that were forgotten once all of their rows had expired, and were not dropped since.
// Where the runs do not reach back, the order that cleared the retention tells how far that may have gone.
func (m *mending) recallExpiries() {
	oldest := uint64(math.MaxUint64)
	for run := range m.Runs() {
		if oldest = run.Index; run.Kind == jobs.Retention && len(slices.Collect(m.Table(run.Table).expired.Gaps(spans.Of(run), 1))) > 0 {
			m.recallExpiry(run.Table, run.Index, spans.Through(run.MaxTime))
		}
	}
	if m.ForgottenRuns() == 0 {
		return
	}
	for order := range m.Orders() {
		if order.GetClear() == jobs.Retention && !m.keptSince(order.Table, order.Index) {
			m.recallExpiry(order.Table, order.Index, m.expiredBy(order.Table, min(order.Index, oldest), order.At))
		}
	}
}

// recallExpiry records an expiry as older than any file, so that it hides nothing.
func (m *mending) recallExpiry(table string, index uint64, expired model.Span) {
	if expired == spans.Nowhere || m.droppedAfter(table, index) || m.Table(table).Rollup != nil || m.checkRoom(table) != nil {
		return
	}
	for _, unknown := range slices.Collect(m.Table(table).expired.Gaps(expired, 1)) {
		m.edit(table).expired.Put(spans.Stretch{Span: unknown, Index: 1})
	}
}

// keptSince reports whether a table still has an expiry or a file from before an index, and so has not been forgotten since.
func (m *mending) keptSince(table string, index uint64) bool {
	for expired := range m.Table(table).expired.Within(model.AllTime()) {
		if expired.Index < index {
			return true
		}
	}
	return hasFiles(earlier{m.env.Catalog, index}, table, model.AllTime())
}

// untraced returns the time up to which a table may have lost rows and been forgotten, or zero.
func (m *mending) untraced() int64 {
	switch {
	case m.env.Restored:
		return m.env.Clock.Latest()
	case m.forgotten && m.ForgottenRuns() > 0:
		return m.oldest.At
	}
	return 0
}

// guessGone gives a raw table every time at which there is a trace of its having lost rows.
func (m *mending) guessGone(t *Table) {
	if t.Rollup != nil {
		return
	}
	past := spans.Through(m.env.Clock.Latest())
	gone := spans.TimelineOf(t.expired.Spans(model.AllTime()))
	for r := range m.RollupsOf(t.Name) {
		if m.forgotten { // A file may have been lost there.
			gone.AddAll(r.windows.Frozen().Spans(past))
		}
		counted, _ := r.counted(model.AllTime()) // A drop takes the points of the future too.
		gone.AddAll(r.windows.Old().Short.Spans(counted))
		gone.AddAll(r.windows.Old().Lapsed.Spans(counted))
	}
	for _, order := range m.given[t.Name] {
		if lost := order.GetLost(); lost != nil {
			gone.Add(jobs.SpanOfInput(lost))
		}
	}
	m.edit(t.Name).gone = gone
}

// guessWhole keeps a window whole if its source still lacks nothing, or if the whole chain was in place before any of
// its rows could go. One that the target's own retention has taken may have been made again from a part.
func (m *mending) guessWhole(r *Tier) {
	m.grant(r, model.AllTime())
	r.windows.Old().Whole.Add(model.Span{Min: m.watchedFrom(r), Max: math.MaxInt64})
	*r.windows.Old().Taken = spans.TimelineOf(m.Table(r.Into).expired.Spans(model.AllTime()))
	for _, lacking := range []*spans.Timeline{r.windows.Old().Taken, r.windows.Old().Lapsed} {
		for span := range lacking.Spans(model.AllTime()) {
			r.windows.Old().Whole.Cut(r.align(span))
		}
	}
	for short := range r.windows.Old().Short.Spans(model.AllTime()) {
		m.withhold(r, short)
	}
	*r.windows.Old().Short, *r.windows.Old().Lapsed = spans.Timeline{}, spans.Timeline{}
}

// watchedFrom returns the first window of a rollup that no table below it can have lost a row of before the chain was set.
func (m *mending) watchedFrom(r *Tier) int64 {
	var last *logpb.Policy
	for below := range m.chain(r.Into) {
		if below.Index > last.GetIndex() {
			last = below.Policy
		}
	}
	lost := spans.Nowhere
	for below := range m.chain(r.Into) {
		lost = spans.Hull(lost, m.expiredBy(below.Source, last.Index, last.At))
		for _, order := range m.given[below.Source] {
			if file := order.GetLost(); file != nil && order.Index < last.Index {
				lost = spans.Hull(lost, jobs.SpanOfInput(file))
			}
		}
	}
	if lost == spans.Nowhere {
		return math.MinInt64
	}
	return spans.Plus(spans.Window(lost.Max, r.Window).Max, 1)
}

// redactOldWidened keeps closed the windows that a widened delete has emptied, as level 3 did.
func (m *mending) redactOldWidened(r *Tier) {
	for below := range m.chain(r.Into) {
		for _, order := range m.given[below.Source] {
			m.redactWidened(r, order.GetDelete().GetCut(), spans.Of(order.GetDelete()))
		}
	}
}

// thawEmpty opens the frozen windows that have no row to protect, such as the present and the future after a drop,
// and has the points counted that were saved in them. A restore may have frozen others for the sake of a delete.
func (m *mending) thawEmpty(r *Tier) {
	files := m.env.Catalog
	if m.env.Restored && m.reachedThree != m.env.At.Index {
		deleted := m.deletedFrom(r)
		for windows := range deleted.Spans(spans.Through(spans.Window(m.env.Clock.Wall, r.Window).Min - 1)) {
			r.windows.Old().Redacted.AddAll(r.windows.Frozen().Spans(windows))
		}
	}
	var kept, empty spans.Timeline
	if rows := m.shown(files, r.Into, model.AllTime()); rows != spans.Nowhere {
		kept.Add(r.align(rows))
	}
	empty.AddAll(kept.Gaps(model.AllTime(), 1))
	for short := range m.shortWithin(r, model.AllTime()) {
		empty.AddAll(slices.Values(m.bare(files, r.Into, short, r.Window)))
	}
	for redacted := range r.windows.Redacted().Spans(model.AllTime()) {
		empty.Cut(redacted)
	}
	for span := range empty.Spans(model.AllTime()) {
		for _, thawed := range r.windows.Old().Frozen.Cut(span) {
			if waiting := m.shown(files, r.Source, thawed.Span); waiting != spans.Nowhere {
				m.mark(r, changeAt(waiting, m.env), m.env)
			}
		}
	}
}

// deletedFrom returns the windows that a delete on a rollup itself may have named.
func (m *mending) deletedFrom(r *Tier) (windows spans.Timeline) {
	if m.forgotten {
		windows.Add(model.AllTime())
	}
	for _, order := range m.given[r.Into] {
		if d := order.GetDelete(); d != nil {
			windows.Add(r.align(spans.Of(d)))
		}
	}
	return windows
}

// remakeTaken has the windows made again, in all series, that have got rows or late points since the target's own retention took them.
func (m *mending) remakeTaken(r *Tier) {
	t := m.Table(r.Into)
	for expired := range t.expired.Spans(model.AllTime()) {
		for _, waiting := range slices.Collect(r.windows.Dirty().Spans(expired)) {
			m.mark(r, changeAt(waiting, m.env), m.env)
		}
		for file := range t.visible(m.env.Catalog, r.Into, expired) {
			span := r.align(spans.Clip(file.Span, expired))
			r.windows.Old().Taken.Cut(span)
			m.mark(r, changeAt(span, m.env), m.env)
		}
	}
}
