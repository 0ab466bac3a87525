package tables

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// This file takes back what one order has done to its tables, for each kind of order.

// revert takes back one order, on which no later one builds.
func (s *State) revert(record *logpb.Revocable, env jobs.Env) {
	switch record.Kind {
	case kindRetention:
		s.jobs.ForgetPolicy(jobs.Retention, record.Table, "")
		s.setRetention(record.Table, record.Policy, env)
		s.revertHeirs(record, env)
	case kindPatterns:
		s.restorePatterns(record)
		s.revertHeirs(record, env)
	case kindRollup:
		s.revertRollup(record, env)
	case kindDrop:
		s.revertDrop(record, env)
		fallthrough
	default:
		s.revertMarks(record, env)
		s.unhide(record, env)
	}
}

func (s *State) revertRollup(record *logpb.Revocable, env jobs.Env) {
	s.jobs.ForgetPolicy(jobs.Rollup, record.Table, record.Into)
	if r := s.edit(record.Into).Rollup; record.Policy != nil {
		keepsMore := hasMore(record.Policy.Details, r.Details)
		r.Policy, r.Cleared = record.Policy, record.Cleared
		if keepsMore && !r.Cleared { // Windows may have been made without those details meanwhile.
			s.makeAgain(r, env)
		}
		if keepsMore && !s.asReleased() { // Not all of those are whole, and the rollup may be set again.
			s.markThinnedDirty(r, env)
		}
		return
	}
	s.detach(s.Table(record.Into).Rollup)
	s.withdraw(record.Into, model.AllTime(), record.Index, env)
	if replaced := beforeOf(record, record.Into).GetRollup(); replaced != nil {
		s.startRollup(replaced.Source, replaced.Policy, env)
	}
}

// withdraw takes the rows that a rollup has made within a span since an index.
func (s *State) withdraw(table string, span model.Span, since uint64, env jobs.Env) {
	if hasFiles(env.Catalog, table, span) {
		d := s.Table(table).revisionOver(span, env)
		d.After = since
		s.hide(table, d, env)
	}
}

// revertDrop gives a table back its policies. What has been set since stays, and rows from before are undescribed to a new schema.
func (s *State) revertDrop(record *logpb.Revocable, env jobs.Env) {
	var was Table
	was.load(beforeOf(record, record.Table))
	if r := was.Rollup; r != nil {
		s.link(r.Source, r.Policy).Cleared = r.Cleared
		*s.windowsOf(r) = r.windows
	}
	t := s.edit(record.Table)
	if later := s.retentionAfter(record); later != nil {
		s.amend(later.Index).Policy = was.Retention
	} else {
		t.Retention, t.veiled = was.Retention, was.veiled
	}
	t.dropped, t.unchecked, t.passedOver = was.dropped, was.unchecked, was.passedOver
	t.StripeTag, t.ForeignSince = cmp.Or(t.StripeTag, was.StripeTag), cmp.Or(was.ForeignSince, t.ForeignSince)
	t.hadRows, t.formerRoot = t.hadRows || was.hadRows, was.formerRoot
	t.TrustsCompactors = t.TrustsCompactors || was.TrustsCompactors
	t.rewroteOriginals, t.removals = was.rewroteOriginals, slices.Concat(was.removals, t.removals)
	if !narrows(t.Origin, was.Origin) {
		t.Origin = cmp.Or(was.Origin, t.Origin)
	}
	s.alignVeil(record.Table, env)
	if root := s.Root(record.Table); s.Table(root).Schema != nil {
		s.markUndescribed(root, model.Span{Min: math.MinInt64 + 1, Max: math.MaxInt64}, env) // All time would mean that it has no room.
	} else if record.WrittenFrom == nil && s.schemasBytes+schemaBytes(was.Schema) <= MaxSchemasBytes {
		s.setSchema(record.Table, was.Schema)
	}
}

// retentionAfter returns the first change of a dropped table's retention that stays, or nil.
func (v *View) retentionAfter(drop *logpb.Revocable) *logpb.Revocable {
	for _, change := range v.earlierRetentions(drop.Table, notFinal) {
		if change.Index > drop.Index && !change.Undone {
			return change
		}
	}
	return nil
}

// revertMarks puts back what an order's tables knew of its spans, and marks again what has changed there since.
func (s *State) revertMarks(record *logpb.Revocable, env jobs.Env) {
	for _, before := range record.Before {
		for _, span := range record.Spans {
			s.edit(before.Name).restore(spans.Of(span), before)
		}
	}
	if len(record.Standing) > 0 {
		others := cow.Without(s.standing, func(d *logpb.StandingDelete) bool { return slices.Contains(record.Tables, d.Root) })
		s.standing = slices.Concat(others, record.Standing)
	}
	for _, before := range record.Before {
		if r := s.Table(before.Name).Rollup; r != nil {
			s.markSince(r, record, env)
		}
	}
}

func (t *Table) restore(span model.Span, before *logpb.TableRecord) {
	if t.Rollup != nil {
		t.Rollup.windows.Restore(span, new(windows.Load(before.Rollup)))
		return
	}
	var was Table
	was.load(before)
	t.gone.Cut(span)
	t.gone.AddAll(was.gone.Spans(span))
	t.reserved, t.dropped = was.reserved, was.dropped
}

// markSince makes dirty what a rollup may have missed while an order stood.
func (s *State) markSince(r *Tier, record *logpb.Revocable, env jobs.Env) {
	relinked := record.Kind == kindDrop && record.Table == r.Into
	// The orders that thinned its windows may have been undone meanwhile, when those were frozen or no part of the family.
	if relinked || s.Table(r.Into).Switched > record.Index && !s.asReleased() {
		s.markThinnedDirty(r, env)
	}
	if record.WrittenFrom == nil {
		return
	}
	for _, span := range record.Spans {
		written := model.Span{Min: max(span.MinTime, *record.WrittenFrom), Max: span.MaxTime}
		if written.Min > written.Max {
			continue
		}
		s.markData(r, written, env)
		if below := s.Table(r.Source).Rollup; below != nil && relinked {
			for _, short := range slices.Collect(s.shortWithin(below, written)) {
				s.markShort(r, short)
			}
		}
	}
}

func (s *State) markThinnedDirty(r *Tier, env jobs.Env) {
	for _, thinned := range slices.Collect(r.windows.Thinned().Spans(model.AllTime())) {
		s.mark(r, changeAt(thinned, env), env)
	}
}

// unhide ends the pending deletes of an order, and makes dirty the windows that lack their rows.
func (s *State) unhide(record *logpb.Revocable, env jobs.Env) {
	for _, name := range record.Tables {
		hidden := s.Table(name).deletesAt(record.Index)
		if len(hidden) == 0 {
			continue
		}
		t := s.edit(name)
		t.setDeletes(cow.Without(t.Deletes, func(d PendingDelete) bool { return d.Index == record.Index }))
		for i := range hidden {
			if record.Kind == kindReopen {
				s.withdraw(name, hidden[i].Span, record.Index, env)
			}
			for r := range s.RollupsOf(name) {
				s.markThinnedBy(r, &hidden[i], env)
			}
		}
	}
}

func (s *State) markThinnedBy(r *Tier, d *PendingDelete, env jobs.Env) {
	for _, span := range r.thinnedBy(d) {
		for _, frozen := range slices.Collect(r.windows.FrozenWithin(span)) { // Only the loss of a file freezes such a window.
			s.markShort(r, frozen)
		}
		s.mark(r, changeAt(span, env), env)
	}
}
