package trust

import (
	"maps"
	"slices"
)

// A log is spoiled if it has dropped a last batch that it may have acknowledged. One such log is one old disk. But writers
// that share their power can all lose the same batch, and unlike old disks they know that they may have.
//
// So a writer with a spoiled log takes no other's word that an entry was not saved. It waits for as many sound logs as any
// restart needs answers, or else for every voter, and then the newest log of all is its floor. Each writer that has forgotten
// a saved entry thus votes only for a log that has it, as long as any has.

// Spoil says that the writer's own log is spoiled.
func (r *Restart) Spoil() { r.spoiled = true }

// Spoiled reports whether its log may still lack a saved entry of that batch.
func (r *Restart) Spoiled() bool { return r.spoiled && !r.trusted }

// SharesSpoilage reports whether a peer's log is spoiled as well as its own.
func (r *Restart) SharesSpoilage() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.answers)), r.discounts)
}

// MayHaveLost reports whether the writer went on though so many logs were spoiled that they may have held every copy of a saved entry.
// What fewer had saved is in the ledger, which would halt the cluster.
func (r *Restart) MayHaveLost() bool { return r.mayHaveLost }

// discounts reports whether a peer's log may lack the same saved entries as this writer's.
func (r *Restart) discounts(id uint64) bool { return r.spoiled && r.answers[id].Spoiled }
