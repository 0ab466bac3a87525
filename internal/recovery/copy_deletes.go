package recovery

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// CopySource is a table in a backup.
type CopySource struct {
	// Index is the backup's.
	Index uint64
	// Tables is what ChainOf has returned, and Window that of a rollup.
	Tables []string
	Window time.Duration
	// Undo holds the indexes of the deletes whose rows are wanted.
	Undo []uint64
	// Earlier is what DeletesFrom has returned for the backup.
	Earlier [][]byte
}

// ChainOf returns a table, and then those that it is made from.
func ChainOf(view *state.View, table string) []string {
	return append([]string{table}, chainsOf(view).below(table)...)
}

// DeletesFrom returns the ids of those that a state has had on a chain, or on any rollup that may have been made from it.
// A restore may repeat those on the raw table.
func DeletesFrom(view *state.View, chain []string) (ids [][]byte) {
	mayBeRelated := func(table string) bool {
		_, hasFiles := view.Catalog().Extent(table)
		return !hasFiles || slices.Contains(chain, view.Jobs().Root(table))
	}
	for _, erasure := range erasuresOf(view, mayBeRelated) {
		ids = append(ids, erasure.Delete.Id)
	}
	return ids
}

// CheckRemade refuses to copy a rollup's windows that a backup holds with erased rows, since nothing would ever make
// them again. The caller may name those deletes in undo. It returns the rest of undo, which must be later deletes.
func CheckRemade(backup *state.View, table string, span model.Span, undo []uint64) (later []uint64, _ error) {
	unremade := backup.Jobs().UnremadeDeletes(table, span, backup)
	for _, index := range unremade {
		if !slices.Contains(undo, index) {
			return nil, model.Refuse(model.Precondition, "the backup was taken before %q had made its windows again after the delete at index %d, so they may count erased rows: "+
				"copy the raw table or a later backup, leave those windows out with --from and --to, or add --undo %[2]d to copy them as they were", table, index)
		}
	}
	return slices.DeleteFunc(slices.Clone(undo), func(index uint64) bool { return slices.Contains(unremade, index) }), nil
}

// erasuresOf includes the deletes that stand after a restore, or did until a drop. Those have an order and no erasure.
// Once its order is forgotten, one takes the restore's index.
func erasuresOf(view *state.View, wanted func(table string) bool) (all []*logpb.Erasure) {
	seen := map[string]bool{}
	add := func(erasure *logpb.Erasure) {
		if id := string(erasure.Delete.Id); !seen[id] && wanted(erasure.Table) {
			seen[id], all = true, append(all, erasure)
		}
	}
	for erasure := range view.Jobs().Erasures() {
		add(erasure)
	}
	for order, standing := range view.Standings() {
		if order.GetDelete() != nil && standing.UndoneAt == 0 {
			erasure := erasureAt(order.Index, order.Table, order.GetDelete())
			erasure.Below, erasure.Window = order.Below, order.Window
			add(erasure)
		}
	}
	for _, standing := range view.Jobs().StandingDeletes() {
		if !seen[string(standing.Delete.Id)] && wanted(standing.Table) { // A reopen may have cut it into parts.
			all = append(all, erasureAt(view.Jobs().Forked(), standing.Table, standing.Delete))
		}
	}
	return all
}

func erasureAt(index uint64, table string, d *logpb.RowDelete) *logpb.Erasure {
	d = proto.CloneOf(d)
	d.Index = index
	return &logpb.Erasure{Table: table, Delete: d}
}

