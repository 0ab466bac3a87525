package jobs

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Erasures yields the users' deletes that have not finished, and then the latest that have, each newest
// first. A delete has finished once no live file of any table holds or counts its rows.
func (v *View) Erasures() iter.Seq[*logpb.Erasure] {
	return func(yield func(*logpb.Erasure) bool) {
		for _, erasure := range slices.Backward(v.erasures) {
			if !yield(erasure) {
				return
			}
		}
		backward[logpb.Erasure](&v.erased)(yield)
	}
}

// OpenErasures returns the deletes that have not finished, oldest first. The caller must not change them.
func (v *View) OpenErasures() []*logpb.Erasure { return v.erasures }

func partOf(erasure *logpb.Erasure, table string) int {
	return slices.IndexFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return part.Table == table })
}

// amendErasures changes one table's part in the open erasures that match.
func (s *State) amendErasures(table string, match func(*logpb.RowDelete) bool, amend func(*logpb.Erasure_Part)) {
	s.erasures = slices.Clone(s.erasures)
	for i, erasure := range s.erasures {
		if !match(erasure.Delete) {
			continue
		}
		if part := partOf(erasure, table); part >= 0 {
			s.erasures[i] = proto.CloneOf(erasure)
			amend(s.erasures[i].Parts[part])
		}
	}
}

// rowsUntil bounds the times of the rows that a delete takes. Its span may have no end, and a restore that undoes it
// once its objects have gone has nothing else to tell where points were lost. Those that await take-back may be of any time.
func (s *State) rowsUntil(table string, span model.Span, env Env) int64 {
	if s.trusting || s.uncheckedUntil != 0 && !s.restoring {
		return 0
	}
	if span.Min = max(span.Min, env.Clock.Wall); span.Min > span.Max {
		return env.Clock.Wall
	}
	return max(env.Clock.Wall, filed(env.Catalog, table, span).Max)
}

// noteOvertaken extends that bound to the files which were added after a delete, and are subject to it.
func (s *State) noteOvertaken(add []model.File) {
	for _, file := range add {
		for i := len(s.erasures) - 1; file.AsOf != 0 && i >= 0 && s.erasures[i].Delete.Index > file.AsOf; i-- {
			erasure := s.erasures[i]
			if erasure.Table == file.Table && SpanOf(erasure.Delete).Overlaps(file.Span) && erasure.RowsUntil != 0 && erasure.RowsUntil < file.Span.Max {
				s.erasures = slices.Clone(s.erasures)
				s.erasures[i] = proto.CloneOf(erasure)
				s.erasures[i].RowsUntil = file.Span.Max
			}
		}
	}
}

// keepErased records that windows which still count deleted rows have been frozen, as only a loss does. The
// rollups above are made from them, and so count those rows too.
func (s *State) keepErased(table string, span model.Span, env Env) {
	for _, r := range slices.AppendSeq([]*Tier{s.Table(table).Rollup}, s.above(table)) {
		s.amendErasures(r.Into, func(d *logpb.RowDelete) bool { return SpanOf(d).Overlaps(span) }, func(part *logpb.Erasure_Part) { part.Kept = true })
	}
	s.finishErasures(table, env)
}

// finishErasures closes the erasures that were waiting only for a table.
func (s *State) finishErasures(table string, env Env) {
	if len(s.erasures) == 0 {
		return
	}
	s.erasures = without(s.erasures, func(erasure *logpb.Erasure) bool {
		if partOf(erasure, table) < 0 || s.WaitsFor(erasure) != "" {
			return false
		}
		erasure = proto.CloneOf(erasure)
		erasure.Finished, erasure.FinishedAt, erasure.Tombstones = env.At.Index, max(env.Clock.Wall, env.Clock.Now), s.tombstones.end
		if s.sweep.Shown > erasure.FinishedAt {
			erasure.Shown = s.sweep.Shown
		}
		s.erased.pushMessage(erasure, maxErased)
		return true
	})
}

// WaitsFor names a table in which an open erasure has work left: a pending delete, a window to make again,
// the old rows of such a window in a file that it shares with others, or an older job that may copy them.
func (v *View) WaitsFor(erasure *logpb.Erasure) string {
	remade := slices.ContainsFunc(erasure.Parts, (*logpb.Erasure_Part).GetRemade)
	for _, part := range erasure.Parts {
		t, span := v.Table(part.Table), SpanOf(erasure.Delete)
		if t.Rollup != nil {
			if span = t.Rollup.align(span); remade && t.Rollup.owes(span) {
				return part.Table
			}
		}
		if v.mayCopy(part.Table, span, erasure.Delete.Index) {
			return part.Table
		}
		for _, d := range t.deletesAfter(erasure.Delete.Index - 1) {
			if d.Index == erasure.Delete.Index || remade && d.Record.Erases && d.Span.Overlaps(span) {
				return part.Table
			}
			if !remade {
				break
			}
		}
	}
	return ""
}

// mayCopy reports whether a job that opened before an index may still upload rows of a table's span.
func (v *View) mayCopy(table string, span model.Span, before uint64) bool {
	for _, job := range v.open {
		if job.Index >= before {
			break
		}
		if len(job.Outputs) > 0 && written(job) == table && SpanOf(job).Overlaps(span) {
			return true
		}
	}
	return false
}

// written names the table whose files a job changes.
func written(job *logpb.Job) string { return cmp.Or(job.Into, job.Table) }
