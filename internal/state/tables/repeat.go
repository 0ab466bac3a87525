package tables

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// What a restore asks of the states that it compares, and does to the one that it makes. No entry of a log runs this.

// WholeWindows returns the windows that a span covers, or with widen those that it touches. Min is above Max if there are none.
func WholeWindows(span model.Span, size time.Duration, widen bool) model.Span {
	if size == 0 {
		return span
	}
	if widen {
		return spans.Align(span, int64(size))
	}
	whole, _ := spans.Split(span, int64(size))
	return whole
}

// CanRemake reports whether a rollup can make all windows of a span again from the rows below. The rollup may be nil.
func (r *Tier) CanRemake(span model.Span) bool {
	return r != nil && !r.Cleared && !r.windows.Frozen().Overlaps(r.align(span))
}

// Owes reports whether a window must be made again after a delete or a loss.
func (r *Tier) Owes() bool { return r.windows.Owes(model.AllTime()) }

// Uncounted yields the spans in which a table shows rows that a rollup, as another state has it, has yet to count in this one.
func (v *View) Uncounted(table string, later *Tier, files jobs.Lister) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		waiting := slices.Values([]model.Span{model.AllTime()})
		if r := v.Table(later.Into).Rollup; r != nil && r.Source == table {
			waiting = r.windows.Changed(model.AllTime())
		}
		for span := range waiting {
			if rows := v.shown(files, table, span); rows != spans.Nowhere && !yield(later.align(rows)) {
				return
			}
		}
	}
}

// RollupsAbove names those that are made from a table, at any remove.
func (v *View) RollupsAbove(table string) (names []string) {
	for r := range v.above(table) {
		names = append(names, r.Into)
	}
	return names
}

// Repeated is what a restore could not repeat exactly of a delete, since a window that it cuts cannot be made again.
type Repeated struct {
	// Widened names the rollups that have lost its series from all of such a window, unasked.
	Widened []string
	// Kept names those that go on counting its points, unasked.
	Kept []string
}

// RepeatDelete takes the points that the record of an order names, from the raw table and all of its rollups. The order is
// remembered even if that is refused, since a copy or an adoption must still leave those points out.
func (s *State) RepeatDelete(order *logpb.Order, env jobs.Env) (repeated Repeated, err error) {
	order.Revocable = order.Revocable && env.UndoWindow > 0
	record, d, table := order.Record, proto.CloneOf(order.GetDelete()), order.Table
	points := spans.Of(record)
	if points.Min <= points.Max {
		table, d.MinTime, d.MaxTime, d.Shard = record.Raw, points.Min, points.Max, record.Shard
	}
	erasure := s.newErasure(table, d, order, env)
	p := deletePlan{View: &s.View, files: env.Catalog, delete: d, repeated: erasure}
	switch r := s.rollupToDeleteFrom(table, d); {
	case points.Min > points.Max:
	case r == nil:
		err = p.beginAtRaw(table)
	default: // It was a rollup before it was raw. The delete never met the family of that one, and so does not spread.
		err = p.beginAtRollup(r)
	}
	if len(p.reaches) == 0 {
		p.reaches = []Reach{{Table: table, below: true}}
	}
	s.carryOut(order, plan{p.reaches, func(s *State, env jobs.Env) {
		for _, reach := range p.reaches {
			for _, window := range reach.pinned {
				s.freeze(s.Table(reach.Table).Rollup, window, env)
			}
		}
		if s.IsOccupied(env.Catalog, table) {
			s.noteHadRows(table)
		}
		repeated = s.noteUnasked(d, p.reaches)
		stamp(erasure.Delete, env)
		s.erase(erasure, p.reaches, env)
		s.markKeptOutside(erasure)
	}}, env)
	return repeated, err
}

// repeatedOn names the table on which a repeated delete was ordered, if that had its series taken as they were picked.
func (p *deletePlan) repeatedOn() string {
	if p.repeated == nil || p.delete.Shard != nil {
		return ""
	}
	return p.repeated.Record.Named
}

// choose says what becomes of a cut window if that cannot be made again. A repeat takes what a copy would.
func (p *deletePlan) choose(r *Tier, cut model.Span, direct bool) logpb.RowDelete_Cut {
	if p.repeated == nil {
		return p.delete.Cut
	}
	if taken, _ := erasures.TakenFrom(p.repeated, p.SourceOf(r.Into)); direct && taken.Covers(cut) {
		return logpb.RowDelete_CUT_WIDEN
	}
	return logpb.RowDelete_CUT_KEEP
}

