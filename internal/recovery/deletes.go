package recovery

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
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
	// NotApplied says which of its rows are back and why, if any are.
	NotApplied string `json:"notApplied,omitempty"`

	Drop   bool                `json:"drop,omitempty"`
	Cut    logpb.RowDelete_Cut `json:"cut,omitempty"`
	Opaque bool                `json:"opaque,omitempty"`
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
	// Widened are the rollups of a dropped table that had yet to make a window again after an earlier delete. They
	// cannot any more, so that delete's series go from all of the window.
	Widened []string `json:"widened,omitempty"`

	// RepeatedAt is the index at which the restore has recorded its repeat.
	RepeatedAt uint64 `json:"repeatedAt,omitempty"`
	// Earlier is set if it is from before the source, and is only named again.
	Earlier bool `json:"earlier,omitempty"`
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
		d.Tags[tag.Name] = tag.Value
	}
	return d, true
}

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
		rows.Tags = append(rows.Tags, &logpb.RowDelete_Tag{Name: name, Value: d.Tags[name]})
	}
	return rows
}

// windows returns the windows of a rollup from which the delete takes its series. Min is above Max if there are none.
func (d *Delete) windows(size time.Duration) model.Span {
	return tables.WholeWindows(d.span(), size, d.Cut == logpb.RowDelete_CUT_WIDEN)
}

// root returns the raw table below the delete's, or "".
func (d *Delete) root() string {
	if len(d.Below) == 0 {
		return ""
	}
	return d.Below[len(d.Below)-1]
}

// erasuresAbove yields the deletes that named a rollup, each with its chain. The history that ends may have no such record:
// a standing delete has no erasure, and one from below level 6 names no chain.
func (r *Restore) erasuresAbove(yield func(*logpb.Erasure) bool) {
	for _, d := range r.Deletes {
		if len(d.Below) == 0 || d.NotApplied == undoneByOperator {
			continue
		}
		erasure := erasureAt(d.Index, d.Table, d.rows(d.span(), d.Shard))
		erasure.Below, erasure.Window = d.Below, int64(d.Window)
		if !yield(erasure) {
			return
		}
	}
}

// chains holds the rollup that fills each table, as orders change that.
type chains map[string]link

type link struct {
	source string
	window time.Duration
	// lapses is set once the rollup is cleared. It is then forgotten, with no order, as soon as it has no rows.
	lapses bool
}

func chainsOf(view *state.View) chains {
	c := chains{}
	for table := range view.Jobs().Tables() {
		if table.Rollup != nil {
			c[table.Name] = link{table.Rollup.Source, table.Grain, table.Rollup.Cleared}
		}
	}
	return c
}

func (c chains) follow(order *logpb.Order) {
	switch policy := order.GetSet(); {
	case policy.GetKind() == jobs.Rollup:
		c[policy.Into] = link{source: order.Table, window: time.Duration(policy.Window)}
	case order.GetDrop() != nil:
		delete(c, order.Table)
	case order.GetClear() == jobs.Rollup:
		for table, l := range c {
			if l.source == order.Table && cmp.Or(order.Into, table) == table {
				c.letLapse(table)
			}
		}
	}
}

func (c chains) letLapse(table string) {
	if l, found := c[table]; found {
		c[table] = link{l.source, l.window, true}
	}
}

// recordsChain reports whether an erasure's Below can be believed, even if it is empty. It can if the erasure is that
// order's own, and the order is of level 6, which the stamp shows.
func recordsChain(erasure *logpb.Erasure, order *logpb.Order) bool {
	return order.GetStamp() != 0 && len(erasure.GetParts()) > 0 && erasure.Delete.Index == order.Index
}

func (c chains) below(table string) (tables []string) {
	for l, found := c[table]; found && !slices.Contains(tables, l.source); l, found = c[l.source] {
		tables = append(tables, l.source)
	}
	return tables
}

// lower finds the rows from which a delete's table is made. The delete must be one that level 3 accepted: an
// older one, and a drop, did not wait for those rows to go.
func (c chains) lower(d *Delete) {
	if d.Drop || d.Shard != nil && *d.Shard != model.RollupShard {
		return
	}
	if d.Below, d.Window = c.below(d.Table), c[d.Table].window; d.Below == nil {
		return
	}
	for table := range c {
		below := c.below(table)
		if table != d.Table && slices.Contains(below, d.root()) && !slices.Contains(below, d.Table) && !slices.Contains(d.Below, table) {
			d.Beside = append(d.Beside, table)
		}
	}
	slices.Sort(d.Beside)
}

// deletes returns those that the source lacks, in the order in which they were first saved. An order may be the
// repeat of one, so the first with an id counts. An earlier restore knew best which rollups it met.
func (p *past) deletes() []Delete {
	found := p.deletesInOrders()
	for _, report := range p.reports {
		for _, d := range report.Deletes {
			d.NotApplied, d.TookBelow, d.Stands, d.Sealed, d.Widened, d.RepeatedAt, d.Earlier = "", false, false, false, nil, 0, false
			ordered, known := found[d.ID]
			if known && report.Format < 2 { // The earliest reports lack these.
				d.Drop, d.Cut, d.Opaque = ordered.Drop, ordered.Cut, ordered.Opaque
			}
			if known && ordered.Index == d.Index { // It is no repeat, and the report of an earlier release has no checksum.
				d.Table, d.From, d.To, d.Shard, d.Tags = ordered.Table, ordered.From, ordered.To, ordered.Shard, ordered.Tags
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

// deletesInOrders returns, by id, the deletes among the later orders, each with the tables that were then below its own.
func (p *past) deletesInOrders() map[string]Delete {
	// Below level 3, a delete on a rollup did not wait for the raw rows to go. Later levels record an erasure for each.
	recorded := map[string]*logpb.Erasure{}
	for erasure := range p.latest.Jobs().Erasures() {
		recorded[model.ID(erasure.Delete.Id).String()] = erasure
	}
	found, tiers, last := map[string]Delete{}, chainsOf(p.source), chainsOf(p.latest)
	if p.latest.Roster().Epoch != p.source.Roster().Epoch {
		for table := range tiers { // The source may be on another branch.
			tiers.letLapse(table)
		}
		maps.Copy(tiers, last)
	}
	for i, order := range p.orders {
		d, is := deleteIn(order)
		if _, again := found[d.ID]; is && !again {
			droppedLater := func(o *logpb.Order) bool { return o.GetDrop() != nil && o.Table == d.Table }
			erasure := recorded[d.ID]
			_, stays := last[d.Table]
			linked := !tiers[d.Table].lapses || stays || slices.ContainsFunc(p.orders[i:], droppedLater)
			if recordsChain(erasure, order) {
				linked = len(erasure.Below) > 0
			}
			if linked && (erasure != nil || p.source.Level() >= level.Three) {
				tiers.lower(&d)
			}
			found[d.ID] = d
		}
		if tiers.follow(order); order.Index > p.latest.Position().Index {
			last.follow(order)
		}
	}
	return found
}
