package tables

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The orders by which an operator gives up a rollup's rows on purpose.

// planReopen thaws a span of every rollup that a table feeds, and has it made again from what the table
// holds. The rows that the rollups have there are replaced, even by none. A window that the span only cuts
// goes on lacking what it lacked.
func (v *View) planReopen(table string, span model.Span, files jobs.Lister, clock jobs.Clock) (plan, error) {
	if r := v.Table(table).Rollup; r != nil {
		return plan{}, model.Refuse(model.Precondition, "table %q holds the rollups of %q, so nothing could be loaded into it; reopen %q, which reaches every rollup above it", table, r.Source, v.Root(table))
	}
	if cutoff := v.Table(table).cutoff(clock.Now); span.Min < cutoff {
		return plan{}, errKeepsNothing(table, cutoff)
	}
	var reaches []Reach
	for r := range v.fed(table) {
		_, cuts := spans.Split(span, r.Window)
		for _, cut := range cuts {
			if _, held := v.protected(r, cut, files); held && r.windows.Frozen().Overlaps(cut) {
				return plan{}, model.Refuse(model.Precondition, "the range cuts the frozen window %s of rollup %q, all of which would be replaced; give whole windows of %s",
					spans.Format(cut), r.Into, time.Duration(r.Window))
			}
		}
		reaches = append(reaches, Reach{Table: r.Into, Remade: []model.Span{r.align(span)}})
	}
	if _, closed := v.closed(table, span, files); len(reaches) == 0 && closed == nil { // A restore may have closed it for a rollup that is not set.
		return plan{}, errNoPolicy(table, jobs.Rollup)
	}
	return plan{reaches, func(s *State, env jobs.Env) {
		s.edit(table).gone.Cut(span)
		s.edit(table).unreserve(span)
		s.reopenStanding(table, span)
		for _, reach := range reaches {
			s.reopen(s.edit(reach.Table).Rollup, span, env)
		}
	}}, nil
}

func (s *State) reopen(r *Tier, span model.Span, env jobs.Env) {
	if s.trusting {
		s.reopenTrusting(r, span, env)
		return
	}
	// The order does not reach a cleared rollup, however far above, which must not shrink with this one when it is set again.
	for _, link := range slices.AppendSeq([]*Tier{r}, s.fed(r.Into)) {
		for above := range s.RollupsOf(link.Into) {
			for frozen := range r.windows.FrozenWithin(span) {
				if above.Cleared {
					s.keepRows(above, frozen, env)
				}
			}
		}
	}
	if span = r.align(span); env.Revocable {
		s.shield(r, span, env)
	}
	r.windows.Reopened(span)
	s.grant(r, span)
	s.markData(r, span, env)
}

// CheckReload refuses to reopen a span that a table further up would drop as soon as it had been counted. That would
// freeze the rollups above it again, with only the first part of the load.
func (v *View) CheckReload(table string, span model.Span, clock jobs.Clock) error {
	for r := range v.fed(table) {
		if cutoff := v.Table(r.Source).cutoff(clock.Now); span.Min < cutoff {
			return errKeepsNothing(r.Source, cutoff)
		}
	}
	return nil
}

func errKeepsNothing(table string, cutoff int64) error {
	return model.Refuse(model.Precondition, "table %q keeps nothing before %s, so nothing could be loaded there; lengthen or clear its retention first", table, spans.FormatTime(cutoff))
}

// planDrop deletes a table's rows, its policies and the rollup that fills it. Its own rollups outlive it.
func (v *View) planDrop(order *logpb.Order) (plan, error) {
	table, id := order.Table, order.GetDrop()
	for r := range v.RollupsOf(table) {
		switch {
		case v.Table(table).Rollup != nil:
			return plan{}, model.Refuse(model.Precondition, "table %q is the link by which deletes reach %q; drop that first", table, r.Into)
		case !r.Cleared:
			return plan{}, model.Refuse(model.Precondition, "table %q is rolled up into %q; clear that rollup first, which keeps its rows", table, r.Into)
		}
	}
	all := model.AllTime()
	d := &logpb.RowDelete{Id: id, MinTime: all.Min, MaxTime: all.Max}
	reaches := []Reach{{Table: table, Hidden: &logpb.RowDelete{Id: id, MinTime: all.Min, MaxTime: all.Max, Erases: true}}}
	return plan{reaches, func(s *State, env jobs.Env) {
		if s.Table(table).Rollup == nil {
			s.shed(table, all, s.rowsAt(env.Catalog, table, all), env)
		}
		for r := range s.RollupsOf(table) {
			s.markDropped(r, env.Catalog)
		}
		reaches[0].Hidden.Shields = env.Revocable
		if order.Record != nil {
			order.Record = &logpb.DeleteRecord{Named: table, Raw: table, MinTime: all.Min, MaxTime: all.Max, Drop: true}
		}
		if s.erase(s.newErasure(table, d, order, env), reaches, env); !s.restoring { // The lost history may have set it again.
			s.endReservation(s.Root(table), table)
		}
		s.dropStanding(table)
		s.unlink(table, env)
		s.jobs.ForgetPolicy(jobs.Retention, table, "")
		t := s.edit(table)
		t.Retention, t.StripeTag, t.Origin, t.TrustsCompactors, t.ForeignSince, t.announced = nil, "", "", false, 0, nil
		t.rewroteOriginals, t.removals, t.veiled, t.passedOver = false, nil, spans.Timeline{}, false
		t.hadRows, t.formerRoot = false, ""
		s.setSchema(table, nil)
		s.forgetUnmerged(table)
		t.dropped = !s.trusting
		t.forgetDrop()
	}}, v.checkRoomToErase(reaches, order.Revocable)
}

// forgetDrop lets a dropped table begin afresh, once no rollup is left that would have counted its old rows.
func (t *Table) forgetDrop() {
	if t.dropped && len(t.Targets) == 0 {
		t.gone, t.unchecked, t.dropped = spans.Timeline{}, spans.Timeline{}, false
	}
}
