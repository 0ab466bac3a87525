package restore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// erasuresAbove yields the deletes that named a rollup, each with its raw table. The latest state may be from before them.
func (r *Restore) erasuresAbove(yield func(*logpb.Erasure) bool) {
	for _, d := range r.Deletes {
		if len(d.Tables()) == 1 || d.NotApplied == past.UndoneByOperator {
			continue
		}
		erasure := &logpb.Erasure{Table: d.Table, Delete: d.Order(d.Cut).GetDelete(), Below: d.Below, Window: int64(d.Window), Record: d.Recorded()}
		erasure.Delete.Index = d.Index
		if !yield(erasure) {
			return
		}
	}
}

// deletes returns those that the source lacks, in the order in which they were first saved. An order may be the
// repeat of one, so the first with an id counts. An earlier restore knew best which rollups it met.
func (p *aftermath) deletes() []past.Delete {
	found := p.deletesInOrders()
	for _, report := range p.reports {
		for _, d := range report.Deletes {
			d.NotApplied, d.TookBelow, d.Stands, d.Redacted, d.Widened, d.RepeatedAt, d.Earlier = "", false, false, false, nil, 0, false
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
	maps.DeleteFunc(found, func(_ string, d past.Delete) bool { return d.Index <= p.source.Position().Index })
	if p.fork != nil { // With no archive to stop it, it may have confirmed deletes at indexes that the source has used too.
		for _, order := range ordersAfter(p.fork, p.fork.Jobs().Checkpoint().GetIndex()) {
			if d, is := past.DeleteIn(order); is && found[d.ID].ID == "" {
				found[d.ID] = d
			}
		}
	}
	for _, order := range ordersAfter(p.source, 0) {
		if d, is := past.DeleteIn(order); is {
			delete(found, d.ID)
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b past.Delete) int { return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.ID, b.ID)) })
}
