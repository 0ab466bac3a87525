package recovery

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Delete is a delete, or the drop of a table. A restore applies it again, or erased rows would return.
type Delete struct {
	ID string `json:"id"`
	// Index and Time are those at which it was first saved, however many restores have repeated it.
	Index uint64            `json:"index"`
	Time  time.Time         `json:"time"`
	By    string            `json:"by"`
	Table string            `json:"table"`
	From  time.Time         `json:"from"`
	To    time.Time         `json:"to"`
	Shard *string           `json:"shard,omitempty"`
	Tags  map[string]string `json:"tags,omitempty"`
	// TagKey is set if Tags has only the hashes of its values, as in model.Delete.
	TagKey string `json:"tagKey,omitempty"`
	// NotApplied says which of its rows are back and why, if any are.
	NotApplied string `json:"notApplied,omitempty"`

	Drop   bool                `json:"drop,omitempty"`
	Cut    logpb.RowDelete_Cut `json:"cut,omitempty"`
	Opaque bool                `json:"opaque,omitempty"`
	// Record says whose points it took. A delete from below level 7 may have none, and then has the next four instead.
	Record *Record `json:"record,omitempty"`
	// MaybeBelow is like Below, if nothing shows whether the table was still a rollup.
	MaybeBelow []string `json:"maybeBelow,omitempty"`
	// Below, if the table is a rollup's, holds the tables that it is made from, down to the raw one. None had a row
	// left in the delete's windows, which are of Window. So where those rows come back, the delete must keep them out of the rollup.
	Below  []string      `json:"below,omitempty"`
	Window time.Duration `json:"window,omitempty"`
	// Beside are other rollups of those rows, which lose them too wherever they are made again.
	Beside []string `json:"beside,omitempty"`

	// TookBelow is set if the restored state could keep the rows out of the rollup only by deleting those below.
	TookBelow bool `json:"tookBelow,omitempty"`
	// Stands is set if the restored state takes them from the rollup when that is made.
	Stands bool `json:"stands,omitempty"`
	// Sealed is set if the restored rollup has lost the rows, while a table below has rows in those windows again.
	Sealed bool `json:"sealed,omitempty"`
	// Widened are the rollups that cannot make a window again which the delete cuts, so that its series go from all of the
	// window. Those of a drop had yet to make one again after an earlier delete.
	Widened []string `json:"widened,omitempty"`
	// Uncounted are the rollups that had counted rows before a drop which they have yet to count in the restored state.
	Uncounted []string `json:"uncounted,omitempty"`
	// Resumes are the cleared rollups that the restore sets again, as the old cluster had, so that they make a cut window again.
	Resumes []string `json:"resumes,omitempty"`

	// RepeatedAt is the index at which the restore has recorded its repeat.
	RepeatedAt uint64 `json:"repeatedAt,omitempty"`
	// Revocable is set if the old cluster could still undo it. The new one then can, by RepeatedAt.
	Revocable bool `json:"revocable,omitempty"`
	// Earlier is set if it is from before the source, and is only named again.
	Earlier bool `json:"earlier,omitempty"`
}

// Record is a delete's record, as a report holds it.
type Record struct{ *logpb.DeleteRecord }

// MarshalJSON implements json.Marshaler.
func (r *Record) MarshalJSON() ([]byte, error) { return protojson.Marshal(r.DeleteRecord) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Record) UnmarshalJSON(data []byte) error {
	r.DeleteRecord = &logpb.DeleteRecord{}
	return protojson.Unmarshal(data, r.DeleteRecord)
}

// undoneByOperator is why a delete is not applied, in this restore and in every later one.
const undoneByOperator = "the operator has undone it"

