package tables

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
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

// HasFrozen reports whether a window of a span is frozen. It is false of nil.
func (r *Tier) HasFrozen(span model.Span) bool { return r != nil && r.frozen.Overlaps(span) }

// CanRemake reports whether a rollup can make all windows of a span again from the rows below. The rollup may be nil.
func (r *Tier) CanRemake(span model.Span) bool {
	return r != nil && !r.Cleared && !r.frozen.Overlaps(r.align(span))
}

// IsFrozen reports whether every window of a span is frozen. It is false of nil.
func (r *Tier) IsFrozen(span model.Span) bool { return r != nil && r.allFrozen(r.align(span)) }

// Owes reports whether a window must be made again after a delete or a loss.
func (r *Tier) Owes() bool { return r.owes(model.AllTime()) }

// ExpiredAfter yields the spans that retention has taken from the table after an index.
func (t *Table) ExpiredAfter(index uint64) iter.Seq[model.Span] {
	return slices.Values(t.expiredOf(&model.File{Span: model.AllTime(), Index: index}))
}

// DeleteBelow obeys, on a raw table, a delete that was ordered on a rollup which is made from it through some tables.
// The other rollups of those tables never lost these rows. So their current windows freeze, and keep them.
func (s *State) DeleteBelow(order *logpb.Order, rollup string, through []string, env jobs.Env) error {
	d := order.GetDelete()
	reaches, err := s.planDelete(order.Table, d, env.Catalog)
	if err != nil {
		return err
	}
	spared := map[string]bool{}
	for _, r := range slices.Collect(s.above(order.Table)) {
		reached := s.isReached(r, rollup, through)
		if spared[r.Into] = !reached; reached || spared[r.Source] {
			continue
		}
		var waiting spans.Timeline
		for below := range s.chain(r.Into) {
			waiting.AddAll(below.dirty.Spans(r.align(spans.Of(d))))
		}
		for current := range waiting.Gaps(r.align(spans.Of(d)), r.Window) {
			s.freeze(r, current, env)
		}
	}
	s.erase(d, slices.DeleteFunc(reaches, func(reach Reach) bool { return spared[reach.Table] }), env)
	s.jobs.RecordOrder(order, env)
	return nil
}

// isReached reports whether a rollup lacked the rows of a delete on another, which is made through some tables.
func (v *View) isReached(r *Tier, rollup string, through []string) bool {
	return slices.Contains(through, r.Into) || slices.ContainsFunc(slices.Collect(v.chain(r.Into)), func(below *Tier) bool { return below.Into == rollup })
}

// Forgo lets a rollup be cleared before it has made its owed windows again, as its source is about to be dropped. The
// series that were deleted there go from those windows altogether, which then lack points.
func (s *State) Forgo(rollup string, env jobs.Env) {
	r := s.Table(rollup).Rollup
	for _, owed := range slices.Collect(r.dirty.Within(model.AllTime())) {
		if !owed.IsOwed() {
			continue
		}
		for _, erasure := range s.erasures {
			if garbage.PartOf(erasure, rollup) >= 0 {
				s.widen(r, erasure.Delete, owed.Span, env)
			}
		}
		s.markShort(r, owed.Span)
		s.deliver(r, owed, model.Striping{}, env)
		owed.Owed = 0
		s.edit(rollup).Rollup.dirty.Put(owed)
	}
	s.finishErasures(rollup, env)
}

// widen takes a delete's series from the windows of a span that it cut. Those that it covered lost them at once, and
// may count later points.
func (s *State) widen(r *Tier, d *logpb.RowDelete, span model.Span, env jobs.Env) {
	tags, blind := d.Tags, len(d.Tags) > 0 && (d.Opaque || r.untagged)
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
	// Swaps, folds and clients tell pending deletes apart by id, so each gets its own. It keeps the order's time.
	own := sha256.Sum256(fmt.Appendf(nil, "%x %d %d %d %d", id, env.At.Index, windows.Min, windows.Max, len(s.Table(r.Into).Deletes)))
	id = slices.Clone(id)
	copy(id[len(id)-8:], own[:])
	s.hide(r.Into, &logpb.RowDelete{Id: id, MinTime: windows.Min, MaxTime: windows.Max, Tags: tags, Revision: true, Erases: true}, env)
}
