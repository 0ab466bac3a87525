package past

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/tables"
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
	// Redacted is set if the restored rollup has lost the rows, while a table below has rows in those windows again.
	Redacted bool `json:"sealed,omitempty"`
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

// UndoneByOperator is why a delete is not applied, in this restore and in the later ones.
const UndoneByOperator = "the operator has undone it"

// DeleteIn returns the delete or the drop that an order is.
func DeleteIn(order *logpb.Order) (Delete, bool) {
	rows := order.GetDelete()
	if id := order.GetDrop(); id != nil {
		rows = &logpb.RowDelete{Id: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	}
	if rows == nil {
		return Delete{}, false
	}
	d := Delete{
		ID: model.ID(rows.Id).String(), Index: order.Index, Time: Instant(order.At), By: order.By, Table: order.Table,
		From: Instant(rows.MinTime), To: Instant(rows.MaxTime), Shard: rows.Shard, Tags: map[string]string{},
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

// DeleteOf returns the delete or the drop of an erasure that has a record.
func DeleteOf(erasure *logpb.Erasure) Delete {
	rows, record := erasure.Delete, erasure.Record
	order := &logpb.Order{Index: rows.Index, At: rows.At, By: erasure.By, Table: record.Named, Record: record, Action: &logpb.Order_Delete{Delete: rows}}
	if record.Drop {
		order.Action = &logpb.Order_Drop{Drop: rows.Id}
	}
	d, _ := DeleteIn(order)
	return d
}

// IsRepeated reports whether the restore that names the delete applies it.
func (d *Delete) IsRepeated() bool { return !d.Earlier && d.NotApplied != UndoneByOperator }

// Span returns the times that it was ordered for.
func (d *Delete) Span() model.Span { return SpanOf(d.From, d.To) }

// ParsedID returns its ID.
func (d *Delete) ParsedID() model.ID {
	var id model.ID
	_ = id.UnmarshalText([]byte(d.ID)) // only what an order had is reported
	return id
}

// Rows returns the delete's predicate over a span.
func (d *Delete) Rows(span model.Span, shard *string) *logpb.RowDelete {
	rows := &logpb.RowDelete{Id: d.ParsedID().Bytes(), MinTime: span.Min, MaxTime: span.Max, Shard: shard}
	rows.Tags = d.tags()
	return rows
}

// Recorded returns its record, or nil.
func (d *Delete) Recorded() *logpb.DeleteRecord {
	if d.Record == nil {
		return nil
	}
	return d.Record.DeleteRecord
}

// Tables returns the one that the delete named, and then any below it from which a repeat may take rows.
func (d *Delete) Tables() []string {
	if d.Record != nil && d.Record.Raw != d.Table {
		return []string{d.Table, d.Record.Raw}
	}
	return append([]string{d.Table}, d.Below...)
}

// Order returns the one that repeats it.
func (d *Delete) Order(cut logpb.RowDelete_Cut) *logpb.Order {
	rows := d.Rows(d.Span(), d.Shard)
	rows.Cut, rows.Opaque = cut, d.Opaque
	return DeleteOrder(d, d.Table, rows)
}

// DeleteOrder returns an order that repeats a delete on some rows of a table.
func DeleteOrder(d *Delete, table string, rows *logpb.RowDelete) *logpb.Order {
	return &logpb.Order{By: d.By, Table: table, Record: d.Recorded(), Revocable: d.Revocable && d.Record != nil, Below: d.MaybeBelow, Action: &logpb.Order_Delete{Delete: rows}}
}

// TakesMore reports whether the repeat of a delete loses points that the old cluster kept.
func (d *Delete) TakesMore() bool { return d.IsRepeated() && len(d.Widened)+len(d.Uncounted) > 0 }

// Windows returns the windows of a rollup from which the delete takes its series. Min is above Max if there are none.
func (d *Delete) Windows(size time.Duration) model.Span {
	return tables.WholeWindows(d.Span(), size, d.Cut == logpb.RowDelete_CUT_WIDEN)
}

// Root returns the raw table below the delete's, or "".
func (d *Delete) Root() string {
	if len(d.Below) == 0 {
		return ""
	}
	return d.Below[len(d.Below)-1]
}

func (d Delete) tags() (tags []*logpb.RowDelete_Tag) {
	for _, name := range slices.Sorted(maps.Keys(d.Tags)) {
		tags = append(tags, &logpb.RowDelete_Tag{Name: name, Value: d.Tags[name], Key: d.TagKey})
	}
	return tags
}