// deleteIn returns the delete or the drop that an order is.
func deleteIn(order *logpb.Order) (Delete, bool) {
	rows := order.GetDelete()
	if id := order.GetDrop(); id != nil {
		rows = &logpb.RowDelete{Id: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	}
	if rows == nil {
		return Delete{}, false
	}
	d := Delete{
		ID: model.ID(rows.Id).String(), Index: order.Index, Time: instant(order.At), By: order.By, Table: order.Table,
		From: instant(rows.MinTime), To: instant(rows.MaxTime), Shard: rows.Shard, Tags: map[string]string{},
		Drop: order.GetDrop() != nil, Cut: rows.Cut, Opaque: rows.Opaque,
	}
	for _, tag := range rows.Tags {
		d.Tags[tag.Name], d.TagKey = tag.Value, tag.Key
	}
	if order.Record != nil {
		d.Record = &Record{order.Record}
	}
	return d, true
}

func (d *Delete) isRepeated() bool { return !d.Earlier && d.NotApplied != undoneByOperator }

func (d *Delete) span() model.Span { return spanOf(d.From, d.To) }

func (d *Delete) id() model.ID {
	var id model.ID
	_ = id.UnmarshalText([]byte(d.ID)) // only what an order had is reported
	return id
}

// rows returns the delete's predicate over a span.
func (d *Delete) rows(span model.Span, shard *string) *logpb.RowDelete {
	rows := &logpb.RowDelete{Id: d.id().Bytes(), MinTime: span.Min, MaxTime: span.Max, Shard: shard}
	for _, name := range slices.Sorted(maps.Keys(d.Tags)) {
		rows.Tags = append(rows.Tags, &logpb.RowDelete_Tag{Name: name, Value: d.Tags[name], Key: d.TagKey})
	}
	return rows
}

// erasuresAbove yields the deletes that named a rollup, each with its raw table. The latest state may be from before them.
func (r *Restore) erasuresAbove(yield func(*logpb.Erasure) bool) {
	for _, d := range r.Deletes {
		if len(d.tables()) == 1 || d.NotApplied == undoneByOperator {
			continue
		}
		erasure := &logpb.Erasure{Table: d.Table, Delete: d.order(d.Cut).GetDelete(), Below: d.Below, Window: int64(d.Window), Record: d.record()}
		erasure.Delete.Index = d.Index
		if !yield(erasure) {
			return
		}
	}
}

func (d *Delete) record() *logpb.DeleteRecord {
	if d.Record == nil {
		return nil
	}
	return d.Record.DeleteRecord
}

// tables returns the one that the delete named, and then any below it from which a repeat may take rows.
func (d *Delete) tables() []string {
	if d.Record != nil && d.Record.Raw != d.Table {
		return []string{d.Table, d.Record.Raw}
	}
	return append([]string{d.Table}, d.Below...)
}

// deletes returns those that the source lacks, in the order in which they were first saved. An order may be the
// repeat of one, so the first with an id counts. An earlier restore knew best which rollups it met.
func (p *past) deletes() []Delete {
	found := p.deletesInOrders()
	for _, report := range p.reports {
		for _, d := range report.Deletes {
			d.NotApplied, d.TookBelow, d.Stands, d.Sealed, d.Widened, d.RepeatedAt, d.Earlier = "", false, false, false, nil, 0, false
			d.Uncounted, d.Resumes = nil, nil
			ordered, known := found[d.ID]
			if d.Record == nil { // A restore at level 6 has dropped it.
				d.Record = ordered.Record
			}
			if known && report.Format < 2 { // The earliest reports lack these.
				d.Drop, d.Cut, d.Opaque = ordered.Drop, ordered.Cut, ordered.Opaque
			}
			if known && ordered.Index == d.Index { // It is no repeat, and the report of an earlier release has no checksum.
				d.Table, d.From, d.To, d.Shard = ordered.Table, ordered.From, ordered.To, ordered.Shard
				d.Tags, d.TagKey = ordered.Tags, ordered.TagKey
			}
			found[d.ID] = d
		}
	}
	maps.DeleteFunc(found, func(_ string, d Delete) bool { return d.Index <= p.source.Position().Index })
	if p.fork != nil { // With no archive to stop it, it may have confirmed deletes at indexes that the source has used too.
		for _, order := range ordersAfter(p.fork, p.fork.Jobs().Checkpoint().GetIndex()) {
			if d, is := deleteIn(order); is && found[d.ID].ID == "" {
				found[d.ID] = d
			}
		}
	}
	for _, order := range ordersAfter(p.source, 0) {
		if d, is := deleteIn(order); is {
			delete(found, d.ID)
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b Delete) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.ID, b.ID)) })
}
