package restore

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// keepUndoWindows is for a restore that goes back. What the old cluster could still undo, the new one can. What that had
// made final is final from the start, or an undo would bring back rows that were called erased.
func (r *Restore) keepUndoWindows(undone map[uint64]bool) {
	p := &r.past
	open, ids := p.revocableDeletes(), revocableIDs(p.source)
	for _, d := range r.Overruled { // The latest state may be from before that.
		delete(open, d.ParsedID())
	}
	for _, order := range p.source.Jobs().Revocables() {
		id, deletes := ids[order.Index]
		isOpen := deletes && open[id] || !deletes && p.isRevocable(order.Index)
		if !isOpen && !order.Undone && !p.undoCounts(order, undone) {
			r.Final = append(r.Final, order.Index)
		}
	}
	r.UndoWindow = p.longestUndoWindow()
	for i := range r.Deletes {
		d := &r.Deletes[i]
		d.Revocable = open[d.ParsedID()] && r.hasUndoWindow()
		if open[d.ParsedID()] && !d.Revocable && d.IsRepeated() {
			r.final.Windowless = append(r.final.Windowless, d.Index)
			r.AddCaveat("The order at index %d could still be undone, and this state has no undo window. IT IS FINAL after this restore.", d.Index)
		}
	}
}

// hasUndoWindow reports whether an order that is repeated in the source can be undone.
func (r *Restore) hasUndoWindow() bool {
	return r.Level >= level.Seven && r.UndoWindow > 0
}

// longestUndoWindow returns the one that a repeated order gets. The source may be from before the setting was raised.
func (p *aftermath) longestUndoWindow() time.Duration {
	longest := p.source.UndoWindow()
	if len(p.beyondLatest()) > 0 {
		longest = max(longest, p.latest.UndoWindow())
	}
	for _, order := range p.latest.Jobs().Revocables() {
		longest = max(longest, time.Duration(order.Window))
	}
	return longest
}

// undoCounts reports whether the last word on an order of the source is an undo. It takes the result of leaveOutUndone.
func (p *aftermath) undoCounts(order *logpb.Revocable, undone map[uint64]bool) bool {
	if order.Kind == logpb.Revocable_KIND_DELETE || order.Kind == logpb.Revocable_KIND_DROP {
		return undone[p.firstIndex(order.Index)]
	}
	return undone[order.Index] && (slices.Contains(p.stillUndone, order.Index) || !makesFinal(p.orders, order.Index))
}

// revocableDeletes returns the deletes and drops that the old cluster could still undo. It goes by their ids, since a restore
// repeats them at other indexes.
func (p *aftermath) revocableDeletes() map[model.ID]bool {
	open, newer := map[model.ID]bool{}, p.beyondLatest()
	for index, id := range revocableIDs(p.latest) {
		open[id] = !makesFinal(newer, index)
	}
	for _, order := range newer {
		if d, deletes := past.DeleteIn(order); deletes && order.Revocable {
			open[d.ParsedID()] = !makesFinal(newer, order.Index)
		}
	}
	return open
}

// revocableIDs returns those of a state's deletes and drops that are not final, by index.
func revocableIDs(view *state.View) map[uint64]model.ID {
	ids := map[uint64]model.ID{}
	for _, erasure := range view.Jobs().OpenErasures() {
		if tables.IsRevocable(erasure.Delete) {
			ids[erasure.Delete.Index] = model.ID(erasure.Delete.Id)
		}
	}
	return ids
}

// isRevocable is for an order of the source that is no delete. An earlier restore may have given it up before it was final.
func (p *aftermath) isRevocable(index uint64) bool {
	return !makesFinal(p.orders, index) && (p.latest.Jobs().Revocable(index) != nil || !mayHaveObeyed(p.latest, index))
}

func makesFinal(orders []*logpb.Order, index uint64) bool {
	return slices.ContainsFunc(orders, func(order *logpb.Order) bool { return order.GetFinalize() == index })
}