// pin returns the windows that a repeated delete had kept in a rollup, and within which one below has now widened its span.
// They would lose what that one does, so the delete leaves them out, and they freeze.
func (p *deletePlan) pin(r *Tier, span, widened model.Span) (pinned []model.Span) {
	if p.repeated == nil {
		return nil
	}
	_, cuts := spans.Split(span, r.Window)
	for _, cut := range cuts {
		_, hasRows := p.shows(p.files, r.Into, cut)
		isWidened := widened.Overlaps(cut) && !span.Covers(spans.Clip(widened, cut))
		if hasRows && isWidened && p.choose(r, cut, true) == logpb.RowDelete_CUT_KEEP {
			pinned = append(pinned, cut)
		}
	}
	return pinned
}

// SourceOf describes a table's rows as they are now.
func (v *View) SourceOf(table string) erasures.Source {
	source := erasures.Source{Chain: []string{table}, Window: v.Table(table).Grain}
	for r := range v.chain(table) {
		source.Chain = append(source.Chain, r.Source)
	}
	return source
}

// noteUnasked finds the choices of a repeat that the caller did not make. A window that is widened so lacks points which nobody deleted.
func (s *State) noteUnasked(d *logpb.RowDelete, reaches []Reach) (repeated Repeated) {
	for _, reach := range reaches {
		if len(reach.Kept) > 0 && d.Cut != logpb.RowDelete_CUT_KEEP {
			repeated.Kept = append(repeated.Kept, reach.Table)
		}
		if len(reach.widened) == 0 || d.Cut == logpb.RowDelete_CUT_WIDEN {
			continue
		}
		repeated.Widened = append(repeated.Widened, reach.Table)
		for _, r := range slices.AppendSeq([]*Tier{s.Table(reach.Table).Rollup}, s.above(reach.Table)) {
			for _, window := range reach.widened {
				s.windowsOf(r).Widened(window)
				s.withhold(r, window)
			}
		}
	}
	return repeated
}

// markKeptOutside is for the windows that a delete kept in the rollup which it named. Their points are not among those
// of its record, so a repeat does not meet them.
func (s *State) markKeptOutside(erasure *logpb.Erasure) {
	record := erasure.Record
	r := s.Table(record.Named).Rollup
	if r == nil || s.Root(record.Named) != record.Raw {
		return
	}
	for window := range erasures.KeptIn(record, []string{record.Named}) {
		s.markSurplus(r, window, windows.SeriesOf(erasure.Delete))
	}
}

// Forgo lets a rollup be cleared before it has made its owed windows again, as its source is about to be dropped. The
// series that were deleted there go from those windows altogether, which then lack points.
func (s *State) Forgo(rollup string, env jobs.Env) {
	r := s.Table(rollup).Rollup
	for _, owed := range slices.Collect(r.windows.Dirty().Within(model.AllTime())) {
		if !owed.IsOwed() {
			continue
		}
		for _, erasure := range s.OpenErasures() {
			if garbage.PartOf(erasure, rollup) >= 0 {
				s.widen(r, erasure.Delete, owed.Span, env)
			}
		}
		s.markShort(r, owed.Span)
		s.deliver(r, owed, changeAt(owed.Span, env), env)
		s.windowsOf(r).Forgiven(owed)
	}
	s.finishErasures(rollup, env)
}

// widen takes a delete's series from the windows of a span that it cut. Those that it covered lost them at once, and
// may count later points.
func (s *State) widen(r *Tier, d *logpb.RowDelete, span model.Span, env jobs.Env) {
	tags, blind := d.Tags, len(d.Tags) > 0 && (d.Opaque || r.windows.Untagged())
	_, cuts := spans.Split(spans.Of(d), r.Window)
	if blind || d.Shard != nil {
		cuts = []model.Span{r.align(spans.Of(d))}
	}
	if blind {
		tags = nil
	}
	for _, cut := range cuts {
		if cut.Overlaps(span) {
			s.hideAgain(r, d.Id, spans.Clip(cut, span), tags, env)
		}
	}
}

// hideAgain takes a delete's series from some more windows of a rollup.
func (s *State) hideAgain(r *Tier, id []byte, windows model.Span, tags []*logpb.RowDelete_Tag, env jobs.Env) {
	id = s.Table(r.Into).ownID(id, windows, env)
	s.hide(r.Into, &logpb.RowDelete{Id: id, MinTime: windows.Min, MaxTime: windows.Max, Tags: tags, Revision: true, Erases: true}, env)
}

// ownID derives the id of a delete that is about to be pending over a span. Swaps, folds and clients tell those apart by
// id, so each gets its own. It keeps the time of the id that it is given.
func (t *Table) ownID(id []byte, span model.Span, env jobs.Env) []byte {
	own := sha256.Sum256(fmt.Appendf(nil, "%x %d %d %d %d", id, env.At.Index, span.Min, span.Max, len(t.Deletes)))
	id = slices.Clone(id)
	copy(id[len(id)-8:], own[:])
	return id
}