// LaterDeletes returns those that a copy must repeat, or erased rows would return. A drop is not among them: to ask
// for the copy of a dropped table is to ask for those very rows.
func (s CopySource) LaterDeletes(now *state.View) (deletes []model.Delete, _ error) {
	unfound, earlier := slices.Clone(s.Undo), map[string]bool{}
	for _, id := range s.Earlier {
		earlier[string(id)] = true
	}
	erasures, unsure := s.erasuresIn(now)
	for _, erasure := range erasures {
		d := erasure.Delete
		switch {
		case d.Index <= s.Index || earlier[string(d.Id)]:
		case slices.Contains(s.Undo, d.Index):
			unfound = slices.DeleteFunc(unfound, func(index uint64) bool { return index == d.Index })
		case d.Shard != nil && erasure.Table != s.Tables[0]:
			if erasure.Finished == 0 || erasure.Parts[0].Files > 0 {
				return nil, model.Refuse(model.Precondition, "the delete at index %d took one shard of %q, and a rollup's rows mix the shards: add --undo %[1]d to copy them all the same", d.Index, erasure.Table)
			}
		default:
			dropped, err := isDrop(now, erasure)
			if err != nil {
				return nil, err
			}
			if !dropped && unsure[erasure] {
				return nil, model.Refuse(model.Precondition, "the cluster does not know whether %q was a rollup of %q at the delete at index %d: add --undo %[3]d, and if it was, repeat that delete on the copy",
					erasure.Table, s.Tables[0], d.Index)
			}
			if !dropped {
				deletes = append(deletes, s.repeatOf(erasure))
			}
		}
	}
	switch {
	case mayHaveForgottenDeletes(now, s.Index):
		return nil, model.Refuse(model.Precondition, "the cluster no longer remembers every delete since that backup: add --undo-all, and repeat on the copy those that must hold")
	case len(unfound) > 0:
		return nil, model.Refuse(model.NotFound, "index %d is not that of a delete from this table since the backup; `keelson history` shows the index of each", unfound[0])
	}
	slices.SortFunc(deletes, func(a, b model.Delete) int { return cmp.Compare(a.Index, b.Index) })
	return deletes, nil
}

// erasuresIn returns the deletes on the source's chain, and those on a rollup above it. Of the latter, some may be unsure.
func (s CopySource) erasuresIn(now *state.View) (_ []*logpb.Erasure, unsure map[*logpb.Erasure]bool) {
	if len(s.Tables) == 0 {
		return nil, nil
	}
	inChain := func(table string) bool { return slices.Contains(s.Tables, table) }
	all, seen := erasuresOf(now, inChain), map[string]bool{}
	for _, erasure := range all {
		seen[string(erasure.Delete.Id)] = true
	}
	others := slices.DeleteFunc(erasuresOf(now, func(table string) bool { return !inChain(table) }), func(erasure *logpb.Erasure) bool {
		return seen[string(erasure.Delete.Id)] // A restore has repeated it on the raw table.
	})
	lowered, unsure := loweredTo(now, s.Tables[0], others)
	return append(all, lowered...), unsure
}

// DeletesAbove returns the deletes and drops that named a rollup of a table, each as it applies to that table's rows.
func DeletesAbove(view *state.View, table string) []*logpb.Erasure {
	lowered, _ := loweredTo(view, table, erasuresOf(view, func(other string) bool { return other != table }))
	return lowered
}

// loweredTo returns the erasures whose tables were rolled up from a table when they were ordered, each as it applies
// to that table's rows. One from below level 6 does not record that, and a drop ends a link, so the orders that the
// state remembers are followed up to each. It is unsure if the link may have lapsed by then.
func loweredTo(view *state.View, table string, erasures []*logpb.Erasure) (lowered []*logpb.Erasure, unsure map[*logpb.Erasure]bool) {
	links, standing := chainsOf(view), map[string]time.Duration{}
	unsure = map[*logpb.Erasure]bool{}
	var orders []*logpb.Order // The newest comes first.
	for order, status := range view.Standings() {
		if status.UndoneAt != 0 {
			continue
		}
		orders = append(orders, order)
		if order.GetDrop() != nil {
			delete(links, order.Table) // Its present link says nothing of the time before.
		}
		links.letLapse(order.GetSet().GetInto()) // This order may have begun the link, or only have changed it.
	}
	for _, d := range view.Jobs().StandingDeletes() {
		if d.Root == table {
			standing[string(d.Delete.Id)] = time.Duration(d.Window)
		}
	}
	slices.SortFunc(erasures, func(a, b *logpb.Erasure) int { return cmp.Compare(a.Delete.Index, b.Delete.Index) })
	for _, erasure := range erasures {
		d := erasure.Delete
		for len(orders) > 0 && orders[len(orders)-1].Index < d.Index {
			links.follow(orders[len(orders)-1])
			orders = orders[:len(orders)-1]
		}
		window, above := standing[string(d.Id)]
		guessed := false
		switch {
		case above:
		case len(erasure.Below) > 0, len(orders) > 0 && recordsChain(erasure, orders[len(orders)-1]):
			window, above = time.Duration(erasure.Window), slices.Contains(erasure.Below, table)
		default:
			window, above = links[erasure.Table].window, slices.Contains(links.below(erasure.Table), table)
			present := view.Jobs().Table(erasure.Table).Rollup
			guessed = links[erasure.Table].lapses && (present == nil || present.Index > d.Index)
		}
		if above && (d.Shard == nil || *d.Shard == model.RollupShard) {
			lowered = append(lowered, lowerErasure(erasure, window))
			unsure[lowered[len(lowered)-1]] = guessed
		}
	}
	return lowered, unsure
}

