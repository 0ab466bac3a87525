package state

import "github.com/tidewell-grid/keelson/internal/level"

// raiseToEight puts right, once, what level 7 has left wrong in a state, where that can be told.
func (s *State) raiseToEight() {
	s.jobs.RemakeUpperTiers(s.env())
	s.jobs.DoubtSpared(s.env())
	s.jobs.SurveyAgain(s.env())
	s.roster = s.roster.RaisedTo(level.Eight, s.position.Index)
	s.jobs.SetLevel(level.Eight)
	s.jobs.MendOpenOrders(s.env())
}
