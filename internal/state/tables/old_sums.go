package tables

import (
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// RemakeUpperTiers is for the raise to level 8. Earlier programs could land a rollup of a rollup with the sums of a job that never
// landed, and nothing tells which windows those are. So all are made again whose source is left.
//
// That is only a precaution, so it spoils no window that is not made again: one of a cleared rollup waits until that is set again.
func (s *State) RemakeUpperTiers(env jobs.Env) {
	var names []string
	for t := range s.tables.All() {
		names = append(names, t.Name)
	}
	s.remakeUpper(names, env)
	for _, record := range s.revocables {
		if record.Kind == kindDrop || record.Kind == kindReopen {
			s.amend(record.Index).HidOldSums = true
		}
	}
}

func (s *State) remakeUpper(tables []string, env jobs.Env) {
	for _, table := range tables {
		r := s.Table(table).Rollup
		if r == nil || s.Table(r.Source).Rollup == nil {
			continue
		}
		rows := s.shown(env.Catalog, table, model.AllTime())
		if rows == spans.Nowhere {
			continue
		}
		for _, kept := range slices.Collect(r.windows.Taken().Gaps(r.align(rows), r.Window)) {
			change := changeAt(kept, env)
			change.Precaution = true
			s.mark(s.Table(table).Rollup, change, env)
		}
	}
}

// unsettled yields the dirty parts of a span that a read must not call whole. A precaution counts only where it will soon be over,
// and the source can answer meanwhile.
func (v *View) unsettled(r *Tier, span model.Span) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for dirty := range r.windows.Dirty().Within(span) {
			parts := []model.Span{spans.Clip(dirty.Span, span)}
			switch {
			case dirty.Precaution && r.Cleared:
				continue
			case dirty.Precaution:
				parts = slices.Collect(v.Table(r.Source).veiled.Gaps(parts[0], r.Window))
			}
			for _, part := range parts {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// SurveyAgain is for the raise to level 8. The surveys of earlier programs left out the names that only veiled rows had.
func (s *State) SurveyAgain(env jobs.Env) {
	s.doubtSurveys(func(string) bool { return true }, env)
}

// DoubtSpared is for the raise to level 8. A delete from below level 7 that named a rollup has left its points in those beside it.
// Where their raw rows have gone, those windows become surplus, so that no query of the raw table shows the points again.
func (s *State) DoubtSpared(env jobs.Env) {
	for _, erasure := range slices.Collect(s.Erasures()) {
		var spared []string
		for table, repeat := range s.Spared(erasure, env.Catalog) {
			if repeat == nil && s.Table(table).Rollup != nil {
				spared = append(spared, table)
			}
		}
		for _, table := range spared {
			for _, frozen := range slices.Collect(s.Table(table).Rollup.windows.FrozenWithin(spans.Of(erasure.Record))) {
				s.markSurplus(s.Table(table).Rollup, frozen, windows.SeriesOf(erasure.Delete))
			}
		}
	}
}
