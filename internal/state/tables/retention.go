package tables

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Cutoff is the instant before which rows have expired under a retention policy.
func Cutoff(policy *logpb.Policy, now int64) int64 { return spans.Plus(now, -policy.Keep) }

func (t *Table) cutoff(now int64) int64 {
	if t.Retention == nil {
		return math.MinInt64
	}
	return Cutoff(t.Retention, now)
}

// ExpiryGrain is the size of the windows by which a table expires: the widest of its own and its rollups'.
// A row of a rollup stands for its whole window, and a window that has lost a part of its raw rows can
// neither take a late point nor give up a deleted one.
func (v *View) ExpiryGrain(t *Table) int64 {
	grain := max(1, int64(t.Grain))
	if v.level >= level.Six && t.IsCopyOfRollup() {
		grain = int64(copiedWindow(t.Origin))
	}
	for r := range v.RollupsOf(t.Name) {
		if !r.Cleared {
			grain = max(grain, r.Window)
		}
	}
	return grain
}

// Past returns the whole windows of a table that a retention is past.
func (v *View) Past(t *Table, retention *logpb.Policy, now int64) model.Span {
	return spans.Through(spans.Plus(spans.Window(Cutoff(retention, now), v.ExpiryGrain(t)).Min, -1))
}

// Stranded yields the spans that an earlier retention has taken, and that the table's present one, if any, keeps.
// Files may still hold hidden rows there, which no expiry will drop.
func (v *View) Stranded(t *Table, now int64) iter.Seq[model.Span] {
	kept := model.AllTime()
	if t.Retention != nil {
		kept.Min = spans.Plus(v.Past(t, t.Retention, now).Max, 1)
	}
	return t.expired.Spans(kept)
}

// HasExpired reports whether a retention has ever taken rows of the table.
func (t *Table) HasExpired() bool { return t.expired.Len() > 0 }

// HasExpiredAll reports whether a retention has taken every instant of a span.
func (t *Table) HasExpiredAll(span model.Span) bool {
	for range t.expired.Gaps(span, 1) {
		return false
	}
	return true
}

// holders returns the rollups whose dirty windows keep a table's rows: those that have yet to read
// them, and those that have yet to deliver more.
func (v *View) holders(t *Table) []*Tier {
	above := slices.DeleteFunc(slices.Collect(v.RollupsOf(t.Name)), func(r *Tier) bool { return r.Cleared })
	return slices.AppendSeq(above, v.feeders(t.Name))
}

// expirableSpans yields, in order, the spans that retention may take now, outside of some that are spared.
//
// Where a table's rollups have windows of which none is a multiple of the others, a span's edge cuts one. That
// freezes all of it, so a span stops short of an edge whose cut windows still wait for rows from below.
func (v *View) expirableSpans(t *Table, now int64, spared spans.Timeline) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for span := range v.currentSpans(t, now, spared) {
			first, last := spans.Window(span.Min, v.ExpiryGrain(t)), spans.Window(span.Max, v.ExpiryGrain(t))
			if v.awaitsRows(t, last) {
				span.Max = spans.Plus(last.Min, -1)
			}
			if v.awaitsRows(t, first) {
				if v.trusting { // Its landing would reach back to that edge all the same.
					continue
				}
				span.Min = spans.Plus(first.Max, 1)
			}
			if span.Min <= span.Max && !yield(span) {
				return
			}
		}
	}
}

// currentSpans yields, in order, the spans that a table's retention is past, and in which no holder is dirty or
// awaits take-back.
func (v *View) currentSpans(t *Table, now int64, spared spans.Timeline) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		if t.Retention == nil {
			return
		}
		holders, grain := v.holders(t), v.ExpiryGrain(t)
		for span := range v.awaited(t).Gaps(v.Past(t, t.Retention, now), grain) {
			for span := range spared.Gaps(span, grain) {
				if !yieldCurrent(holders, span, grain, yield) {
					return
				}
			}
		}
	}
}

// awaitsRows reports whether rows have yet to be delivered to a table in a window of its rollups that a span touches.
func (v *View) awaitsRows(t *Table, span model.Span) bool {
	for below := range v.feeders(t.Name) {
		if below.windows.Dirty().Overlaps(v.touched(t, span)) {
			return true
		}
	}
	return false
}

// touched widens a span to the windows of each of a table's standing rollups.
func (v *View) touched(t *Table, span model.Span) model.Span {
	wide := span
	for r := range v.RollupsOf(t.Name) {
		if !r.Cleared {
			wide = spans.Hull(wide, r.align(span))
		}
	}
	return wide
}

func yieldCurrent(rollups []*Tier, span model.Span, grain int64, yield func(model.Span) bool) bool {
	if len(rollups) == 0 {
		return yield(span)
	}
	for current := range rollups[0].windows.Dirty().Gaps(span, grain) {
		if !yieldCurrent(rollups[1:], current, grain, yield) {
			return false
		}
	}
	return true
}

// Expirable yields the files that retention may drop, with the span that allows it.
func (v *View) Expirable(t *Table, files jobs.Lister, now int64) iter.Seq2[model.Span, model.File] {
	return func(yield func(model.Span, model.File) bool) {
		for span := range v.DueSpans(t, files, now) {
			for file := range files.Files(model.Selection{Table: t.Name, Span: span}) {
				if span.Covers(file.Span) && !yield(span, file) {
					return
				}
			}
		}
	}
}

