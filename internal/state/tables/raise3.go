package tables

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Raise turns the mirror into the state itself, as the cluster reaches level 3. It hides no row and
// removes no file. Where the old rules kept too little to tell, a window counts as short, so that no
// answer calls it whole.
//
// The jobs that are open were planned under the old rules: a rollup can no longer land, and the
// others are judged by the new.
func (s *State) Raise(env jobs.Env) {
	if !s.early {
		return
	}
	old := s.old.Sorted()
	s.early, s.old = false, cow.Directory[level2Table]{}
	s.tables.Freeze()
	s.jobs.ForgetSetbacks(func(b *logpb.Setback) bool { return b.Job.Kind == jobs.Rollup })
	// Each step needs the one before it done for all tables, since it follows their chains.
	for _, step := range []func(*level2Table, jobs.Env){s.convertGrain, s.convertTarget, s.convertEmptyTarget, s.guessWindows, s.alignFrozen, s.guessMissed, s.convertDeletes} {
		for _, t := range old {
			step(t, env)
		}
	}
	slices.SortStableFunc(s.erasures, func(a, b *logpb.Erasure) int { return cmp.Compare(a.Delete.Index, b.Delete.Index) })
	for _, t := range old {
		s.tidy(t.Name, env)
	}
}

func (s *State) convertGrain(t *level2Table, _ jobs.Env) {
	s.edit(t.Name).Grain = time.Duration(s.Table(t.Name).Rollup.window())
}

// convertTarget gives a record to a table that holds the rows of a rollup which was cleared, or was
// replaced by another. One that also holds raw rows stays a raw table, so that it goes on taking writes.
func (s *State) convertTarget(t *level2Table, env jobs.Env) {
	if t.source == "" {
		return
	}
	if linked := holdsRollups(env.Catalog, t.Name) && s.linkCleared(t, env); !linked && s.mixes(t.Name, env.Catalog) {
		s.mixed = append(s.mixed, t.Name)
	}
}

// convertEmptyTarget does the same for one whose rows have all gone, since a delete reaches the rollups
// above it only through it. Raise forgets it again if there are none.
func (s *State) convertEmptyTarget(t *level2Table, env jobs.Env) {
	if t.source != "" && !hasFiles(env.Catalog, t.Name, model.AllTime()) {
		s.linkCleared(t, env)
	}
}

func (s *State) linkCleared(t *level2Table, env jobs.Env) bool {
	policy := &logpb.Policy{Kind: jobs.Rollup, Into: t.Name, Window: t.grain, Index: env.At.Index, At: env.Clock.Wall}
	if s.Table(t.Name).Rollup != nil || holdsRaw(env.Catalog, t.Name) || s.checkChain(t.source, policy) != nil {
		return false
	}
	s.link(t.source, policy).Cleared = true
	return true
}

// guessWindows stands in for the windows that the old rules forgot when a rollup was cleared. They are
// dirty where the source has all of its rows. Elsewhere they are frozen, and may lack what came since.
func (s *State) guessWindows(t *level2Table, env jobs.Env) {
	r := s.Table(t.Name).Rollup
	if r == nil || !r.Cleared {
		return
	}
	since := model.Span{Min: math.MaxInt64, Max: math.MaxInt64}
	for _, tier := range slices.AppendSeq([]*Tier{r}, s.above(t.Name)) {
		if extent, found := env.Catalog.Extent(tier.Into); found {
			since.Min = min(since.Min, extent.Min)
		}
	}
	for expired := range s.Table(r.Source).expired.Within(model.AllTime()) {
		s.windowsOf(r).Old().Frozen.Add(r.align(expired.Span))
		if expired.Overlaps(since) {
			s.markShort(r, spans.Clip(expired.Span, since))
		}
	}
	s.markData(r, model.AllTime(), env)
	if extent, found := env.Catalog.Extent(t.Name); found && env.Restored { // A restore may have lost raw rows anywhere.
		s.freeze(r, spans.Clip(r.align(extent), spans.Through(spans.Window(env.Clock.Wall, r.Window).Min-1)), env)
	}
}

// alignFrozen freezes whole windows where the old rules froze any that a span touched. They could also
// freeze one that waited for the rollup below it, and they counted the files that were added to frozen
// windows without saying where. Unless all of those files are still there, it could be anywhere.
func (s *State) alignFrozen(t *level2Table, env jobs.Env) {
	if t.Rollup == nil {
		return
	}
	r := s.edit(t.Rollup.Into).Rollup
	*r.windows.Old().Frozen = spans.Timeline{}
	var found uint64
	for frozen := range t.frozen.Within(model.AllTime()) {
		span := r.align(frozen.Span)
		s.freeze(r, span, env)
		if t.Uncounted == 0 {
			continue
		}
		for file := range env.Catalog.AddedAfter(t.Name, frozen.Index) {
			if file.Span.Overlaps(span) {
				s.markShort(r, spans.Clip(file.Span, span))
				found++
			}
		}
	}
	if found < t.Uncounted {
		for frozen := range t.frozen.Within(model.AllTime()) {
			s.markShort(r, frozen.Span)
		}
	}
}

// guessMissed marks what a rollup lacks because it began after rows of its source had expired. The old rules
// froze every later expiry, and kept no record of those.
func (s *State) guessMissed(t *level2Table, env jobs.Env) {
	if t.Rollup == nil {
		return
	}
	r := s.Table(t.Rollup.Into).Rollup
	for expired := range t.expired.Within(model.AllTime()) {
		for _, missed := range slices.Collect(r.windows.Frozen().Gaps(expired.Span, r.Window)) {
			s.missExpired(r, missed, env)
		}
	}
}

// convertDeletes opens an erasure for each pending delete of a user. Under the old rules it reaches a
// rollup only through the windows that it made dirty, so it waits for those, and leaves the others be.
func (s *State) convertDeletes(t *level2Table, env jobs.Env) {
	for _, d := range t.Deletes {
		if d.Record.Revision {
			continue
		}
		erasure := &logpb.Erasure{Table: t.Name, Delete: d.Record, Parts: []*logpb.Erasure_Part{{Table: t.Name}}}
		for r := range s.above(t.Name) {
			part, span := &logpb.Erasure_Part{Table: r.Into}, r.align(d.Span)
			for below := range s.chain(r.Into) {
				part.Kept = part.Kept || s.keeps(r, below, span, env.Catalog)
				if below.Source == t.Name {
					break
				}
			}
			for _, waiting := range slices.Collect(r.windows.Dirty().Within(span)) {
				s.remake(r, spans.Clip(waiting.Span, span), env)
				part.Remade = !r.Cleared
			}
			erasure.Parts = append(erasure.Parts, part)
		}
		s.erasures = append(s.erasures, erasure)
	}
}

// keeps reports whether a rollup has rows in a span that will never be made again, because one at or
// below it is cleared or frozen there.
func (s *State) keeps(r, below *Tier, span model.Span, files jobs.Lister) bool {
	fixed := []model.Span{span}
	if !below.Cleared {
		fixed = slices.Collect(below.windows.FrozenWithin(span))
	}
	return slices.ContainsFunc(fixed, func(windows model.Span) bool { return hasFiles(files, r.Into, windows) })
}
