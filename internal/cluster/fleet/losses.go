package fleet

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// The roster remembers a learner that fell silent until another of its role joins. But it learns of the silence only after
// expireAfter, and a supervisor is quicker. So each writer pairs the silent members with the learners that have joined since.

// noteJoin takes a learner that is no member yet. One that the roster will take for a replacement can be no other's.
func (f *Fleet) noteJoin(l *learner, members roster.Roster) {
	if l.joined {
		return
	}
	_, hasNamesake := members.Named(l.Name)
	l.joined, l.joinedAt = true, *f.now
	l.replaces = hasNamesake || slices.ContainsFunc(members.Lost, func(lost roster.Event) bool { return lost.Role == l.Role })
}

// pairReplacements gives each silent member one learner of its role that has joined since it was last heard.
func (f *Fleet) pairReplacements(members roster.Roster) {
	var spare []*learner
	for _, id := range slices.Sorted(maps.Keys(f.byID)) {
		if l := f.byID[id]; l.joined && !l.replaces && *f.now-l.joinedAt <= expireAfter && f.attending(l) {
			spare = append(spare, l)
		}
	}
	for _, m := range members.Members {
		l := f.byID[m.ID]
		if l == nil || l.leaving || l.removed {
			continue
		}
		if l.replaced = l.replaced && !f.attending(l); l.replaced || f.attending(l) {
			continue
		}
		if i := slices.IndexFunc(spare, func(later *learner) bool { return later.Role == m.Role && later.joinedAt > l.heard }); i >= 0 {
			l.replaced, spare[i].replaces = true, true
			spare = slices.Delete(spare, i, i+1)
		}
	}
}

// reportUnheard reports the members that this writer has never heard of, as after its restart, silent since it first missed them.
func (f *Fleet) reportUnheard(members roster.Roster) {
	missed := map[uint64]time.Duration{}
	for _, m := range members.Members {
		if m.Role == model.Writer || f.byID[m.ID] != nil {
			continue
		}
		since, known := f.missedSince[m.ID]
		if !known {
			since = *f.now
		}
		if missed[m.ID] = since; *f.now-since >= learnerLiveWindow {
			f.reports[m.ID] = roster.Report{Silence: *f.now - since, Staleness: model.UnknownStaleness}
		}
	}
	f.missedSince = missed
}
