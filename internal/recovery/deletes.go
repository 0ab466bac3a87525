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
	// RowsUntil, unless zero, is a time after which it took no row.
	RowsUntil int64 `json:"rowsUntil,omitempty"`
	// Released is set if the objects that a restore left have been let go since, with any rows that it kept from being taken back.
	Released bool `json:"released,omitempty"`
	// Above are the rollups that it reached.
	Above []string `json:"above,omitempty"`
	// Below, if the table is a rollup's, holds the tables that it is made from, down to the raw one. None had a row
	// left in the delete's windows, which are of Window. So where those rows come back, the delete takes them too.
	Below  []string      `json:"below,omitempty"`
	Window time.Duration `json:"window,omitempty"`
	// Beside are other rollups of those rows, which lose them too wherever they are made again.
	Beside []string `json:"beside,omitempty"`

	// TookBelow is set if the restored state could keep the rows out of the rollup only by deleting those below.
	TookBelow bool `json:"tookBelow,omitempty"`
	// Spared says where a restore has repeated it and left the rows below. Their merges are newer than it, and have not heeded it.
	Spared []model.Span `json:"spared,omitempty"`
	// Stands is set if the restored state takes them from the rollup when that is made, since another has yet to count them.
	Stands bool `json:"stands,omitempty"`
	// Widened are the rollups of a dropped table that had yet to make a window again after an earlier delete. They
	// cannot any more, so that delete's series go from all of the window.
	Widened []string `json:"widened,omitempty"`

	// obeyed is set if the source has obeyed it.
	obeyed bool
	// moved is set if a state remembers it at the index and time of a repeat. Only the reports then have its own.
	moved bool
	// blind is set if it came on a rollup after the restore, when raw rows that would have had it refused were yet to be taken back.
	blind bool
}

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

func (d *Delete) span() model.Span { return Range{From: d.From, To: d.To}.span() }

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

// spanBelow returns where a delete on a rollup takes the rows that come back into the tables below. If its caller
// made no choice for the windows that it cuts, those were empty, and must not count its rows when they are made.
func (d *Delete) spanBelow() model.Span {
	if d.Cut == logpb.RowDelete_CUT_UNSPECIFIED {
		return d.span()
	}
	return d.windows(d.Window)
}

// root returns the raw table below the delete's, or "".
func (d *Delete) root() string {
	if len(d.Below) == 0 {
		return ""
	}
	return d.Below[len(d.Below)-1]
}

// chains holds the rollup that fills each table, as orders change that.
type chains map[string]link

type link struct {
	source string
	window time.Duration
}

func chainsOf(view *state.View) chains {
	c := chains{}
	for table := range view.Jobs().Tables() {
		if table.Rollup != nil {
			c[table.Name] = link{table.Rollup.Source, table.Grain}
		}
	}
	return c
}

func (c chains) follow(order *logpb.Order) {
	if policy := order.GetSet(); policy.GetKind() == jobs.Rollup {
		c[policy.Into] = link{order.Table, time.Duration(policy.Window)}
	} else if order.GetDrop() != nil {
		delete(c, order.Table)
	}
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

// deletes returns, in the order in which they were first saved, all that the past shows. It also returns the index up to
// which those after the source are complete, but for the gaps of earlier restores.
func (p *past) deletes() (all []Delete, knownUpTo uint64) {
	found, knownUpTo := p.deletesOfLatest()
	obeyedAt := map[string]uint64{}
	for _, view := range []*state.View{p.source, p.fork} {
		if view == nil {
			continue
		}
		for _, order := range ordersAfter(view, 0) {
			if d, is := deleteIn(order); is {
				if known, was := found[d.ID]; was {
					d = known
				}
				// The source may have forgotten an order that a fork remembers.
				d.obeyed = d.obeyed || view == p.source || d.Index <= view.Jobs().Checkpoint().GetIndex()
				if _, met := obeyedAt[d.ID]; !met && view == p.source {
					obeyedAt[d.ID] = order.Index
				}
				found[d.ID] = d
			}
		}
	}
	for _, report := range slices.Backward(p.reports) {
		for i, first := range slices.Concat(report.EarlierDeletes, report.Deletes) {
			again, repeated := found[first.ID]
			if repeated && again.Index == first.Index && i < len(report.EarlierDeletes) { // That restore had nothing to add.
				continue
			}
			if repeated && report.Format < reportFormat {
				first.Drop, first.Cut, first.Opaque = again.Drop, again.Cut, again.Opaque
				if again.Index < first.Index {
					first.Index, first.Time = again.Index, again.Time
				}
			}
			if first.RowsUntil != 0 { // A repeat knows only of the restored rows.
				first.RowsUntil = max(first.RowsUntil, again.RowsUntil)
			}
			first.moved = again.moved || repeated && again.Index != first.Index
			first.obeyed = again.obeyed || p.fork != p.source && first.Index <= p.source.Position().Index
			if obeyedAt[first.ID] == first.Index && first.NotApplied != undone { // The source is of the history that saved it.
				first.NotApplied = ""
			}
			found[first.ID] = first
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b Delete) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.ID, b.ID)) }), knownUpTo
}

