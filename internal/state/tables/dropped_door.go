package tables

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Only an operator makes a drop final. A point that the table would have turned away has no place in it after an undo, so
// the table goes on turning such points away for as long as the drop can be undone.

// openDrops returns, oldest first, the drops of a table or of its rollups that nothing keeps from being undone.
func (v *View) openDrops(table string) []*logpb.Revocable {
	return slices.DeleteFunc(v.guardsOf(table), func(guard *logpb.Revocable) bool {
		return guard.Kind != kindDrop || guard.Table != table && guard.Tables[0] != table || v.isBlocked(guard)
	})
}

// closedByDrop is closed, for what the table refused before such a drop.
// A retention refuses it if it is past the instant kept: the first of some points, or the last of a file.
func (v *View) closedByDrop(table string, span model.Span, kept, now int64) (model.Span, error) {
	for _, drop := range v.openDrops(table) {
		if part, reason := v.closedBefore(drop, table, span, kept, now); reason != "" {
			return part, model.Refuse(model.Precondition, "table %q %s before the drop of %q, which can still be undone; to take such points, make that final with `keelson job deletes --erase %d`",
				table, reason, drop.Table, drop.Index)
		}
	}
	return model.Span{}, nil
}

// closedBefore returns a part of a span in which a table took no points before a drop, and why. That is empty if there is none.
func (v *View) closedBefore(drop *logpb.Revocable, table string, span model.Span, kept, now int64) (part model.Span, reason string) {
	was := beforeOf(drop, table)
	if was.Rollup != nil {
		return span, "was a rollup"
	}
	if table == drop.Table && was.Retention != nil && kept < Cutoff(was.Retention, now) && !v.hasOwnRetention(drop) {
		return spans.Clip(span, spans.Through(Cutoff(was.Retention, now)-1)), "kept nothing that old"
	}
	for _, before := range drop.Before {
		for _, frozen := range before.Rollup.GetFrozen() {
			if spans.Of(frozen).Overlaps(span) {
				return spans.Clip(spans.Of(frozen), span), "had a rollup whose windows were frozen there"
			}
		}
	}
	for _, standing := range drop.Standing {
		if windows := spans.Of(standing.Delete); windows.Overlaps(span) {
			return spans.Clip(windows, span), "had a rollup whose windows were frozen there"
		}
	}
	return model.Span{}, ""
}

// hasOwnRetention reports whether a dropped table has been given a retention that would stay after the undo.
func (v *View) hasOwnRetention(drop *logpb.Revocable) bool {
	later := v.retentionAfter(drop)
	return later != nil && v.supersedes(later.Index, drop)
}

// admitAfterDrop holds a client's file to closedByDrop. A copy, an adoption and take-back are an operator's doing, and only obstruct the undo.
func (s *State) admitAfterDrop(f *model.File, env jobs.Env) error {
	if s.asReleased() || env.TakenBack || env.Copied || model.IsAlias(f.Key) {
		return nil
	}
	_, reason := s.closedByDrop(f.Table, f.Span, f.Span.Max, env.Clock.Now)
	return reason
}

// originOf returns where a table takes points from. If that is only because of such a drop, it also returns its index.
func (v *View) originOf(table string) (origin string, droppedAt uint64) {
	origin = v.Table(table).Origin
	for _, drop := range v.openDrops(table) {
		if was := beforeOf(drop, table).Origin; drop.Table == table && origin == "" && was != "" && copiedWindow(was) == 0 {
			return was, drop.Index
		}
	}
	return origin, 0
}
