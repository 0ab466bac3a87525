package tables

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Only a restore by release 79c5c2f makes a reservation. See level4_takeback.go.

// reservation holds the windows of one rollup that the lost history had frozen, and that take-back has yet to put
// back. Their sums can take in no later point, which may be a correction, and cannot give up a part of a window. So
// the raw table refuses there what the lost history would have. It keeps the record, as the rollup may not be set yet.
// Even with no window, it keeps a cleared rollup from being forgotten for having no rows.
type reservation struct {
	into    string
	window  int64
	windows spans.Timeline
}

// awaitsWindows reports whether take-back may yet put windows into a table that holds a rollup.
func (v *View) awaitsWindows(t *Table) bool {
	return slices.ContainsFunc(v.Table(v.Root(t.Name)).reserved, func(r reservation) bool { return r.into == t.Name && r.window == t.Rollup.window() })
}

// endReservations follows take-back, which has put back all that it can of each rollup that is set. Unless that has
// happened, the others end too.
func (s *State) endReservations(tookBack bool, env jobs.Env) {
	for _, t := range s.SortedTables() {
		for _, r := range slices.Clone(t.reserved) {
			if !tookBack || s.Root(r.into) == t.Name && s.awaitsWindows(s.Table(r.into)) {
				s.endReservation(t.Name, r.into)
				s.tidy(r.into, env)
			}
		}
	}
}

func (s *State) endReservation(table, into string) {
	if ends := func(r reservation) bool { return r.into == into }; slices.ContainsFunc(s.Table(table).reserved, ends) {
		t := s.edit(table)
		t.reserved = slices.DeleteFunc(t.reserved, ends)
	}
}

// unreserve gives up the windows that a span touches.
func (t *Table) unreserve(span model.Span) {
	for i := range t.reserved {
		t.reserved[i].windows.Cut(spans.Align(span, t.reserved[i].window))
	}
}

// reservedIn is model.Door for the reserved windows.
func (t *Table) reservedIn(span model.Span) (model.Span, error) {
	for i := range t.reserved {
		if held, found := t.reserved[i].windows.First(span); found {
			return spans.Clip(held.Span, span), model.Refuse(model.Precondition,
				"rollup %q could not count it: its windows %s were frozen before the restore, and wait for `keelson take-back`; `keelson policy reopen` lets them be loaded again",
				t.reserved[i].into, spans.Format(held.Span))
		}
	}
	return model.Span{}, nil
}

// checkReserved refuses a delete from a raw table that cuts a reserved window. Once that is back, the caller can choose.
func (v *View) checkReserved(table string, d *logpb.RowDelete) error {
	if v.restoring {
		return nil
	}
	for _, r := range v.Table(table).reserved {
		_, cuts := spans.Split(spans.Of(d), r.window)
		if d.Shard != nil || d.Opaque && len(d.Tags) > 0 {
			cuts = []model.Span{spans.Of(d)}
		}
		for _, cut := range cuts {
			for held := range r.windows.Spans(cut) {
				return model.Refuse(model.Precondition, "the delete cuts the windows %s of rollup %q, which were frozen before the restore; run take-back first, with that rollup set, or give whole windows of %s",
					spans.Format(spans.Align(held, r.window)), r.into, time.Duration(r.window))
			}
		}
	}
	return nil
}
