package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// MayHoldOldData is for a state of level 6. It is false only if the cluster was founded at that level. A restore
// forgets whether it was.
func (v *View) MayHoldOldData() bool { return v.roster.Raised != 0 || v.roster.Epoch > 1 }

// OldDoubts returns what the raise to level 7 will mark in a state of level 6.
func (v *View) OldDoubts() []tables.OldDoubt {
	if !v.MayHoldOldData() {
		return nil
	}
	return v.Jobs().OldDoubts(v.Catalog().Tables(), v)
}

// CheckCertified returns an error if the redo has carried old originals past the raise to level 7, which the finish did not
// see. It is for a caller that cannot read them itself.
func (r *Redo) CheckCertified() error { return r.uncertified }

// noteUncertified comes before a raise. An original with a wrong footer leaves the catalog only by an order that takes it unread.
func (r *Redo) noteUncertified() {
	view := r.s.View()
	if view.Level() != level.Six || !view.MayHoldOldData() {
		return
	}
	for _, index := range slices.Sorted(maps.Keys(r.orders)) {
		order := r.orders[index]
		takesAll := order.GetDelete() != nil && spans.Of(order.GetDelete()) == model.AllTime() && len(order.GetDelete().Tags) == 0
		if (takesAll || order.GetDrop() != nil || order.GetLost() != nil) && view.hasOldOriginal(order.Table) {
			r.uncertified = fmt.Errorf("without the order at index %d, table %q has originals that the finish of the upgrade has not checked: "+
				"restore without undoing it and adopt them again, or go back to before it with --to", index, order.Table)
		}
	}
}

// hasOldOriginal is for a state of level 6.
func (v *View) hasOldOriginal(table string) bool {
	for file := range v.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		if model.IsAlias(file.Key) && (file.Index < v.roster.Raised || v.roster.Epoch > 1) {
			return true
		}
	}
	return false
}
