package jobs

import (
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// markDirty raises the input index of the windows that a span touches, unless they are frozen. It
// returns those windows.
func (t *Table) markDirty(span model.Span, index uint64, wall int64) model.Span {
	span = align(span, t.Rollup.Window)
	if t.dirty.isHot(span) {
		t.dirty.put(Stretch{span, index, min(wall, t.dueAt(t.dirty.hot))})
		return span
	}
	if t.dirty.len() >= maxStretches {
		span = t.joinNeighbours(span)
	}
	for thawed := range t.frozen.gaps(span, t.Rollup.Window) {
		since := wall
		for old := range t.dirty.within(thawed) {
			since = min(since, t.dueAt(old))
		}
		t.dirty.put(Stretch{thawed, index, since})
	}
	return span
}

// joinNeighbours widens a span until marking it adds no stretch. The clean windows that it takes
// in are rolled up once more, which costs time and nothing else.
func (t *Table) joinNeighbours(span model.Span) model.Span {
	for _, end := range []int64{span.Min, span.Max} {
		neighbour, found := t.dirty.last(end)
		if !found {
			neighbour, _ = t.dirty.first(model.AllTime())
		}
		span = Hull(span, neighbour.Span)
	}
	return span
}

// dueAt is when the first window of a dirty stretch became due, or will.
func (t *Table) dueAt(s Stretch) int64 {
	return max(s.since, plus(plus(Window(s.Min, t.Rollup.Window).Max, 1), t.Rollup.Delay))
}

// dueThrough is the end of the last window that is due.
func (t *Table) dueThrough(wall int64) int64 {
	return plus(Window(plus(wall, -t.Rollup.Delay), t.Rollup.Window).Min, -1)
}

// Due yields, in order, the stretches of windows from an instant on that are due for a rollup.
func (t *Table) Due(from, wall int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		if t.Rollup == nil {
			return
		}
		due := model.Span{Min: Window(from, t.Rollup.Window).Min, Max: t.dueThrough(wall)}
		for s := range t.dirty.within(due) {
			if due.Min > due.Max || !yield(Clip(s.Span, due)) {
				return
			}
		}
	}
}

// LatestDue returns the newest window that is due for a rollup.
func (t *Table) LatestDue(wall int64) (model.Span, bool) {
	if t.Rollup == nil {
		return model.Span{}, false
	}
	through := t.dueThrough(wall)
	s, found := t.dirty.last(through)
	return Window(min(s.Max, through), t.Rollup.Window), found
}

// InputIndex is the last change to the windows of a span that no rollup has read. It is zero if
// their rollups are current.
func (t *Table) InputIndex(span model.Span) (index uint64) {
	for s := range t.dirty.within(span) {
		index = max(index, s.Index)
	}
	return index
}

// rollupLate is how long the oldest due window has waited.
func (t *Table) rollupLate(now int64) time.Duration {
	oldest := now
	for s := range t.dirty.within(Through(now)) {
		oldest = min(oldest, t.dueAt(s))
	}
	return time.Unix(0, now).Sub(time.Unix(0, oldest))
}

// FrozenRollups names the tables whose rollups a change to a span of this one can no longer reach.
func (v *View) FrozenRollups(table string, span model.Span) (frozen []string) {
	for t := v.Table(table); t.Rollup != nil; t = v.Table(t.Rollup.Into) {
		span = align(span, t.Rollup.Window)
		if len(frozen) > 0 || t.frozen.overlaps(span) {
			frozen = append(frozen, t.Rollup.Into)
		}
	}
	return frozen
}

// checkRollup holds when a rollup is intended and again when it lands.
func (s *State) checkRollup(job *logpb.Job) error {
	if err := s.checkPolicy(job); err != nil {
		return err
	}
	t, span := s.Table(job.Table), SpanOf(job)
	switch {
	case align(span, t.Rollup.Window) != span:
		return model.Refuse(model.Invalid, "the rollup does not cover whole windows")
	case t.frozen.overlaps(span):
		return model.Refuse(model.Conflict, "the window at %s is frozen", FormatTime(span.Min))
	case t.InputIndex(span) == 0:
		return model.Refuse(model.Conflict, "the window at %s has already landed for its inputs", FormatTime(span.Min))
	}
	return nil
}

// landRollup replaces the earlier rollup rows of the job's windows in one step.
//
// A window that changed after the job read it stays dirty, and the job lands all the same: under a
// steady trickle of late data, a job that had to be current would never land. No input index lands
// twice, since one job at a time holds a window and each reads at least what made it dirty.
func (s *State) landRollup(job *logpb.Job, result *logpb.JobResult, env Env) error {
	if err := s.checkRollup(job); err != nil {
		return err
	}
	if result.InputIndex < job.InputIndex || result.InputIndex >= env.At.Index {
		return model.Refuse(model.Conflict, "the rollup read input index %d, but was intended for %d", result.InputIndex, job.InputIndex)
	}
	into, span := s.Table(job.Table).Rollup.Into, SpanOf(job)
	add, err := outputFiles(job, result, into, func(f *model.File) bool { return f.Shard == model.RollupShard && span.Covers(f.Span) })
	if err != nil {
		return err
	}
	remove, more := earlierRollups(env.Catalog, into, span)
	if more {
		hide := &logpb.RowDelete{Id: job.Id, MinTime: span.Min, MaxTime: span.Max, Shard: new(model.RollupShard), Revision: true}
		if err := s.addDelete(into, hide, env); err != nil {
			return err
		}
	}
	env.Catalog.Swap(add, remove)
	s.Record(add, remove, env.At, env.Clock)

	t := s.edit(job.Table)
	for _, changed := range t.dirty.cut(span) {
		if changed.Index > result.InputIndex {
			t.dirty.put(Stretch{changed.Span, changed.Index, job.At})
		}
	}
	if result.Inputs > 0 || len(remove) > 0 || more {
		s.recordRun(job, env, &logpb.Run{MinTime: span.Min, MaxTime: span.Max, InputIndex: result.InputIndex, Files: result.Inputs, Bytes: totalBytes(add)})
	}
	return nil
}

