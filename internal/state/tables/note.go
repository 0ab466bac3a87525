package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// MaxUnmerged bounds the tables that Unmerged names.
const MaxUnmerged = 256

// takeNote records what only a writer's executor could tell.
func (s *State) takeNote(note *logpb.JobsCommand_Note, env jobs.Env) error {
	if note.TableCopy != nil {
		return s.garbage.NoteTableCopy(note.TableCopy, env.At.Index)
	}
	if len(note.Foreign) > 0 {
		if err := s.announceForeign(note.Foreign, note.Change); err != nil {
			return err
		}
	}
	if note.Originals != nil {
		s.garbage.ForgetOriginals(note.Originals)
	}
	if note.Settled != nil {
		s.garbage.Settle(note.Settled)
	}
	if note.Unchecked != "" && s.WouldNameUnmerged(note.Unchecked) {
		s.unmerged = append(slices.Clip(s.unmerged), note.Unchecked)
	}
	return nil
}

// Unmerged names tables whose latest merge was refused, since no writer could check it.
func (v *View) Unmerged() []string { return v.unmerged }

// WouldNameUnmerged reports whether the note of a refused merge would add a table to Unmerged.
func (v *View) WouldNameUnmerged(table string) bool {
	return len(v.unmerged) < MaxUnmerged && !slices.Contains(v.unmerged, table) && !v.Table(table).TrustsCompactors
}

func (s *State) forgetUnmerged(table string) {
	if slices.Contains(s.unmerged, table) {
		s.unmerged = cow.Without(s.unmerged, func(name string) bool { return name == table })
	}
}

// planTrust also takes the table out of Unmerged, either way. The next refusal puts it back.
func (v *View) planTrust(table string, trusted bool) (plan, error) {
	if v.Table(table).TrustsCompactors == trusted && !slices.Contains(v.unmerged, table) {
		return plan{}, nil
	}
	return plan{apply: func(s *State, env jobs.Env) {
		s.edit(table).TrustsCompactors = trusted
		s.forgetUnmerged(table)
		s.tidy(table, env)
	}}, v.checkRoom(table)
}
