package tables

import (
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// The deletes from below level 7 have no record, until the raise gives them one. A restore may also have let one stand,
// which then has only its order.

// RecordedDeletes returns every delete and drop that the state remembers, each with its record. Those after the index
// chained are known to be of level 6 or later. The caller must not change them.
func (v *View) RecordedDeletes(chained uint64, files jobs.Lister) (all []*logpb.Erasure) {
	var unrecorded []*logpb.Erasure
	seen, orders := map[string]bool{}, v.ordersInForce()
	add := func(erasure *logpb.Erasure) {
		if erasure.Record == nil {
			erasure = proto.CloneOf(erasure)
			unrecorded = append(unrecorded, erasure)
		}
		all = append(all, erasure)
	}
	for erasure := range v.Erasures() {
		seen[string(erasure.Delete.Id)] = true
		add(erasure)
	}
	for _, order := range orders {
		if d := order.GetDelete(); d != nil && !seen[string(d.Id)] {
			seen[string(d.Id)] = true
			add(&logpb.Erasure{Table: order.Table, Delete: deleteAt(order.Index, d), Below: order.Below, Window: order.Window, Record: order.Record})
		}
	}
	for _, standing := range v.standing { // A reopen may have cut one into parts. With its order forgotten, it takes the restore's index.
		if !seen[string(standing.Delete.Id)] {
			add(&logpb.Erasure{Table: standing.Table, Delete: deleteAt(v.Forked(), standing.Delete)})
		}
	}
	if len(unrecorded) > 0 {
		v.pastOf(orders, chained, files).Resolve(unrecorded)
	}
	return all
}

func deleteAt(index uint64, d *logpb.RowDelete) *logpb.RowDelete {
	d = proto.CloneOf(d)
	d.Index = index
	return d
}

// ordersInForce returns those that have not been undone, oldest first.
func (v *View) ordersInForce() (orders []*logpb.Order) {
	undone := map[uint64]bool{}
	for order := range v.Orders() {
		for _, index := range order.GetUndo().GetLeftOut() {
			undone[index] = true
		}
		if !undone[order.Index] {
			orders = append(orders, order)
		}
	}
	slices.Reverse(orders)
	return orders
}

// Links returns the rollups that there are now.
func (v *View) Links() erasures.Links {
	links := erasures.Links{}
	for t := range v.Tables() {
		if t.Rollup != nil {
			links[t.Name] = erasures.Link{Source: t.Rollup.Source, Window: t.Grain, Lapses: t.Rollup.Cleared}
		}
	}
	return links
}

func (v *View) pastOf(orders []*logpb.Order, chained uint64, files jobs.Lister) erasures.Past {
	past := erasures.Past{Links: v.Links(), SetAt: map[string]uint64{}, Orders: orders, Standing: v.standing, Chained: chained, Forked: v.Forked()}
	for table := range past.Links {
		past.SetAt[table] = v.Table(table).Rollup.Index
	}
	if i := slices.IndexFunc(orders, func(order *logpb.Order) bool { return order.Stamp != 0 }); i >= 0 { // Only level 6 stamps an order.
		past.Chained = min(chained, orders[i].Index-1)
	}
	_, forgottenOrders := v.OrderCount()
	filled := sync.OnceValue(v.everFilled)
	past.MayHaveBeenRollup = func(table string, index uint64) bool {
		return forgottenOrders > 0 && (v.ForgottenRuns() > 0 || filled()[table]) && !beginsWithOlderRawFile(files, table, index)
	}
	return past
}

// everFilled returns the tables in which the remembered runs have landed windows.
func (v *View) everFilled() map[string]bool {
	filled := map[string]bool{}
	for run := range v.Runs() {
		filled[run.Into] = true
	}
	return filled
}

func beginsWithOlderRawFile(files jobs.Lister, table string, index uint64) bool {
	for file := range files.Files(model.Selection{Table: table, Span: model.AllTime()}) {
		return file.Shard != model.RollupShard && file.Index < index
	}
	return false
}

// RecordOldDeletes is for the raise to level 7. It stores the record of each delete. One that named a rollup becomes
// pending again where a live file below still holds its points.
func (s *State) RecordOldDeletes(chained uint64, env jobs.Env) {
	records := map[uint64]*logpb.DeleteRecord{}
	var reopened []*logpb.Erasure
	for _, erasure := range s.RecordedDeletes(chained, env.Catalog) {
		if len(erasure.Parts) == 0 {
			continue
		}
		records[erasure.Delete.Index] = erasure.Record
		if below := slices.Collect(s.stillHolding(erasure, env.Catalog)); len(below) > 0 {
			reopened = append(reopened, s.reachOld(erasure, below))
		}
	}
	s.erasures = slices.Clone(s.erasures)
	for i, erasure := range s.erasures {
		s.erasures[i] = proto.CloneOf(erasure)
		s.erasures[i].Record = records[erasure.Delete.Index]
	}
	s.garbage.AddRecords(records)
	s.erasures = slices.DeleteFunc(s.erasures, func(open *logpb.Erasure) bool {
		return slices.ContainsFunc(reopened, func(e *logpb.Erasure) bool { return e.Delete.Index == open.Delete.Index })
	})
	s.reopenErasures(reopened...)
}

// stillHolding yields, for each table below an old delete's rollup that it has not reached, the delete which that needs.
func (v *View) stillHolding(erasure *logpb.Erasure, files jobs.Lister) iter.Seq[Reach] {
	return func(yield func(Reach) bool) {
		record, d := erasure.Record, erasure.Delete
		for _, table := range slices.Concat(record.OnlyThrough, record.MaybeThrough) {
			span, finding := erasures.TakenFrom(erasure, v.SourceOf(table))
			if finding == erasures.Untouched || garbage.PartOf(erasure, table) >= 0 || !v.Table(table).holdsOnlyHidden(files, span, d.Index) {
				continue
			}
			hidden := &logpb.RowDelete{Id: d.Id, MinTime: span.Min, MaxTime: span.Max, Tags: d.Tags, Index: d.Index, At: d.At}
			if !yield(Reach{Table: table, Hidden: hidden}) {
				return
			}
		}
	}
}

// holdsOnlyHidden reports whether the table has files from before an index within a span, and all their rows there have expired.
// So a delete of those changes no answer. Any others have come back with a restore, which left them on purpose.
func (t *Table) holdsOnlyHidden(files jobs.Lister, span model.Span, index uint64) (holds bool) {
	for file := range files.Files(model.Selection{Table: t.Name, Span: span}) {
		if file.Seen() >= index {
			continue
		}
		expired := spans.TimelineOf(slices.Values(t.expiredOf(&file)))
		if !expired.Covers(spans.Clip(file.Span, span)) {
			return false
		}
		holds = true
	}
	return holds
}

// reachOld makes a delete pending in more tables, at the index that it has had. It returns the erasure that waits for those.
func (s *State) reachOld(erasure *logpb.Erasure, reaches []Reach) *logpb.Erasure {
	erasure = unfinished(erasure)
	for _, reach := range reaches {
		s.insertPending(reach.Table, reach.Hidden)
		erasure.Parts = append(erasure.Parts, &logpb.Erasure_Part{Table: reach.Table})
	}
	return erasure
}
