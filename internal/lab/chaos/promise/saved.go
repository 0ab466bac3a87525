package promise

import (
	"slices"

	"github.com/tidewell-grid/keelson/model"
)

// checkSaved expects each file of a saved change to be listed at the end, unless a later change
// removed it, and every retry of a saved change to get the first answer.
func checkSaved(e evidence, v *Verdict) {
	removed := e.ledger.removals()
	for _, final := range e.Final.Listings {
		for _, c := range e.ledger[final.Table] {
			for _, id := range c.Add {
				v.expect(removed[id] != nil || holds(final.Files, id),
					"change %s added %s at index %d, and %s lacks it", c.ID, id, c.index, final.describe())
			}
		}
	}
	for _, attempts := range e.commands() {
		first, _ := attempts.saved()
		for _, a := range attempts {
			if a.Outcome == Saved {
				v.expect(a.Position == first.Position,
					"a change was saved at %v, and its retry on %s at %s at %v", first.Position, a.Node, stamp(a.Start), a.Position)
			}
		}
	}
}

// checkRefused expects a change to be applied only if it was not refused and all that it removes
// is live, and to be refused for a conflict only if another change took one of its files.
func checkRefused(e evidence, v *Verdict) {
	applied := map[model.ID]bool{}
	for _, entries := range e.ledger {
		var before []File
		for _, c := range entries {
			applied[c.ID] = true
			for _, id := range c.Remove {
				v.expect(holds(before, id), "change %s removed %s at index %d, where it was not live", c.ID, id, c.index)
			}
			before = c.files
		}
	}
	removed := e.ledger.removals()
	for _, c := range e.Changes {
		conflict := slices.IndexFunc(c.Attempts, func(a Attempt) bool { return a.Reason == model.Conflict })
		if conflict >= 0 || c.Attempts.Refused() {
			v.expect(!applied[c.ID], "change %s was refused, and applied: %+v", c.ID, c.Attempts)
		}
		if conflict >= 0 {
			refusal := c.Attempts[conflict]
			v.expect(slices.ContainsFunc(c.Remove, func(id model.ID) bool {
				return removed[id] != nil && removed[id].Attempts[0].Start.Before(refusal.End)
			}), "%s refused change %s at %s, yet all of its files were live: %s", refusal.Node, c.ID, stamp(refusal.End), refusal.Error)
		}
	}
}

// removals returns the applied change that removed each file.
func (l ledger) removals() map[model.ID]*Change {
	removed := map[model.ID]*Change{}
	for _, entries := range l {
		for _, c := range entries {
			for _, id := range c.Remove {
				removed[id] = c.Change
			}
		}
	}
	return removed
}
