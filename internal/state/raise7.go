package state

import "github.com/tidewell-grid/keelson/internal/level"

// raiseToSeven resolves, once, what older levels have left in a state of level 6.
func (s *State) raiseToSeven() {
	s.jobs.MarkOldDoubts(s.View().OldDoubts())
	s.jobs.RecordOldDeletes(chainedAfter(s.roster), s.env())
	s.roster = s.roster.RaisedTo(level.Seven, s.position.Index)
	s.jobs.SetLevel(level.Seven)
}
