package state

import (
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
