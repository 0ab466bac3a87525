package tables

import (
	"math"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// admit refuses a file that has already expired.
func (s level2) admit(add, _ []model.File, env jobs.Env) error {
	for name, files := range byTable(add) {
		cutoff := s.Table(name).cutoff(env.Clock)
		for i := range files {
			if files[i].Span.Max < cutoff {
				return model.Refuse(model.Precondition, "file %s has already expired: it ends at %s, and table %q keeps nothing before %s",
					files[i].ID, spans.FormatTime(files[i].Span.Max), name, spans.FormatTime(cutoff))
			}
		}
	}
	return nil
}

// record notes a change that has been applied to the catalog. Nothing says that a client's swap
// keeps the same rows, so unlike a compaction it changes the inputs of its windows.
func (s level2) record(add, remove []model.File, env jobs.Env) {
	for _, changed := range [][]model.File{add, remove} {
		for name, files := range byTable(changed) {
			if s.Table(name).Rollup == nil {
				continue
			}
			t := s.edit(name)
			marked := t.markDirty(files[0].Span, env.At.Index, env.Clock.Wall)
			for i := range files {
				if !marked.Covers(files[i].Span) {
					marked = t.markDirty(files[i].Span, env.At.Index, env.Clock.Wall)
				}
			}
		}
	}
	s.countUncounted(add)
}

// countUncounted notes the files that reach into frozen windows, as a backfill may once retention
// has been lengthened. They are saved, but nothing tells which of their rows the rollup holds.
func (s level2) countUncounted(add []model.File) {
	for name, files := range byTable(add) {
		for i := range files {
			if t := s.Table(name); t.frozen.Len() > 0 && t.frozen.Overlaps(spans.Align(files[i].Span, t.Rollup.Window)) {
				s.edit(name).Uncounted++
			}
		}
	}
}

func (t *level2Table) cutoff(clock jobs.Clock) int64 {
	if t.Retention == nil {
		return math.MinInt64
	}
	cutoff := Cutoff(t.Retention, clock.Now)
	if t.Rollup != nil {
		if expiring := spans.Window(cutoff-1, t.Rollup.Window); t.frozen.Overlaps(expiring) {
			cutoff = spans.Plus(expiring.Max, 1)
		}
	}
	return cutoff
}

// lose makes a lost rollup again. The rollup of lost raw data is frozen: it is the better record.
func (s level2) lose(lost []model.File, env jobs.Env) {
	for _, file := range lost {
		if source := s.feeder(s.Table(file.Table)); source != nil {
			s.edit(source.Name).markDirty(file.Span, env.At.Index, env.Clock.Wall)
		}
	}
	for _, file := range lost {
		if s.Table(file.Table).Rollup != nil {
			s.freezeLanded(s.edit(file.Table), file.Span, env.At.Index)
		}
	}
}

// freezeLanded freezes the windows of a span whose rollups are current, joined to those just before.
func (s level2) freezeLanded(t *level2Table, span model.Span, index uint64) {
	for landed := range s.current(t, spans.Align(span, t.Rollup.Window)) {
		if before, found := t.frozen.Last(landed.Min); found && spans.Plus(before.Max, 1) >= landed.Min {
			landed = spans.Hull(landed, before.Span)
		}
		t.frozen.Put(spans.Stretch{Span: landed, Index: index})
	}
}
