package state

import (
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// BeingEmptied returns, by table, the newest drop or delete of everything whose files are still listed.
func (v *View) BeingEmptied() map[string]*logpb.RowDelete {
	newest := map[string]*logpb.RowDelete{}
	for _, erasure := range v.jobs.OpenErasures() {
		if erasures.Empties(erasure.Delete) {
			newest[erasure.Table] = erasure.Delete
		}
	}
	return newest
}

// CheckNotBeingEmptied refuses while a table's files are listed, though their rows are gone.
func (v *View) CheckNotBeingEmptied(table string) error {
	switch d := v.BeingEmptied()[table]; {
	case d == nil:
		return nil
	case tables.IsRevocable(d):
		return model.Refuse(model.Precondition, "table %q keeps its files while the order at index %d can be undone: make that final with `keelson job deletes --erase %[2]d`", table, d.Index)
	}
	return model.Refuse(model.Overloaded, "table %q is still being emptied by a drop or a delete: see `keelson job deletes`", table)
}
