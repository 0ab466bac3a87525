package jobs

import (
	"iter"
	"math"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Cutoff is the instant before which rows have expired under a retention policy.
func Cutoff(policy *logpb.Policy, now int64) int64 { return plus(now, -policy.Keep) }

// Bounds returns what a write to a table must respect: the instant before which it is refused as
// expired, which is math.MinInt64 without retention, and the rollup window, or zero. A window that
// has begun to expire and is frozen is refused whole, since its rollup could not count the write.
func (v *View) Bounds(table string, clock Clock) (cutoff int64, window time.Duration) {
	return v.Table(table).bounds(clock)
}

func (t *Table) bounds(clock Clock) (cutoff int64, window time.Duration) {
	window = time.Duration(t.Rollup.GetWindow())
	if t.Retention == nil {
		return math.MinInt64, window
	}
	cutoff = Cutoff(t.Retention, clock.Now)
	if window > 0 {
		if expiring := Window(cutoff-1, t.Rollup.Window); t.frozen.overlaps(expiring) {
			cutoff = plus(expiring.Max, 1)
		}
	}
	return cutoff, window
}

// Expirable yields the files that retention may drop, with the span that allows it: one that is
// past the cutoff and in which every rollup is current.
func (v *View) Expirable(t *Table, files Lister, now int64) iter.Seq2[model.Span, model.File] {
	return func(yield func(model.Span, model.File) bool) {
		if t.Retention == nil {
			return
		}
		for current := range v.current(t, Through(Cutoff(t.Retention, now)-1)) {
			for file := range files.Files(model.Selection{Table: t.Name, Span: current}) {
				if current.Covers(file.Span) && !yield(current, file) {
					return
				}
			}
		}
	}
}

// Late is how long the oldest due work of a policy has waited, by the caller's clock. It needs no
// leader, so it rises when there is none. Files that wait for a rollup count against the rollup.
func (v *View) Late(t *Table, kind Kind, files Lister, now time.Time) time.Duration {
	switch {
	case t.Policy(kind) == nil:
	case kind == Rollup:
		return t.rollupLate(now.UnixNano())
	default:
		for _, file := range v.Expirable(t, files, now.UnixNano()) {
			// A file is not due before its policy was set, or before it was made.
			due := max(plus(file.Span.Max, t.Retention.Keep), t.Retention.At, file.ID.Timestamp().UnixNano())
			return max(0, now.Sub(time.Unix(0, due)))
		}
	}
	return 0
}

// landRetention drops files, and expires the span that they covered.
//
// Expiring the span matters when a dropped file overrode a point of one that lives on: without it,
// the older value would return. It also freezes the span's windows.
func (s *State) landRetention(job *logpb.Job, result *logpb.JobResult, env Env) error {
	if err := s.checkPolicy(job); err != nil {
		return err
	}
	remove, err := inputFiles(env.Catalog, job.Table, result.Dropped)
	if err != nil || len(remove) == 0 {
		return err
	}
	t, span := s.Table(job.Table), HullOf(remove)
	if span.Max >= Cutoff(t.Retention, env.Clock.Now) {
		return model.Refuse(model.Conflict, "rows up to %s have not expired", FormatTime(span.Max))
	}
	current, found := s.currentAround(t, span)
	if !found {
		return model.Refuse(model.Conflict, "a rollup of the expired files is not current")
	}
	if err := s.swap(nil, remove, env); err != nil {
		return err
	}
	s.edit(job.Table).expire(span, current.Min, env.At.Index)
	s.recordRun(job, env, &logpb.Run{MinTime: span.Min, MaxTime: span.Max, InputIndex: job.Index, Files: uint64(len(remove)), Bytes: totalBytes(remove)})
	return nil
}

// currentAround returns the stretch of current rollups that ends with a span and covers it.
func (v *View) currentAround(t *Table, span model.Span) (model.Span, bool) {
	for current := range v.current(t, Through(span.Max)) {
		if current.Covers(span) {
			return current, true
		}
	}
	return model.Span{}, false
}

// expire joins a span to those that expired before it, so that there is seldom more than one. All
// that lies between is past the cutoff too, and it goes back no further than rollups are current.
func (t *Table) expire(span model.Span, currentFrom int64, index uint64) {
	if oldest, found := t.expired.first(Through(span.Min)); found {
		span.Min = max(oldest.Min, currentFrom)
	}
	t.expired.put(Stretch{Span: span, Index: index})
	if t.Rollup != nil {
		t.frozen.put(Stretch{Span: span, Index: index})
	}
}
