package state

import (
	"iter"

	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// commit applies a client's change, whole or not at all.
func (s *State) commit(encoded encodedChange) error {
	if err := checkFormat(encoded.format, s.Level()); err != nil {
		return err
	}
	change, takenBack, ok := s.decoder.change(encoded)
	if !ok {
		return model.Refuse(model.Invalid, "the change is malformed")
	}
	if s.decoder.part == FirstOfCopy && !s.follows() {
		if err := s.checkFirstOfCopy(change.Add); err != nil {
			return err
		}
	}
	err := s.commitDecoded(change, takenBack)
	if err == nil && s.decoder.part != NoCopy && len(change.Add) > 0 {
		s.jobs.NoteCopy(change.Add[0].Table, s.env())
	}
	return err
}

// checkFirstOfCopy refuses a table that has got rows since its node looked, as from the same copy begun twice.
func (s *State) checkFirstOfCopy(copies []model.File) error {
	if len(copies) > 0 && s.jobs.IsOccupied(jobFiles{s}, copies[0].Table) {
		return model.Refuse(model.Precondition, "table %q has got files meanwhile; copy into a new table", copies[0].Table)
	}
	return nil
}

func (s *State) commitDecoded(change model.Change, takenBack bool) error {
	if change.NotAfter != 0 && s.clock.Wall > change.NotAfter {
		return model.Refuse(model.Precondition, "the change was to be applied by %s, and it is %s", spans.FormatTime(change.NotAfter), spans.FormatTime(s.clock.Wall))
	}
	if !s.follows() {
		if err := change.Validate(); err != nil {
			return err
		}
	}
	for i := range change.Add {
		if err := s.checkUnused(change.Add[i].ID); err != nil {
			return err
		}
	}
	for i, named := range change.Remove {
		live, ok := s.catalog.Lookup(named.Table, named.ID, named.Span)
		if !ok {
			return model.Refuse(model.Conflict, "file %s is not live in table %q with that minTime and maxTime", named.ID, named.Table)
		}
		live.PendingDeletes, live.Expired = named.PendingDeletes, named.Expired
		change.Remove[i] = live
	}
	if err := s.jobs.CheckOrigins(change.Origins); err != nil {
		return err
	}
	env := s.env()
	env.TakenBack, env.Copied = takenBack, s.decoder.part != NoCopy
	if err := s.jobs.Admit(change.Add, change.Remove, env); err != nil {
		return err
	}
	if err := s.jobs.CheckForeign(&change, env); err != nil {
		return err
	}
	heirs, err := s.heirsOf(change, env)
	if err != nil {
		return err
	}
	if err := s.backdate(change); err != nil {
		return err
	}
	if err := s.jobs.Garbage().Adopt(&change, env); err != nil { // Nothing below may refuse the change.
		return err
	}
	for i := range change.Add {
		s.ids.use(change.Add[i].ID)
	}
	s.jobs.Inherit(heirs, change.Add, env)
	s.jobs.RecordForeign(&change, env)
	s.jobs.RecordSchemas(change.Add, change.Schemas, env)
	s.catalog.Swap(change.Add, change.Remove)
	if isFrozen(&s.jobs.View, change) {
		s.jobs.EditUndo().Touched = s.position.Index
	}
	s.jobs.RecordOrigins(change.Origins, change.AsOf)
	s.jobs.Record(change.Add, change.Remove, env)
	return nil
}

// heirsOf returns the tables that a change begins, and that a pattern gives policies. Rows that a backup or a restore brings back begin none.
func (s *State) heirsOf(change model.Change, env jobs.Env) ([]tables.Heir, error) {
	if env.TakenBack || env.Copied {
		return nil, nil
	}
	return s.jobs.Heirs(change.Add, env)
}

func (s *State) backdate(change model.Change) error {
	switch {
	case change.AsOf == 0:
		return nil
	case change.AsOf >= s.position.Index:
		return model.Refuse(model.Invalid, "the change is as of index %d, which the log had not reached", change.AsOf)
	case !change.Trims.IsZero() && s.jobs.LastSwitch() > change.AsOf: // That undo has not seen it, and so brought no row back.
		return model.Refuse(model.Conflict, "the change is as of index %d, and a delete whose rows it leaves out may have been undone since", change.AsOf)
	}
	return s.jobs.Backdate(change.Add, change.AsOf)
}

func (s *State) env() jobs.Env {
	return jobs.Env{
		At: s.position, Level: s.Level(), Clock: jobs.Clock(s.clock), Catalog: jobFiles{s},
		Restored: s.roster.Epoch > 1, UndoWindow: undoWindow(s.settings, s.age),
	}
}

func (s *State) applyJobs(cmd *logpb.JobsCommand, requested bool) (err error) {
	if step := cmd.GetUndo(); step != nil {
		return s.applyUndo(step)
	}
	env, members := s.env(), s.roster
	env.Requested = requested
	if priority := cmd.GetOrder().GetPriority(); priority != nil {
		if members, err = members.WithPriority(priority); err != nil {
			return err
		}
	}
	if err := s.jobs.Apply(cmd, env); err != nil {
		return err
	}
	s.roster = members
	if wall := cmd.GetOrder().GetConfirmClock(); wall != 0 {
		s.confirmClock(wall)
	}
	return nil
}

// jobFiles is the catalog as a maintenance command sees it.
type jobFiles struct{ s *State }

func (j jobFiles) Files(selection model.Selection) iter.Seq[model.File] {
	return j.s.catalog.Freeze().Files(catalog.Query{Selection: selection})
}

func (j jobFiles) AddedAfter(table string, index uint64) iter.Seq[model.File] {
	return j.s.catalog.Freeze().Files(catalog.Query{Selection: model.Selection{Table: table, Span: model.AllTime()}, AddedAfter: index})
}

func (j jobFiles) Tables() iter.Seq[string] { return j.s.catalog.Freeze().Tables() }

func (j jobFiles) Revise(file model.File) { j.s.catalog.Revise(file) }

func (j jobFiles) Lookup(table string, id model.ID, span model.Span) (model.File, bool) {
	return j.s.catalog.Lookup(table, id, span)
}

func (j jobFiles) Extent(table string) (model.Span, bool) {
	return j.s.catalog.Current().Extent(table)
}

func (j jobFiles) Swap(add, remove []model.File) { j.s.catalog.Swap(add, remove) }

// SpendAhead may be given an id that two objects share, or that a commit has used since the sweep looked.
func (j jobFiles) SpendAhead(id model.ID) {
	if !j.s.ids.used(id) {
		j.s.ids.use(id)
	}
}

// Spent takes a writer's word for an id that a learner has dropped. Had that been unused, the entry would be void.
func (j jobFiles) Spent(id model.ID) bool { return !j.s.ids.covers(id) || j.s.ids.used(id) }

func (j jobFiles) Spend(id model.ID) error {
	err := j.s.checkUnused(id)
	if err == nil {
		j.s.ids.use(id)
	}
	return err
}
