package restore

import (
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/model"
)

// keepUndoWindows is for a restore that goes back. What the old cluster could still undo, the new one can. What that had
// made final is final from the start, or an undo would bring back rows that were called erased.
func (r *Restore) keepUndoWindows() {
	p := &r.past
	open, ids := p.revocableDeletes(), revocableIDs(p.source)
	for _, order := range p.source.Jobs().Revocables() {
		id, deletes := ids[order.Index]
		mayBeRepeated := deletes && !slices.Contains(r.Undone, order.Index)
		stands := deletes && open[id] || !mayBeRepeated && p.isRevocable(order.Index)
		if !stands && !order.Undone && !p.undoCounts(order.Index) {
			r.Final = append(r.Final, order.Index)
		}
	}
	for i := range r.Deletes {
		r.Deletes[i].Revocable = open[r.Deletes[i].ParsedID()]
	}
}

// undoCounts reports whether the cluster has undone an order of the source, unless a restore has given that undo up and the
// order has then become final.
func (p *aftermath) undoCounts(index uint64) bool {
	if !slices.Contains(p.undone, index) {
		return false
	}
	if slices.Contains(p.stillUndone, index) {
		return true
	}
	hasLapsed := len(archive.OrdersBetween(p.latest, index-1, index)) > 0 && p.latest.Jobs().Revocable(index) == nil
	return !hasLapsed && !p.isMadeFinal(index)
}

// adviseOnUndone says how to keep the rows that an order hides in the source, whose undo the restore gives up.
func (p *aftermath) adviseOnUndone(index uint64) string {
	switch record := p.source.Jobs().Revocable(index); {
	case len(record.GetSpans()) > 0:
		return fmt.Sprintf(" IT CANNOT BE UNDONE after this restore. To keep its rows, go back to before index %d, or to after its undo.", index)
	case record.GetKind() == logpb.Revocable_KIND_DELETE:
		return fmt.Sprintf(" To keep its rows, run `keelson undo %d` again before it is final.", index)
	}
	return ""
}

// revocableDeletes returns the deletes and drops that the old cluster could still undo. It goes by their ids, since a restore
// repeats them at other indexes.
func (p *aftermath) revocableDeletes() map[model.ID]bool {
	open := map[model.ID]bool{}
	for index, id := range revocableIDs(p.latest) {
		open[id] = !p.isMadeFinal(index)
	}
	for _, order := range p.beyondLatest() {
		if d, deletes := past.DeleteIn(order); deletes && order.Revocable {
			open[d.ParsedID()] = !p.isMadeFinal(order.Index)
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

// isRevocable is for an order of the source that no restore has repeated. An earlier restore may have given it up before it was final.
func (p *aftermath) isRevocable(index uint64) bool {
	return !p.isMadeFinal(index) && (p.latest.Jobs().Revocable(index) != nil || !mayHaveObeyed(p.latest, index))
}

func (p *aftermath) isMadeFinal(index uint64) bool {
	return slices.ContainsFunc(p.orders, func(order *logpb.Order) bool { return order.GetFinalize() == index })
}