// deletesOfLatest returns, by id, the deletes that the latest state remembers or that have receipts, each with the rollups that it met.
func (p *past) deletesOfLatest() (found map[string]Delete, knownUpTo uint64) {
	source := p.source.Position().Index
	reached := map[string][]string{} // by the deletes that level 3 accepted
	rowsUntil := map[string]int64{}
	for erasure := range p.latest.Jobs().Erasures() {
		id := model.ID(erasure.Delete.Id).String()
		rowsUntil[id] = max(rowsUntil[id], erasure.RowsUntil)
		for _, part := range erasure.Parts {
			reached[id] = append(reached[id], part.Table)
		}
	}
	found, tiers, last := map[string]Delete{}, chainsOf(p.source), chainsOf(p.latest)
	if p.latest.Roster().Epoch != p.source.Roster().Epoch {
		maps.Copy(tiers, last) // The source may be on another branch.
	}
	orders := slices.Concat(ordersAfter(p.latest, 0), p.receipts)
	slices.SortStableFunc(orders, func(a, b *logpb.Order) int { return cmp.Compare(a.Index, b.Index) })
	for i, order := range orders {
		d, is := deleteIn(order)
		d.obeyed = order.Index <= source && p.fork != p.source
		if _, again := found[d.ID]; is && !again {
			// A cleared rollup that has no rows is forgotten with no order.
			droppedLater := func(o *logpb.Order) bool { return o.GetDrop() != nil && o.Table == d.Table }
			if _, stays := last[d.Table]; !d.obeyed && (len(reached[d.ID]) > 0 || p.source.Level() >= level.Three) &&
				(stays || slices.ContainsFunc(orders[i:], droppedLater)) {
				tiers.lower(&d)
			}
			// The source may be of another branch, and an object that it lacks older than a delete that it has obeyed.
			if r := p.latest.Jobs().Table(d.Table).Rollup; d.obeyed && len(reached[d.ID]) > 0 && r != nil && r.Index < d.Index {
				last.lower(&d)
			}
			if tables := reached[d.ID]; len(tables) > 1 {
				d.Above = tables[1:]
			}
			d.RowsUntil = rowsUntil[d.ID]
			found[d.ID] = d
		}
		if !d.obeyed {
			tiers.follow(order)
		}
		if order.Index > p.latest.Position().Index {
			last.follow(order)
		}
	}
	if !remembersAll(p.latest, ordersAfter(p.latest, source)) {
		return found, min(source, p.whole.Index)
	}
	return found, p.whole.Index
}

// sortDeletes reports the deletes that are to be repeated or named, and the earlier ones that an unlisted object must heed.
func (r *Restore) sortDeletes() {
	own := Gap{r.DeletesKnown, r.Start.Index}
	for _, report := range slices.Backward(r.past.reports) {
		r.DeletesKnown = min(r.DeletesKnown, report.DeletesKnown)
		for _, gap := range report.Gaps() {
			if !slices.Contains(r.DeleteGaps, gap) {
				r.DeleteGaps = append(r.DeleteGaps, gap)
			}
		}
	}
	r.DeleteGaps = append(r.DeleteGaps, own)
	r.Deletes = []Delete{}
	var released uint64
	if r.past.latest.Roster().Epoch > 1 {
		released = lastRelease(r.past.latest)
	}
	for i := range r.deletes {
		d := &r.deletes[i]
		if d.Released = d.Released || d.Index < released; !d.isSettled() {
			r.Deletes = append(r.Deletes, *d)
		}
	}
	r.findEarlierDeletes()
}

// isSettled reports whether the source lacks all of the delete's rows.
func (d *Delete) isSettled() bool { return d.obeyed && d.NotApplied == "" }

func (r *Restore) findEarlierDeletes() {
	seen, since := uint64(math.MaxUint64), instant(math.MaxInt64)
	for _, o := range r.unlistedBut(func(o Object) bool { return o.isVoid() && o.Was == nil }) {
		if o = *cmp.Or(o.Was, &o); o.Fate == Listed {
			seen = min(seen, o.Seen)
		} else if made := o.id().Timestamp().Add(-commitWithin); made.Before(since) { // A write's index is older than its id.
			since = made
		}
	}
	for _, o := range r.Unlisted {
		if o.UnknownAt != 0 { // It may prove to be backdated.
			seen = min(seen, o.UnknownAt)
		}
	}
	r.EarlierDeletes = slices.DeleteFunc(slices.Clone(r.deletes), func(d Delete) bool {
		return !d.isSettled() || !d.moved && d.Index <= seen && !d.Time.After(since)
	})
}

// follows reports whether the delete came after an object's rows. Where the clocks cannot tell, it did.
func (d *Delete) follows(o Object) bool {
	if d.Index <= o.After.Index && d.Time.UnixNano() <= o.After.At {
		return false
	}
	return d.Index > o.Seen && (o.Fate == Listed || d.Time.After(o.id().Timestamp().Add(-tables.OrderSlack)))
}
