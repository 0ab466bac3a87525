package tables

import (
	"slices"
	"time"

	"github.com/oklog/ulid/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A rollup goes on landing while an order hides rows. Mostly an undo can make such a window again, so a landing only notes
// that it is thinned. But the rows of a dropped rollup, or of a frozen window that was reopened, are the only record of
// their points. The delete that hides those is a shield, and a landing leaves them where they are.

// noteLanding follows each landing of a rollup.
func (s *State) noteLanding(r *Tier, span model.Span, env jobs.Env) {
	if len(s.revocables) == 0 {
		return
	}
	s.noteChange(s.guardsOf(s.Root(r.Source)), span.Min)
	source := s.Table(r.Source)
	if source.Rollup != nil {
		for thinned := range source.Rollup.windows.Thinned().Within(span) {
			s.windowsOf(r).Thin(spans.Clip(thinned.Span, span), thinned.Index)
		}
	}
	if hidden, order := source.revocablyHidden(env.Catalog, span); order != 0 {
		s.windowsOf(r).Thin(hidden, order)
	}
	for _, order := range s.forgettings(r) {
		s.windowsOf(r).Thin(span, order)
	}
}

// forgettings returns, oldest first, the revocable orders before which a rollup kept details that it now lacks.
func (v *View) forgettings(r *Tier) (orders []uint64) {
	for _, guard := range v.guardsOf(r.Into) {
		if guard.Into == r.Into && hasMore(guard.Policy.GetDetails(), r.Details) && !v.asReleased() {
			orders = append(orders, guard.Index)
		}
	}
	return orders
}

// revocablyHidden returns the part of a span in which revocable deletes may hide rows of the table, and the last of those.
func (t *Table) revocablyHidden(files jobs.Lister, span model.Span) (hidden model.Span, last uint64) {
	hidden = spans.Nowhere
	if len(t.Deletes) == t.finalDeletes() {
		return hidden, 0
	}
	for file := range files.Files(model.Selection{Table: t.Name, Span: span}) {
		part := spans.Clip(file.Span, span)
		later := t.deletesAfter(file.Seen())
		for i := len(later) - 1; i >= 0 && (later[i].Index > last || !hidden.Covers(part)); i-- {
			if d := &later[i]; d.Revocable && d.Span.Overlaps(part) && d.Touches(&file) {
				hidden, last = spans.Hull(hidden, spans.Clip(d.Span, part)), max(last, d.Index)
			}
		}
	}
	return hidden, last
}

// oldestHidingBelow returns the index of the first revocable order that keeps rows or details from a rollup, anywhere in its chain.
func (v *View) oldestHidingBelow(r *Tier) uint64 {
	oldest := uint64(notFinal)
	for below := range v.chain(r.Into) {
		deletes := v.Table(below.Source).Deletes
		if i := slices.IndexFunc(deletes, func(d PendingDelete) bool { return d.Revocable }); i >= 0 {
			oldest = min(oldest, deletes[i].Index)
		}
		if orders := v.forgettings(below); len(orders) > 0 {
			oldest = min(oldest, orders[0])
		}
	}
	return oldest
}

// shield hides the frozen windows of a span that is being reopened.
func (s *State) shield(r *Tier, span model.Span, env jobs.Env) {
	for _, frozen := range slices.Collect(r.windows.FrozenWithin(span)) {
		d := s.Table(r.Into).revisionOver(frozen, env)
		d.Shields = true
		s.hide(r.Into, d, env)
	}
}

// revisionOver returns a delete of all rows in a span that no user has asked for as such.
func (t *Table) revisionOver(span model.Span, env jobs.Env) *logpb.RowDelete {
	var id model.ID
	_ = id.SetTime(ulid.Timestamp(time.Unix(0, env.Clock.Wall))) // No time in nanoseconds is too late for an id.
	return &logpb.RowDelete{Id: t.ownID(id[:], span, env), MinTime: span.Min, MaxTime: span.Max, Revision: true, Erases: true}
}

// shields returns those that overlap a span, oldest first.
func (t *Table) shields(span model.Span) (shields []PendingDelete) {
	for _, index := range t.guards {
		for _, d := range t.deletesAt(index) {
			if d.Record.Shields && d.Span.Overlaps(span) {
				shields = append(shields, d)
			}
		}
	}
	return shields
}

// hideAround makes a revision pending, in parts that each spare the rows behind a shield.
func (s *State) hideAround(table string, revision *logpb.RowDelete, shields []PendingDelete, env jobs.Env) {
	if len(shields) == 0 {
		s.hide(table, revision, env)
		return
	}
	var parts spans.Timeline
	parts.Put(spans.Stretch{Span: spans.Of(revision), Index: 1}) // Every file is from that index or later.
	for _, shield := range shields {
		parts.Put(spans.Stretch{Span: spans.Clip(shield.Span, spans.Of(revision)), Index: shield.Index})
	}
	for stretch := range parts.Within(model.AllTime()) {
		part := proto.CloneOf(revision)
		part.Id = s.Table(table).ownID(revision.Id, stretch.Span, env)
		part.MinTime, part.MaxTime, part.After = stretch.Min, stretch.Max, stretch.Index
		s.hide(table, part, env)
	}
}
