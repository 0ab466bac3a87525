package tables

import (
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Level 8 mends rules that writes, ticks and landings follow as well as orders, so no field of one command could carry the change.
// The raise is the entry that does. Each mended rule asks asReleased, and nothing else in this package knows of that level.

// asReleased reports whether entries must have the effects that they had up to level 7, mistakes included.
func (v *View) asReleased() bool { return v.level < level.Eight }

// Mended returns the view as the mended rules see it. A node asks that below level 8, and so proposes no order which they refuse.
func (v *View) Mended() *View {
	mended := *v
	mended.level = max(v.level, level.Eight)
	return &mended
}

// MendOpenOrders follows the raise. It notes what the mended rules would have, of the orders that are still under way.
func (s *State) MendOpenOrders(env jobs.Env) {
	dropped := map[string]bool{}
	for erasure := range s.openBackward() {
		dropped[erasure.Table] = dropped[erasure.Table] || erasure.Record.GetDrop()
		if !dropped[erasure.Table] && hasFiles(env.Catalog, erasure.Table, model.AllTime()) {
			s.noteHadRows(erasure.Table)
		}
	}
	for erasure := range s.Erased() {
		dropped[erasure.Table] = dropped[erasure.Table] || erasure.Record.GetDrop()
		if !dropped[erasure.Table] && len(erasure.Parts) > 0 && erasure.Parts[0].Files > 0 {
			s.noteHadRows(erasure.Table)
		}
	}
	s.markHeirs()
	for _, record := range s.revocables {
		r := s.Table(record.Into).Rollup
		if r == nil || !hasMore(record.Policy.GetDetails(), r.Details) {
			continue
		}
		if made := filed(env.Catalog, r.Into, model.AllTime()); made != spans.Nowhere { // Any window may have landed since.
			for open := range r.windows.Frozen().Gaps(r.align(made), r.Window) {
				s.windowsOf(r).Thin(open, record.Index)
			}
		}
	}
}

// markHeirs notes the pattern of each retention that a table has inherited since an order that can still be undone. Such a
// retention is as old as the table's first write, and so has the index of no order.
func (s *State) markHeirs() {
	if len(s.revocables) == 0 {
		return
	}
	ordered := map[uint64]bool{}
	for order := range s.Orders() {
		ordered[order.Index] = true
	}
	for _, t := range s.SortedTables() {
		if t.Retention.GetIndex() < s.revocables[0].Index || ordered[t.Retention.Index] {
			continue
		}
		root := s.Root(t.Name)
		pattern := s.longestPattern(root)
		if pattern == nil {
			continue
		}
		for _, from := range append([]string{pattern.Name}, s.RollupsAbove(pattern.Name)...) {
			if (Heir{root, pattern.Name}).rename(from) == t.Name {
				own := proto.CloneOf(t.Retention)
				own.InheritedFrom, s.edit(t.Name).Retention = from, own
			}
		}
	}
}
