package state

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// EncodeRaise returns the command that finishes an upgrade. It halts every member that does not
// support the level, so the caller must have checked that there is none.
func EncodeRaise(to level.Level) []byte {
	return mustEncode(&logpb.Command{Kind: &logpb.Command_Raise{Raise: &logpb.Raise{Level: uint32(to)}}})
}

// Convert raises a checkpoint or a backup that is too old to serve, to the oldest level that is served. That takes
// up the next index, so no entry of the old log may follow. It leaves any other state as it is.
func (s *State) Convert() {
	if s.Level().NeedsConversion() {
		s.Apply(Entry{Index: s.position.Index + 1, Term: s.position.Term, Data: EncodeRaise(level.Served)})
	}
}

// raise moves the state to a higher level. A second copy of the command changes nothing, and is no
// refusal, since its sender has what it asked for.
func (s *State) raise(to level.Level) {
	s.raiseUpToSix(min(to, level.Six))
	if s.Level() < min(to, level.Seven) {
		s.raiseToSeven()
	}
	if s.Level() < to {
		s.raiseToEight()
	}
}

// raiseUpToSix is the raise as the releases up to level 6 have it.
func (s *State) raiseUpToSix(to level.Level) {
	from, reachedThree := s.Level(), s.roster.Raised
	if s.Level() < level.Three {
		reachedThree = s.position.Index
	}
	s.roster = s.roster.RaisedTo(to, s.position.Index)
	s.jobs.SetLevel(s.Level())
	if s.Level() >= level.Three {
		s.jobs.Raise(s.env())
	}
	if s.Level() >= level.Four {
		s.jobs.RaiseToFour(reachedThree, s.catalog.Current().Tables(), s.env())
	}
	if from < level.Six && s.Level() >= level.Six {
		s.jobs.RecallDeletes(s.env())
		s.jobs.FindOldCopies(slices.Collect(s.catalog.Current().Tables()), s.env().Catalog)
	}
}
