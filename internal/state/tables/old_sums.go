package tables

import "github.com/tidewell-grid/keelson/internal/state/jobs"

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
