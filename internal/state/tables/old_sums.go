package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
)

// RemakeUpperTiers is for the raise to level 8. Earlier programs could land a rollup of a rollup with the sums of a job that never
// landed, and nothing tells which windows those are. So all are made again whose source is left.
func (s *State) RemakeUpperTiers(env jobs.Env) {
	var upper []string
	for t := range s.tables.All() {
		if t.Rollup != nil && !t.Rollup.Cleared && s.Table(t.Rollup.Source).Rollup != nil {
			upper = append(upper, t.Name)
		}
	}
	for _, table := range upper {
		s.makeAgain(s.Table(table).Rollup, env)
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