// earlierRollups returns the rollup files that lie within a span, and whether other files hold
// rows of it too: those that compaction merged with other windows, or those beyond MaxFiles.
func earlierRollups(catalog Catalog, table string, span model.Span) (whole []model.File, more bool) {
	for file := range catalog.Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: span}) {
		if len(whole) == MaxFiles {
			return whole, true
		}
		if span.Covers(file.Span) {
			whole = append(whole, file)
		} else {
			more = true
		}
	}
	return whole, more
}

// checkTarget refuses a rollup policy under which rows would be counted twice or in the wrong window.
func (s *State) checkTarget(table string, policy *logpb.Policy, env Env) error {
	for next := policy.Into; next != ""; next = s.Table(next).Rollup.GetInto() {
		if next == table {
			return model.Refuse(model.Invalid, "rolling %q up into %q would form a cycle", table, policy.Into)
		}
	}
	fed := func(t *Table) bool {
		return t.source != "" && (s.Table(t.source).Rollup.GetInto() == t.Name || hasFiles(env.Catalog, t.Name, model.AllTime()))
	}
	from, into, window := s.Table(table), s.Table(policy.Into), time.Duration(policy.Window)
	switch {
	case fed(into) && into.source != table:
		return model.Refuse(model.Precondition, "table %q holds the rollups of %q; choose another", into.Name, into.source)
	case into.source == table && policy.Window%into.grain != 0 && hasFiles(env.Catalog, into.Name, model.AllTime()):
		return model.Refuse(model.Precondition, "table %q holds windows of %s, which cannot be split into windows of %s; roll up into a new table",
			into.Name, time.Duration(into.grain), window)
	case fed(from) && policy.Window%from.grain != 0:
		return model.Refuse(model.Precondition, "table %q holds windows of %s, and %s is not a multiple of that", table, time.Duration(from.grain), window)
	case into.Rollup != nil && into.Rollup.Window%policy.Window != 0:
		return model.Refuse(model.Precondition, "table %q is itself rolled up by %s, which is not a multiple of %s", into.Name, time.Duration(into.Rollup.Window), window)
	case from.frozenUnder(policy, env.Catalog).overlaps(Window(env.Clock.Wall, policy.Window)):
		return model.Refuse(model.Precondition, "table %q holds rollups of rows that have expired from the present window of %s, which could take no more writes; roll up into a new table",
			into.Name, window)
	}
	return s.checkRoom(policy.Into)
}

func hasFiles(catalog Catalog, table string, span model.Span) bool {
	for range catalog.Files(model.Selection{Table: table, Span: span}) {
		return true
	}
	return false
}

// restartRollup makes every window of a new policy dirty. That is one stretch however many files
// there are: the planner finds the windows that hold data.
func (s *State) restartRollup(t *Table, env Env) {
	into := s.edit(t.Rollup.Into)
	into.source, into.grain = t.Name, t.Rollup.Window
	t.dirty, t.frozen, t.Uncounted = newTimeline(), *t.frozenUnder(t.Rollup, env.Catalog), 0
	t.markData(model.AllTime(), env)
}

// frozenUnder returns what a new rollup policy must leave alone: the frozen or expired spans of which
// its target holds rollups. Any other window is rolled up from the rows that it has left.
func (t *Table) frozenUnder(policy *logpb.Policy, catalog Catalog) *timeline {
	frozen := newTimeline()
	for _, s := range slices.AppendSeq(slices.Collect(t.frozen.within(model.AllTime())), t.expired.within(model.AllTime())) {
		if last := Window(s.Max, policy.Window); last.Min > s.Min && !hasFiles(catalog, policy.Into, last) {
			s.Max = last.Min - 1
		}
		if hasFiles(catalog, policy.Into, align(s.Span, policy.Window)) {
			frozen.put(s)
		}
	}
	return &frozen
}

// InRollup reports whether a table is rolled up, or is the target of a rollup.
func (v *View) InRollup(table string) bool {
	t := v.Table(table)
	return t.Rollup != nil || v.feeder(t) != nil
}

// feeder returns the table that is rolled up into this one, or nil.
func (v *View) feeder(t *Table) *Table {
	if source := v.Table(t.source); source.Rollup != nil && source.Rollup.Into == t.Name {
		return source
	}
	return nil
}

// current yields the parts of a span in which a table's rollup has nothing left to read. In a chain
// that includes the rows which the rollups before it have yet to deliver.
func (v *View) current(t *Table, span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		if t.Rollup == nil {
			yield(span)
		} else {
			v.yieldClean(t, span, t.Rollup.Window, yield)
		}
	}
}

func (v *View) yieldClean(t *Table, span model.Span, window int64, yield func(model.Span) bool) bool {
	if t == nil {
		return yield(span)
	}
	for clean := range t.dirty.gaps(span, window) {
		if !v.yieldClean(v.feeder(t), clean, window, yield) {
			return false
		}
	}
	return true
}

// markData makes a span dirty, as far as there are rows to roll up or rollups to revise.
func (t *Table) markData(span model.Span, env Env) {
	for _, name := range []string{t.Name, t.Rollup.Into} {
		if extent, found := env.Catalog.Extent(name); found && extent.Overlaps(span) {
			t.markDirty(Clip(extent, span), env.At.Index, env.Clock.Wall)
		}
	}
}