// lowerErasure takes the points that a delete on a rollup took from its windows, whatever their shard.
func lowerErasure(erasure *logpb.Erasure, window time.Duration) *logpb.Erasure {
	lowered := proto.CloneOf(erasure)
	d := lowered.Delete
	d.Shard = nil
	if d.Cut == logpb.RowDelete_CUT_WIDEN {
		widened := tables.WholeWindows(spans.Of(d), window, true)
		d.MinTime, d.MaxTime = widened.Min, widened.Max
	}
	return lowered
}

// isDrop refuses if the state has forgotten the order, since only that tells a drop from a delete of all time.
func isDrop(view *state.View, erasure *logpb.Erasure) (bool, error) {
	d := erasure.Delete
	if !garbage.Empties(d) {
		return false, nil
	}
	for order := range view.Jobs().Orders() {
		if bytes.Equal(order.GetDrop(), d.Id) || bytes.Equal(order.GetDelete().GetId(), d.Id) {
			return order.GetDrop() != nil, nil
		}
	}
	return false, model.Refuse(model.Precondition, "index %d took every row of %q, and the cluster no longer remembers whether that was a drop or a delete: add --undo %[1]d to copy them all the same", d.Index, erasure.Table)
}

func mayHaveForgottenDeletes(view *state.View, after uint64) bool {
	for erasure := range view.Jobs().Erased() {
		if erasure.Finished <= after {
			return false
		}
	}
	return view.Jobs().ForgottenErasures() > 0
}

// mayHaveKept reports whether a delete may have left a cut window as it was, in the source or in a table that it is made from.
// Only its own record can tell, since a vouch, a reopen or a drop changes what the rollup shows.
func (s CopySource) mayHaveKept(erasure *logpb.Erasure) bool {
	if erasure.Delete.Cut != logpb.RowDelete_CUT_KEEP {
		return false
	}
	keptInChain := func(part *logpb.Erasure_Part) bool { return part.Kept && slices.Contains(s.Tables, part.Table) }
	return garbage.PartOf(erasure, s.Tables[0]) < 0 || slices.ContainsFunc(erasure.Parts, keptInChain)
}

// repeatOf takes the delete's series from all of a window that it cuts, since no copy can be made again from raw rows.
func (s CopySource) repeatOf(erasure *logpb.Erasure) model.Delete {
	d := erasure.Delete
	repeat := model.Delete{Index: d.Index, Shard: d.Shard, Span: tables.WholeWindows(spans.Of(d), s.Window, !s.mayHaveKept(erasure)), Tags: map[string]string{}}
	for _, tag := range d.Tags {
		repeat.Tags[tag.Name] = tag.Value
	}
	return repeat
}

// Repeat hides the rows of some deletes in the files of a copy. It returns the index of each that may take a row within a span.
func Repeat(deletes []model.Delete, files []model.File, span model.Span) (indexes []uint64) {
	for _, d := range deletes {
		taken := spans.Clip(d.Span, span)
		for i := range files {
			file := &files[i]
			if taken.Min <= taken.Max && taken.Overlaps(file.Span) && (d.Shard == nil || *d.Shard == file.Shard) {
				file.PendingDeletes = append(slices.Clip(file.PendingDeletes), d)
				indexes = append(indexes, d.Index)
			}
		}
	}
	return slices.Compact(indexes)
}
