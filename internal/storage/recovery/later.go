package recovery

import (
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/model"
)

// Delete is a delete, or the drop of a table, that was saved after the source. A restore applies it again, or erased rows would return.
type Delete struct {
	ID    string            `json:"id"`
	Index uint64            `json:"index"`
	Time  time.Time         `json:"time"`
	By    string            `json:"by"`
	Table string            `json:"table"`
	From  time.Time         `json:"from"`
	To    time.Time         `json:"to"`
	Shard *string           `json:"shard,omitempty"`
	Tags  map[string]string `json:"tags,omitempty"`
	// NotApplied says which of its rows are back and why, if any are.
	NotApplied string `json:"notApplied,omitempty"`

	order *logpb.Order
}

// deleteIn returns the rows that an order removes, or nil.
func deleteIn(order *logpb.Order) *logpb.RowDelete {
	if id := order.GetDrop(); id != nil {
		return &logpb.RowDelete{Id: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	}
	return order.GetDelete()
}

// learnLater finds what the newest checkpoint knows beyond a backup. A backup must be usable whatever has
// become of the checkpoints, so a failure is only reported.
func (r *Restore) learnLater(ctx context.Context) {
	source := r.source.View()
	manifest, err := checkpoint.Newest(ctx, r.store, checkpoint.AnyEpoch)
	if err != nil || manifest.Position().Index <= source.Position().Index {
		return
	}
	later, err := checkpoint.Load(ctx, machine.System(), r.store, checkpoint.AnyEpoch)
	if err != nil || later.Position().Index <= source.Position().Index || later.View().Roster().Cluster != source.Roster().Cluster {
		return
	}
	r.later = later.View()
	r.Newer = new(pointOf(r.later.Summary()))
	r.Deletes, r.DeletesKnown = deletesAfter(source, r.later)
}

// deletesAfter returns, oldest first, the deletes that a later state has obeyed and the source has not. They
// are all of those up to the later state, unless it has forgotten some orders.
func deletesAfter(source, later *state.View) (deletes []Delete, knownUpTo uint64) {
	had := map[string]bool{} // an earlier restore has given them new indexes
	for order := range source.Jobs().Orders() {
		had[string(deleteIn(order).GetId())] = true
	}
	_, forgotten := later.Jobs().OrderCount()
	whole := forgotten == 0
	for order := range later.Jobs().Orders() {
		if order.Index <= source.Position().Index {
			whole = true
			break
		}
		if d := deleteIn(order); d != nil && !had[string(d.Id)] {
			deletes = append(deletes, describe(order, d))
		}
	}
	slices.Reverse(deletes)
	if !whole {
		return deletes, source.Position().Index
	}
	return deletes, later.Position().Index
}

func describe(order *logpb.Order, d *logpb.RowDelete) Delete {
	return Delete{
		ID: model.ID(d.Id).String(), Index: order.Index, Time: instant(order.At), By: order.By, Table: order.Table,
		From: instant(d.MinTime), To: instant(d.MaxTime), Shard: d.Shard, Tags: tagsOf(d), order: order,
	}
}

func tagsOf(d *logpb.RowDelete) map[string]string {
	tags := make(map[string]string, len(d.Tags))
	for _, tag := range d.Tags {
		tags[tag.Name] = tag.Value
	}
	return tags
}

// rankUnlisted gives an index to each object whose fate the later state knows. A merged object has the indexes
// at which its rows were saved, and may be all that is left of a correction. So an older object that was
// never merged needs its own index, or its values would win. One that is not live was merged, deleted or never
// saved, and ranks as low as it can. Those of the last minute have no index: all of their peers are still there.
func (r *Restore) rankUnlisted() {
	if r.later == nil || r.Newer.Epoch != r.Source.Epoch {
		return
	}
	live := map[model.ID]uint64{}
	for table := range r.later.Tables() {
		for file := range r.later.FilesAddedAfter(table, r.Source.Index) {
			live[file.ID] = file.Index
		}
	}
	slices.SortFunc(r.Unlisted, byID)
	dead := map[string]uint64{} // by folder, since tables need no order between them
	for i := range r.Unlisted {
		o := &r.Unlisted[i]
		if !o.id().Timestamp().Before(r.Newer.Time.Add(-commitWithin)) {
			break
		}
		if o.Index = live[o.id()]; o.Index == 0 {
			dead[path.Dir(o.Key)]++
			o.Index = r.Source.Index + dead[path.Dir(o.Key)]
		}
	}
}

// Undo leaves out the later delete that was saved at an index, so that its rows return.
func (r *Restore) Undo(index uint64) error {
	i := slices.IndexFunc(r.Deletes, func(d Delete) bool { return d.Index == index })
	if i < 0 {
		return fmt.Errorf("no delete after the restored state has index %d; --dry-run lists them", index)
	}
	r.Deletes[i].NotApplied = "the operator has undone it"
	return nil
}

// applyLater gives the first state of the new epoch what must outlive the old one.
func (r *Restore) applyLater() {
	if r.later == nil {
		return
	}
	r.source.InheritHolds(r.Source.Index, r.later)
	r.source.Repeat(func() {
		for i := range r.Deletes {
			switch d := &r.Deletes[i]; {
			case d.NotApplied != "":
			case d.order.GetDrop() == nil:
				d.NotApplied = r.repeatDelete(d.order)
			default:
				if err := r.repeatDrop(d.order); err != nil {
					d.NotApplied = err.Error()
				}
			}
		}
	})
}

// repeatDrop first clears the table's rollups, as the later history had to. They outlive a drop, so no delete
// that reaches them may stand in for it. After a refusal nothing has changed.
func (r *Restore) repeatDrop(drop *logpb.Order) error {
	view, early := r.source.View(), r.source.Level() < level.Three
	var orders []*logpb.Order
	for rollup := range view.Jobs().RollupsOf(drop.Table) {
		if rollup.Cleared || !early && view.Jobs().Table(drop.Table).Rollup != nil { // the drop of a middle tier is refused
			continue
		}
		order := &logpb.Order{By: drop.By, Table: drop.Table, Action: &logpb.Order_Clear{Clear: jobs.Rollup}}
		if !early {
			order.Into = rollup.Into
			if _, err := view.Jobs().Check(order, view, jobs.Clock(view.Clock())); err != nil {
				return err
			}
		}
		orders = append(orders, order)
	}
	if early { // which has no drop, and where no delete reaches a cleared rollup
		drop = &logpb.Order{By: drop.By, Table: drop.Table, Action: &logpb.Order_Delete{Delete: deleteIn(drop)}}
	}
	for _, order := range append(orders, drop) {
		if err := r.obey(order); err != nil {
			return err
		}
	}
	return nil
}

// repeatDelete obeys a delete again, and says what it could not do. The restored policies may refuse what the later
// ones allowed. The rows must go all the same, so it then deletes them in the way that the least can refuse.
func (r *Restore) repeatDelete(order *logpb.Order) (shortfall string) {
	refusal := r.obey(order)
	if refusal == nil {
		return ""
	}
	d := order.GetDelete()
	plain := &logpb.RowDelete{Id: d.Id, MinTime: d.MinTime, MaxTime: d.MaxTime, Shard: d.Shard, Tags: d.Tags}
	if r.source.Level() >= level.Three {
		plain.Cut, plain.Opaque = logpb.RowDelete_CUT_KEEP, d.Opaque
	}
	if err := r.obey(&logpb.Order{By: order.By, Table: order.Table, Action: &logpb.Order_Delete{Delete: plain}}); err != nil {
		return err.Error()
	}
	return "the table's rows are deleted, but a rollup may still count them: " + refusal.Error()
}

func (r *Restore) obey(order *logpb.Order) error {
	command, err := state.EncodeJobs(model.ID{}, &logpb.JobsCommand{Change: &logpb.JobsCommand_Order{Order: order}})
	if err != nil {
		return err
	}
	at := r.source.Position()
	return r.source.Apply(state.Entry{Index: at.Index + 1, Term: at.Term, Data: command}).Err()
}
