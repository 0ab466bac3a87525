package erasures

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// A delete from below level 7 has no record. This file makes one from what the state remembers, and marks in it what that
// does not show. The raise to level 7 stores the result, before more is forgotten.

// Past is what a state remembers of how its tables were joined.
type Past struct {
	// Links are the present ones, and SetAt has the index at which each was last set.
	Links Links
	SetAt map[string]uint64
	// Orders are those that have not been undone, oldest first.
	Orders   []*logpb.Order
	Standing []*logpb.StandingDelete
	// Chained is an index after which each delete on a rollup has noted its chain, as level 6 does.
	Chained uint64
	// Forked is the last index at which a restore may have repeated a delete.
	Forked uint64
	// MayHaveBeenRollup is asked about a table of which no link is remembered at an index.
	MayHaveBeenRollup func(table string, index uint64) bool
}

// Resolve gives a record to each of some erasures, which must be the caller's own. One with no parts stands for an order
// that has no erasure.
func (p Past) Resolve(unrecorded []*logpb.Erasure) {
	links, orders, byID := p.firstLinks(), p.Orders, p.ordersByID()
	byIndex := func(a, b *logpb.Erasure) int { return cmp.Compare(a.Delete.Index, b.Delete.Index) }
	for _, erasure := range slices.SortedFunc(slices.Values(unrecorded), byIndex) {
		for len(orders) > 0 && orders[0].Index < erasure.Delete.Index {
			links.Follow(orders[0])
			orders = orders[1:]
		}
		order := byID[string(erasure.Delete.Id)]
		if order.GetDrop() != nil {
			erasure.Record = recordOf(erasure, chain{}, links)
			erasure.Record.Drop = true
			continue
		}
		erasure.Record = recordOf(erasure, p.chainOf(erasure, order, links), links)
		erasure.Record.MaybeDrop = order == nil && Empties(erasure.Delete)
		if erasure.Delete.Index <= p.Forked { // A restore that could not repeat it in full has kept windows unasked.
			doubtKept(erasure.Record)
		}
	}
}

// WithRecord is Resolve for one erasure, which goes by that alone. It returns the erasure itself if it has a record.
func WithRecord(erasure *logpb.Erasure) *logpb.Erasure {
	if erasure.Record == nil {
		erasure = proto.CloneOf(erasure)
		erasure.Record = recordOf(erasure, chain{below: erasure.Below, window: time.Duration(erasure.Window)}, nil)
	}
	return erasure
}

// firstLinks returns those from before the oldest order.
func (p Past) firstLinks() Links {
	links := maps.Clone(p.Links)
	for _, order := range p.Orders {
		if order.GetDrop() != nil {
			delete(links, order.Table) // Its present link says nothing of the time before.
		}
		links.LetLapse(order.GetSet().GetInto()) // This order may have begun the link, or only have changed it.
	}
	return links
}

// ordersByID returns those of the deletes and drops.
func (p Past) ordersByID() map[string]*logpb.Order {
	byID := map[string]*logpb.Order{}
	for _, order := range p.Orders {
		if id := order.GetDrop(); id != nil {
			byID[string(id)] = order
		} else if d := order.GetDelete(); d != nil {
			byID[string(d.Id)] = order
		}
	}
	return byID
}

// chain is what a table was made from when a delete named it. It is empty for a raw table.
type chain struct {
	below  []string
	window time.Duration
	// unsure is set if the table may have been raw, or with nothing below, may have been any table's rollup.
	unsure bool
}

