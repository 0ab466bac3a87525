package jobs

import (
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// The orders by which an operator gives up a rollup's rows on purpose.

// planReopen thaws a span of every rollup that a table feeds, and has it made again from what the table
// holds. The rows that the rollups have there are replaced, even by none. A window that the span only cuts
// goes on lacking what it lacked.
func (v *View) planReopen(table string, span model.Span, files Lister, clock Clock) (plan, error) {
	if r := v.Table(table).Rollup; r != nil {
		return plan{}, model.Refuse(model.Precondition, "table %q holds the rollups of %q, so nothing could be loaded into it; reopen %q, which reaches every rollup above it", table, r.Source, v.Root(table))
	}
	if cutoff := v.Table(table).cutoff(clock.Now); span.Min < cutoff {
		return plan{}, model.Refuse(model.Precondition, "table %q keeps nothing before %s, so nothing could be loaded there; lengthen or clear its retention first", table, FormatTime(cutoff))
	}
	var reaches []Reach
	for r := range v.fed(table) {
		_, cuts := split(span, r.Window)
		for _, cut := range cuts {
			if _, held := v.heldInChain(r, cut, files); held && r.frozen.overlaps(cut) {
				return plan{}, model.Refuse(model.Precondition, "the range cuts the frozen window %s of rollup %q, all of which would be replaced; give whole windows of %s",
					formatSpan(cut), r.Into, time.Duration(r.Window))
			}
		}
		reaches = append(reaches, Reach{Table: r.Into, Remade: []model.Span{r.align(span)}})
	}
	if len(reaches) == 0 {
		return plan{}, errNoPolicy(table, Rollup)
	}
	return plan{reaches, func(s *State, env Env) {
		for _, reach := range reaches {
			r, windows := s.edit(reach.Table).Rollup, reach.Remade[0]
			r.frozen.cut(windows)
			if whole, _ := split(span, r.Window); whole.Min <= whole.Max {
				r.short.cut(whole)
				r.lapsed.cut(whole)
			}
			s.markData(r, windows, env)
			s.inheritShort(r, windows)
		}
	}}, nil
}

// planDrop deletes a table's rows, its policies and the rollup that fills it. Its own rollups outlive it.
func (v *View) planDrop(table string, id []byte) (plan, error) {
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
	return plan{reaches, func(s *State, env Env) {
		s.freezeAbove(table, all, env)
		s.erase(d, reaches, env)
		s.unlink(table, env)
		s.forgetSetbacks(Retention, table, "")
		t := s.edit(table)
		t.Retention, t.StripeTag, t.Origin = nil, "", ""
	}}, v.checkRoomToErase(reaches)
}