// RetentionLate is how long a table's oldest expired file has waited, by the caller's clock. If that is for
// a late rollup, it returns that too.
func (v *View) RetentionLate(t *Table, files jobs.Lister, now time.Time) (late time.Duration, heldBy *Tier) {
	if t.Retention == nil {
		return 0, nil
	}
	for _, file := range v.Expirable(t, files, now.UnixNano()) {
		late = v.overdue(t, file.Span.Max, file.ID.Timestamp().UnixNano(), now)
		break
	}
	past := v.Past(t, t.Retention, now.UnixNano())
	for _, r := range v.holders(t) {
		waiting, found := r.windows.Dirty().First(v.touched(t, past))
		if !found {
			continue
		}
		if held, found := v.shows(files, t.Name, spans.Clip(spans.Align(v.touched(t, waiting.Span), v.ExpiryGrain(t)), past)); found {
			if wait := min(v.overdue(t, held.Min, waiting.Since, now), v.RollupLate(r, now)); wait > late {
				late, heldBy = wait, r
			}
		}
	}
	return late, heldBy
}

// RetentionAwaits is how long a table's oldest expired row has waited for take-back, by the caller's clock.
func (v *View) RetentionAwaits(t *Table, files jobs.Lister, now time.Time) time.Duration {
	if t.Retention == nil {
		return 0
	}
	past := v.Past(t, t.Retention, now.UnixNano())
	for span := range v.awaited(t).Spans(past) {
		if held, found := v.shows(files, t.Name, spans.Clip(spans.Align(span, v.ExpiryGrain(t)), past)); found {
			return v.overdue(t, held.Min, math.MinInt64, now)
		}
	}
	return 0
}

// overdue is how long ago a row of some time was to expire. Nothing is due before its policy was set, or before it was made.
func (v *View) overdue(t *Table, row, made int64, now time.Time) time.Duration {
	due := max(spans.Plus(spans.Window(row, v.ExpiryGrain(t)).Max, t.Retention.Keep), t.Retention.At, t.Retention.HidesUntil, t.released, made)
	return max(0, now.Sub(time.Unix(0, due)))
}

func (s *State) checkRetention(job *logpb.Job) error {
	if policy := s.Table(job.Table).Retention; policy == nil || policy.Index != job.Cause || policy.Paused {
		return errPolicyChanged(job)
	}
	return nil
}

// landRetention expires the job's windows, and drops files that lie within them.
//
// Expiring hides the rows that other files hold there. It also keeps an older value from returning when
// the file that overrode it goes. The span reaches as far back as it may, so that there is seldom more
// than one.
func (s *State) landRetention(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	if err := s.checkRetention(job); err != nil {
		return err
	}
	remove, err := jobs.InputFiles(env.Catalog, job.Table, result.Dropped)
	if err != nil {
		return err
	}
	t, span := s.Table(job.Table), spans.Of(job)
	if len(remove) > 0 {
		span = spans.Hull(span, jobs.HullOf(remove))
	}
	expired, err := s.expirableAround(t, span, env.Catalog, env.Clock.Now)
	if err != nil && len(remove) == 0 && s.veil(job.Table, env) {
		return nil
	} else if err != nil {
		return err
	}
	rows := s.rowsAt(env.Catalog, job.Table, expired)
	if err := s.swap(nil, remove, env); err != nil {
		return err
	}
	if len(remove) > 0 {
		s.noteHadRows(job.Table)
	}
	t = s.edit(job.Table)
	t.expired.Put(spans.Stretch{Span: expired, Index: env.At.Index})
	t.veiled.Cut(expired)
	s.noteExpiry(job.Table, expired)
	s.shed(job.Table, expired, rows, env)
	s.jobs.RecordRun(job, env, &logpb.Run{MinTime: span.Min, MaxTime: span.Max, InputIndex: job.Index, Files: uint64(len(remove)), Bytes: jobs.TotalBytes(remove)})
	s.veil(job.Table, env)
	s.forgetRewrites(job.Table, env)
	s.tidy(job.Table, env)
	return nil
}

// expirableAround returns the expirable span that covers another, and ends with its last window.
func (v *View) expirableAround(t *Table, span model.Span, files jobs.Lister, now int64) (model.Span, error) {
	if !v.Past(t, t.Retention, now).Covers(span) {
		return span, model.Refuse(model.Conflict, "rows up to %s have not expired", spans.FormatTime(span.Max))
	}
	candidates := v.expirableSpans(t, now, spans.Timeline{})
	if v.trusting {
		candidates = v.currentSpans(t, now, spans.Timeline{})
	} else if v.level >= level.Six { // A late point may have come since the job was planned.
		candidates = v.DueSpans(t, files, now)
	}
	for expirable := range candidates {
		if expirable.Covers(span) {
			return spans.Clip(expirable, spans.Through(spans.Window(span.Max, v.ExpiryGrain(t)).Max)), nil
		}
	}
	return span, model.Refuse(model.Conflict, "a rollup of the expired files is not current")
}