// chainOf takes the erasure's order, which is nil if that is forgotten.
func (p Past) chainOf(erasure *logpb.Erasure, order *logpb.Order, links Links) chain {
	d, table := erasure.Delete, erasure.Table
	if len(erasure.Below) > 0 {
		return chain{below: erasure.Below, window: time.Duration(erasure.Window)}
	}
	if len(order.GetBelow()) > 0 {
		return chain{below: order.Below, unsure: true}
	}
	linked := chain{below: links.Below(table), window: links[table].Window}
	for _, standing := range p.Standing {
		if string(standing.Delete.Id) == string(d.Id) {
			if !slices.Contains(linked.below, standing.Root) {
				linked.below = []string{standing.Root}
			}
			return chain{below: linked.below, window: time.Duration(standing.Window)}
		}
	}
	hasErasure := len(erasure.Parts) > 0
	switch setAt, present := p.SetAt[table]; {
	case hasErasure && d.Index > p.Chained:
		return chain{}
	case linked.below != nil:
		linked.unsure = links[table].Lapses && (!present || setAt > d.Index)
	case !hasErasure && d.Index <= p.Forked: // It may have stood, until a drop.
		linked.unsure = true
	default:
		linked.unsure = p.MayHaveBeenRollup(table, d.Index)
	}
	return linked
}

func recordOf(erasure *logpb.Erasure, of chain, links Links) *logpb.DeleteRecord {
	d := erasure.Delete
	record := &logpb.DeleteRecord{Named: erasure.Table, Raw: erasure.Table, MinTime: d.MinTime, MaxTime: d.MaxTime, Shard: d.Shard}
	if d.Shard != nil && *d.Shard != model.RollupShard {
		of = chain{} // No rollup has such rows.
	}
	if of.unsure {
		record.MaybeRollup, record.MaybeThrough = true, of.below
	} else if len(of.below) > 0 {
		points := pointsBelow(erasure, of.window)
		record.Raw, record.OnlyThrough = of.below[len(of.below)-1], of.below
		record.MinTime, record.MaxTime, record.Shard = points.Min, points.Max, nil
	}
	for _, part := range erasure.Parts {
		if part.Table == record.Named && len(record.OnlyThrough) > 0 {
			record.Rollups = append(record.Rollups, rollupOf(erasure, part, of.window, false))
		} else if part.Table != record.Named && !slices.Contains(of.below, part.Table) {
			blind := record.Shard != nil || len(d.Tags) > 0 && d.Opaque
			record.Rollups = append(record.Rollups, rollupOf(erasure, part, links[part.Table].Window, blind))
		}
	}
	return record
}

// pointsBelow returns the times of the raw points that a delete on a rollup took.
func pointsBelow(erasure *logpb.Erasure, window time.Duration) model.Span {
	d := erasure.Delete
	span := spans.Of(d)
	switch {
	case d.Cut == logpb.RowDelete_CUT_WIDEN:
		return spans.Align(span, int64(window))
	case d.Cut == logpb.RowDelete_CUT_KEEP && (len(erasure.Parts) == 0 || erasure.Parts[0].Kept):
		_, cuts := spans.Split(span, int64(window))
		return Without(span, cuts)
	}
	return span
}

// rollupOf knows only whether a rollup kept some window, and whether it made some again. If it did both, and the delete
// cut two, nothing shows which was which.
func rollupOf(erasure *logpb.Erasure, part *logpb.Erasure_Part, window time.Duration, blind bool) *logpb.DeleteRecord_Rollup {
	if !part.Kept || erasure.Delete.Cut != logpb.RowDelete_CUT_KEEP {
		return RollupOf(part.Table, nil, blind)
	}
	if window == 0 {
		return RollupOf(part.Table, nil, true)
	}
	_, cuts := spans.Split(spans.Of(erasure.Delete), int64(window))
	return RollupOf(part.Table, cuts, blind || part.Remade && len(cuts) > 1)
}

func doubtKept(record *logpb.DeleteRecord) {
	for _, rollup := range record.Rollups {
		rollup.Inexact = rollup.Inexact || len(rollup.Kept) > 0
	}
}

// mayReach reports whether a delete may have named a rollup of some rows.
func mayReach(record *logpb.DeleteRecord, from Source) bool {
	return record.MaybeRollup && (len(record.MaybeThrough) == 0 || slices.Contains(record.MaybeThrough, from.Chain[0]))
}
