package state

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// An undo on a live cluster of level 6 brings in the result of a replay without the mistake. Over many entries the catalog comes to hold the files of both
// histories, with a mark on those that only one has. One entry then replaces the tables' records, and hides the other mark.

// tidyReads bounds the records that one entry reads in search of hidden ones.
const tidyReads = 8 * jobs.MaxFiles

// marksOf returns those of the files that only the new history has, and only the old one.
func marksOf(undo *logpb.PendingUndo) (arrives, leaves catalog.Mark) {
	return catalog.Mark(2 * undo.GetIndex()), catalog.Mark(2*undo.GetIndex() + 1)
}

// hideMarked makes the catalog show the history that the tables' records are of.
func (s *State) hideMarked() {
	hidden, leaves := marksOf(s.jobs.Undo())
	if s.jobs.Undo().GetPhase() == tables.Switched {
		hidden = leaves
	}
	s.catalog.Hide(hidden)
}

func (s *State) applyUndo(step *logpb.UndoStep) error {
	if err := s.jobs.Halted(); err != nil {
		return err
	}
	defer s.hideMarked()
	env := s.env()
	switch {
	case step.GetBegin():
		return s.jobs.BeginUndo(env)
	case step.GetTidy():
		s.tidyUndo()
		return nil
	case step.GetExtend() != nil:
		s.extendAfterFailedUndo(step.GetExtend().Orders)
		return nil
	case !s.jobs.PreparesUndo() || s.jobs.Undo().Index != step.Undo:
		return model.Refuse(model.Fenced, "the undo that began at index %d has ended", step.Undo)
	}
	err := s.advanceUndo(step, env)
	if err == nil {
		s.jobs.RenewUndo(env)
	}
	return err
}

func (s *State) advanceUndo(step *logpb.UndoStep, env jobs.Env) error {
	switch step := step.Step.(type) {
	case *logpb.UndoStep_Freeze_:
		return s.jobs.FreezeForUndo(step.Freeze.GetTables(), env)
	case *logpb.UndoStep_Stage_:
		return s.stage(step.Stage)
	case *logpb.UndoStep_Drain:
		s.jobs.EditUndo().DrainEnd = s.clock.Now + int64(tables.UndoDrain)
	case *logpb.UndoStep_Switch_:
		return s.jobs.Switch(step.Switch, s.lastTouch(step.Switch.GetThrough()), env)
	case *logpb.UndoStep_GiveUp:
		s.jobs.GiveUpUndo()
	}
	return nil
}

func (s *State) stage(stage *logpb.UndoStep_Stage) error {
	if err := s.jobs.Garbage().CheckBurial(len(stage.GetTombstones())); err != nil {
		return err
	}
	undo := s.jobs.EditUndo()
	arrives, leaves := marksOf(undo)
	arriving, leaving, err := s.catalog.Stage(stage.GetFiles(), undo.Tables, arrives, leaves)
	if err == nil {
		undo.Arriving, undo.Leaving = undo.Arriving+arriving, undo.Leaving+leaving
		s.jobs.Garbage().BuryAgain(stage.GetTombstones(), s.env())
	}
	return err
}

// tidyUndo follows each tick, so an undo ends whatever becomes of the node that began it. It gives up one whose lease has run
// out, and removes some files of the history that lost. Those of the new history still have their tombstones.
func (s *State) tidyUndo() {
	if s.jobs.PreparesUndo() && s.jobs.Undo().LeaseEnd <= s.clock.Now {
		s.jobs.GiveUpUndo()
	}
	if s.jobs.Undo() == nil || s.jobs.PreparesUndo() {
		return
	}
	undo := s.jobs.EditUndo()
	left := &undo.Arriving
	if undo.Phase == tables.Switched {
		if left = &undo.Leaving; s.jobs.Garbage().CheckBurial(jobs.MaxFiles) != nil {
			return
		}
	}
	if *left > 0 {
		var purged []model.File
		purged, undo.Cursor = s.catalog.Purge(undo.Tables, undo.Cursor, tidyReads, jobs.MaxFiles)
		if *left -= uint64(len(purged)); undo.Phase == tables.Switched {
			s.jobs.Garbage().Bury(purged, s.env())
		}
	}
	if *left == 0 || undo.Cursor == nil {
		if undo.Phase == tables.GivenUp && s.Level() >= level.Six {
			s.graces = s.graces.atLeast(min(undoRespite, s.settings.Grace))
		}
		s.jobs.EndUndo(s.env())
		s.hideMarked()
	}
}

// isFrozen reports whether a change is to a table that is frozen for an undo. Any adoption counts, since it may be of
// an original that returns. So does any change that has left rows out, which may be all that it had for such a table.
func isFrozen(work *tables.View, change model.Change) bool {
	frozen := func(file model.File) bool { return work.FrozenForUndo(file.Table) }
	return work.PreparesUndo() && (change.Adopts() || !change.Trims.IsZero() || slices.ContainsFunc(change.Add, frozen) || slices.ContainsFunc(change.Remove, frozen))
}

// undoNote is not empty for a refused entry that an undo must see: a change which the mistake may have overtaken. It is kept
// with the verdict, since a refusal may change nothing that learners hold.
func (s *State) undoNote(e Entry, verdict Verdict) []byte {
	if encoded, ok := cutChange(e.Data); ok && verdict == Verdict(model.Conflict) && s.jobs.PreparesUndo() {
		if change, _, _ := s.decoder.change(encoded); isFrozen(&s.jobs.View, change) {
			return []byte{1}
		}
	}
	return nil
}

// lastTouch returns the index of the last entry that an undo must see. Among those that were refused, it looks only after an index.
func (s *State) lastTouch(after uint64) uint64 {
	last := s.jobs.Undo().Touched
	for void := range s.voids.Records(packed.Range{From: voidKey(after)}) {
		if len(void.Value) > 0 {
			last = max(last, binary.BigEndian.Uint64(void.Key))
		}
	}
	return last
}

// ListedAfter yields the files that were added after an index, and all those of the tables that an undo has switched since.
// It may yield a file twice.
func (v *View) ListedAfter(index uint64) iter.Seq[model.File] {
	listings := []iter.Seq[model.File]{v.catalog.AddedAfter(index)}
	for _, table := range v.jobs.SwitchedSince(index) {
		listings = append(listings, v.catalog.Files(catalog.Query{Selection: model.Selection{Table: table, Span: model.AllTime()}}))
	}
	return func(yield func(model.File) bool) {
		for _, listing := range listings {
			for file := range listing {
				if !yield(file) {
					return
				}
			}
		}
	}
}

// HidesAllOf reports whether a table is in an undo and shows no file, although the catalog may have hidden ones.
func (v *View) HidesAllOf(table string) bool {
	if !slices.Contains(v.jobs.Undo().GetTables(), table) {
		return false
	}
	for range v.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		return false
	}
	return true
}
