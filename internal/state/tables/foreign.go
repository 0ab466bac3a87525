package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// An empty table goes to whichever lands first: the database's rows, or a file of the ingest right that the database
// cannot read. The log cannot tell a file's format, and a change cannot state it, since each copy of a change must have the
// same bytes whichever node takes it. So a writer announces the id of such a change before it proposes it.

// maxAnnounced bounds those of a table. The oldest give way, since their changes may never come.
const maxAnnounced = 64

// ErrForeign refuses rows for a table that has been begun with foreign files.
func ErrForeign(table string) error {
	return model.Refuse(model.Precondition, "table %q holds another program's files, beside which no row could be queried: use another name, or drop the table", table)
}

func (s *State) announceForeign(tables []string, change []byte) error {
	for _, table := range tables {
		if err := model.ValidateTable(table); err != nil {
			return err
		}
	}
	if len(change) != len(model.ID{}) {
		return model.Refuse(model.Invalid, "the note names no change")
	}
	if err := s.checkOriginRoom(tables...); err != nil {
		return err
	}
	for _, table := range tables {
		if t, id := s.edit(table), model.ID(change); !slices.Contains(t.announced, id) {
			t.announced = append(slices.Clip(t.announced[max(len(t.announced)+1-maxAnnounced, 0):]), id)
		}
	}
	return nil
}

// Overtook reports whether a table's foreign files came before a change that, unless it is announced, is a write
// of rows. That is one which was begun before they landed, or else would be the first to describe its columns.
func (t *Table) Overtook(change *model.Change) bool {
	_, describes := change.Schemas[t.Name]
	return t.ForeignSince != 0 && change.AsOf != 0 && (change.AsOf < t.ForeignSince || describes && t.Schema == nil)
}

// CheckForeign refuses a change that has lost the race for an empty table.
func (v *View) CheckForeign(change *model.Change, env jobs.Env) error {
	for name := range byTable(change.Add) {
		switch t := v.Table(name); {
		case !slices.Contains(t.announced, change.ID):
			if t.Overtook(change) && !env.TakenBack && hasFiles(env.Catalog, name, model.AllTime()) {
				return ErrForeign(name)
			}
		case t.ForeignSince == 0 && t.Schema != nil && hasFiles(env.Catalog, name, model.AllTime()):
			return model.Refuse(model.Precondition, "table %q has just taken the database's own files: add the change's to another table, or use the admin right", name)
		}
	}
	return nil
}

// RecordForeign notes who begins each empty table of a change, whose files have not been added yet.
func (s *State) RecordForeign(change *model.Change, env jobs.Env) {
	for name := range byTable(change.Add) {
		t := s.Table(name)
		if !slices.Contains(t.announced, change.ID) {
			if t.ForeignSince != 0 && t.ForeignSince < env.At.Index && change.AsOf != 0 && !hasFiles(env.Catalog, name, model.AllTime()) {
				s.edit(t.Name).ForeignSince = 0
			}
			continue
		}
		t = s.edit(t.Name)
		t.announced = cow.Without(t.announced, func(id model.ID) bool { return id == change.ID })
		if hasFiles(env.Catalog, name, model.AllTime()) {
			continue
		}
		if t.ForeignSince = env.At.Index; len(t.Targets) == 0 {
			s.setSchema(t.Name, nil) // The rows that it described have all gone.
		}
	}
}
