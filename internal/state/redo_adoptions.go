package state

import (
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// original is an adopted object. With no etag it stands for whatever is at its key.
type original struct{ key, etag string }

// noteFreed remembers the kept originals that an undone order had freed for another adoption, by emptying their table or
// by giving their file up as lost.
func (r *Redo) noteFreed(order *logpb.Order) {
	empties := order.GetDrop() != nil || erasures.Empties(order.GetDelete())
	if r.s.jobs.LastAdoption() == 0 || !empties && order.GetLost() == nil {
		return
	}
	for file := range (jobFiles{r.s}).Files(model.Selection{Table: order.Table, Span: model.AllTime()}) {
		if model.IsKept(file.Key) && (empties || string(file.ID[:]) == string(order.GetLost().GetId())) {
			r.freed[original{key: model.ObjectKey(file.Key)}] = true
		}
	}
	if empties {
		r.noteFreedAmongReleased(order.Table)
	}
}

// noteFreedAmongReleased is for those that had left the catalog. Their rows live on in other files, corrected and erased.
func (r *Redo) noteFreedAmongReleased(table string) {
	var deletes []*logpb.Erasure
	var emptied uint64
	for erasure := range r.s.jobs.Erased() {
		if erasure = erasures.WithRecord(erasure); erasure.Record.Raw != table {
			continue
		}
		deletes = append(deletes, erasure)
		if erasure.Table == table && erasures.Empties(erasure.Delete) {
			emptied = max(emptied, erasure.Delete.Index)
		}
	}
	for t := range r.s.jobs.Released() {
		kept := t.Burial.GetOriginal()
		if kept == nil || t.Burial.Table != table || kept.Lost || kept.Seen < emptied { // The last two were free already.
			continue
		}
		alias, _ := model.ParseAlias(t.Key)
		if slices.ContainsFunc(deletes, t.MayHoldRowsOf) {
			alias.ETag = ""
		}
		r.freed[original{alias.Object, alias.ETag}] = true
	}
}

// checkNotFreed refuses a change that would now adopt an original a second time.
func (r *Redo) checkNotFreed(added []model.File) error {
	for i := 0; i < len(added) && len(r.freed) > 0; i++ {
		alias, adopted := model.ParseAlias(added[i].Key)
		if key := model.ObjectKey(added[i].Key); r.freed[original{key: key}] || adopted && r.freed[original{key, alias.ETag}] {
			return fmt.Errorf("it adopts %q again, which only the undone commands allowed", key)
		}
	}
	return nil
}
