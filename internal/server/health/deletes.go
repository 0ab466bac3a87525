package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/erasures"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// DeletionsOf describes how far some deletes have come, and what they wait for. Each names up to so many kept originals.
func DeletionsOf(view *state.View, listed []*logpb.Erasure, originals int, values TagValues) (all []*api.Deletion) {
	kept := view.Jobs().KeptFor(listed, originals)
	for _, erasure := range listed {
		d := deletionOf(view, erasure)
		d.Copies = copiesHolding(view, erasure)
		if d.Selects = describeDelete(erasure.Delete, values); values {
			d.TagKey = erasures.TagKey(erasure.Delete)
		}
		if holders, some := kept[erasure]; some && d.Finished != nil {
			backups := view.Jobs().HoldsBefore(erasure.Finished, jobs.Clock(view.Clock())) // Any table of those may have adopted the same.
			if d.WaitsFor == "" && len(backups) > 0 {
				d.WaitsFor = awaitsBackups(backups)
			}
			nameOriginals(d, holders, view.Jobs().Deleted(erasure) && len(backups) == 0)
		}
		all = append(all, d)
	}
	WithholdLive(view, all...)
	return all
}

// copiesHolding names the tables that were copied from a backup, and may have the rows of a delete which has not reached them.
func copiesHolding(view *state.View, erasure *logpb.Erasure) (names []string) {
	record := erasures.WithRecord(erasure).Record
	for _, copied := range view.Jobs().TableCopies() {
		isRepeated := copied.Index > erasure.Delete.Index && !copied.HasDeleted && !record.Drop
		isOfSource := slices.Contains(copied.Sources, record.Raw) || slices.Contains(copied.Sources, record.Named)
		isReached := copied.Into == record.Raw && copied.Index < erasure.Delete.Index
		if isOfSource && !isRepeated && !isReached && showsOrCounts(view, copied.Into, spans.Of(erasure.Delete)) {
			names = append(names, copied.Into)
		}
	}
	return names
}

// showsOrCounts reports whether a table, or a rollup above it, has a row that stands for some time of a span.
func showsOrCounts(view *state.View, table string, span model.Span) bool {
	lineage := view.Lineage(table)
	return view.Jobs().ShowsAny(view, []string{table}, spans.Align(span, max(1, int64(lineage.Grain)))) ||
		slices.ContainsFunc(lineage.Rollups, func(rollup string) bool { return showsOrCounts(view, rollup, span) })
}

// WithholdLive takes those that a live file needs out of the originals that some deletes name. After a restore, no
// record but the catalog shows that an object was adopted in both histories.
func WithholdLive(view *state.View, deletions ...*api.Deletion) {
	liveAs := map[string]string{}
	for _, d := range deletions {
		for _, name := range d.Originals {
			liveAs[name] = ""
		}
	}
	if len(liveAs) == 0 {
		return
	}
	for file := range view.Catalog().Outside(garbage.Folder(view.Roster().Cluster), 0) {
		alias, _ := model.ParseAlias(file.Key)
		if _, named := liveAs[alias.Original()]; named {
			liveAs[alias.Original()] = file.Key
		}
	}
	for _, d := range deletions {
		if len(d.Originals) == 0 {
			continue
		}
		d.WaitsFor = AwaitsAnotherDelete(liveAs[d.Originals[0]])
		d.Originals = slices.DeleteFunc(d.Originals, func(name string) bool { return liveAs[name] != "" })
		slices.Sort(d.Originals)
		d.Originals = slices.Compact(d.Originals)
		if len(d.Originals) > 0 {
			d.WaitsFor = AwaitsDeletionOf(d.Originals[0])
		}
	}
}

// nameOriginals asks for their deletion only once they are free, which is when no undo and no backup can list them again.
func nameOriginals(d *api.Deletion, holders garbage.Holders, free bool) {
	var names []string
	for _, key := range holders.Unused {
		alias, _ := model.ParseAlias(key)
		names = append(names, alias.Original())
	}
	switch d.State = "removed"; {
	case len(names) == 0:
		d.WaitsFor = AwaitsAnotherDelete(holders.Readopted)
	case free && holders.Uncollected:
		d.WaitsFor = "the end of the grace and of the backups that keep an adopted original, which left the table after this delete. Leave the originals until then"
	case free:
		d.Originals, d.WaitsFor = names, AwaitsDeletionOf(names[0])
	default:
		d.WaitsFor += fmt.Sprintf(". Kept originals hold its rows too, such as %q. Leave those until then, since an undo or a backup needs them", names[0])
	}
}

// AwaitsAnotherDelete says what a delete waits for whose original may be live again.
func AwaitsAnotherDelete(alias string) string {
	return fmt.Sprintf("another delete, since %q still holds its rows, and has been adopted again", model.ObjectKey(alias))
}

// AwaitsDeletionOf says what a delete waits for that only kept originals hold up.
func AwaitsDeletionOf(original string) string {
	return fmt.Sprintf("you to delete the adopted originals that were kept, such as %q", original)
}

func deletionOf(view *state.View, erasure *logpb.Erasure) *api.Deletion {
	work, d := view.Jobs(), erasure.Delete
	out := &api.Deletion{Index: d.Index, Table: erasure.Table, By: erasure.By, Saved: api.TimeOf(d.At)}
	if !tables.IsRevocable(d) {
		out.Final = api.TimeOf(cmp.Or(d.FinalAt, d.At))
	}
	kept := KeptBy(work, erasure.Parts)
	for _, part := range erasure.Parts {
		removal := &api.Removal{Table: part.Table, Rows: part.Rows, Files: part.Files, Bytes: part.Bytes, Kept: slices.Contains(kept, part.Table)}
		if pending := pendingPart(work, erasure, part.Table); pending != nil {
			removal.Rows, removal.Files, removal.Bytes = pending.Rows, pending.Files, pending.Bytes
		}
		out.Tables = append(out.Tables, removal)
	}
	for _, table := range kept {
		if !slices.ContainsFunc(erasure.Parts, func(part *logpb.Erasure_Part) bool { return part.Table == table }) {
			out.Tables = append(out.Tables, &api.Removal{Table: table, Kept: true})
		}
	}
	last, spared := lastToFinish(view, erasure)
	switch {
	case last.Finished == 0:
		table := work.WaitsFor(last)
		out.State, out.WaitsFor = "pending", cmp.Or(obstacleIn(work, last, table), fmt.Sprintf("the work on table %q", table))
		noteWindow(view, last, out)
	case spared != "":
		out.State, out.WaitsFor = "pending", fmt.Sprintf("you to repeat it on %q, since it has spared %q, which still has its points", erasure.Record.Raw, spared)
	default:
		out.State, out.Finished = "erased", api.TimeOf(last.FinishedAt)
		if out.WaitsFor = objectsLeft(view, last); out.WaitsFor != "" {
			out.State = "removed"
		}
	}
	return out
}

// lastToFinish returns the delete by whose progress one is judged. That is another only if this one has spared some
// tables, from which the other takes its points. It also names a table from which none does.
func lastToFinish(view *state.View, erasure *logpb.Erasure) (last *logpb.Erasure, spared string) {
	last = erasure
	for table, other := range view.Jobs().Spared(erasure, view) {
		switch {
		case other == nil:
			spared = cmp.Or(spared, table)
		case last.Finished != 0 && (other.Finished == 0 || other.Finished > last.Finished):
			last = other
		}
	}
	return last, spared
}

// noteWindow is for an open erasure. One that was final at once goes from pending to removed, as it always has.
func noteWindow(view *state.View, erasure *logpb.Erasure, out *api.Deletion) {
	hidden := erasure.Delete.FinalIndex != 0 && view.Jobs().Owing(erasure) == ""
	if hidden {
		out.State = "hidden"
	}
	order := view.Jobs().Revocable(erasure.Delete.Index)
	if order == nil {
		return
	}
	out.BlockedBy = view.Jobs().Blocker(order, view, view.Clock().Now)
	if out.UndoUntil = api.TimeOf(view.UndoUntil(order)); hidden {
		out.WaitsFor = fmt.Sprintf("the end of its undo window; `keelson job deletes --erase %d` ends that now", order.Index)
	}
}

// objectsLeft says what keeps objects that may hold the rows of a finished delete, if anything does. Those
// include orphans, such as the first upload of a write that was sent again.
func objectsLeft(view *state.View, erasure *logpb.Erasure) string {
	work, backups := view.Jobs(), view.Jobs().HoldsOver(erasure, jobs.Clock(view.Clock()))
	switch swept := work.Swept(erasure, view.Settings()); {
	case len(backups) > 0:
		return awaitsBackups(backups)
	case !swept && work.Sweep().Held:
		return "the sweep, which is held"
	case (!swept || !work.Deleted(erasure)) && work.HeldByUndeleted(erasure):
		return "objects that may hold its rows, and that the store will not delete: see the parked collection"
	case !work.Deleted(erasure):
		return "the delete grace, and then the deletion of the old objects"
	case !swept:
		return "the id horizon, and then the sweep for uploads that were never committed"
	}
	return ""
}

// pendingPart returns an erasure's delete in one table, while that has files left.
func pendingPart(work *tables.View, erasure *logpb.Erasure, table string) *logpb.RowDelete {
	deletes := work.Table(table).Deletes
	i, found := slices.BinarySearchFunc(deletes, erasure.Delete.Index, func(d tables.PendingDelete, index uint64) int { return cmp.Compare(d.Index, index) })
	if !found {
		return nil
	}
	return deletes[i].Record
}

// obstacleIn names what keeps an erasure from finishing in a table, if that is not the leader's own work.
func obstacleIn(work *tables.View, erasure *logpb.Erasure, table string) string {
	if d := pendingPart(work, erasure, table); d != nil && !tables.IsRevocable(d) {
		return foreignFiles(d)
	}
	if order := work.Shielding(erasure, table); order != 0 {
		return fmt.Sprintf("the order at index %d, which has hidden windows of %q that count its rows, and can still be undone; `keelson job deletes --erase %[1]d` makes that final", order, table)
	}
	for r := work.Table(table).Rollup; r != nil; r = work.Table(r.Source).Rollup {
		if r.Paused {
			return fmt.Sprintf("the rollup into %q, which is paused", r.Into)
		}
	}
	for _, job := range work.Open() {
		if job.Kind == jobs.Compaction && job.Table == table && work.WaitsForClaim(erasure, job) {
			lapses := job.LeaseEnd - int64(jobs.LeaseOf(job)-jobs.Lease)
			return fmt.Sprintf("a merge that %s claimed before it, which lapses at %s", job.Node, spans.FormatTime(lapses))
		}
	}
	return ""
}

func foreignFiles(d *logpb.RowDelete) string {
	if d.Foreign == 0 {
		return ""
	}
	return fmt.Sprintf("files that this database cannot rewrite: %d", d.Foreign)
}

// PendingDeletes shows a final delete as a job in each table where it has files left, or waits for other work.
func PendingDeletes(work *tables.View, now time.Time) (pending []*api.Job) {
	add := func(table string, d *logpb.RowDelete, stuckOn string, idle time.Duration) {
		job := jobOf(&logpb.Job{Id: d.Id, Kind: jobs.Delete, Table: table, MinTime: d.MinTime, MaxTime: d.MaxTime, At: d.At}, "pending")
		job.StuckOn, job.Idle, pending = stuckOn, durationpb.New(idle), append(pending, job)
	}
	waited := func(d *logpb.RowDelete) time.Duration { return now.Sub(time.Unix(0, cmp.Or(d.FinalAt, d.At))) }
	for t := range work.Tables() {
		for _, d := range t.FinalDeletes() {
			add(t.Name, d.Record, foreignFiles(d.Record), work.Idle(jobs.Delete, t.Name, waited(d.Record), now))
		}
	}
	for _, erasure := range work.FinalErasures() {
		if table := work.WaitsFor(erasure); pendingPart(work, erasure, table) == nil {
			obstacle := obstacleIn(work, erasure, table)
			add(table, erasure.Delete, obstacle, idleBehind(work, table, obstacle != "", waited(erasure.Delete), now))
		}
	}
	slices.SortStableFunc(pending, func(a, b *api.Job) int { return cmp.Compare(a.Table, b.Table) })
	return pending
}

// idleBehind is how long a delete that has no files left in a table has stood still. One that waits for a
// window to be made again is only as idle as that rollup.
func idleBehind(work *tables.View, table string, obstructed bool, waited time.Duration, now time.Time) time.Duration {
	switch r := work.Table(table).Rollup; {
	case obstructed:
		return max(0, waited)
	case r != nil:
		return rollupIdle(work, r, min(waited, work.RollupLate(r, now)), now)
	}
	return 0
}

// KeptBy names the tables that go on counting some of a delete's rows: those that were left as they are, and
// those that are made from one, even by a rollup that was set later.
func KeptBy(work *tables.View, parts []*logpb.Erasure_Part) (kept []string) {
	var keep func(table string)
	keep = func(table string) {
		if slices.Contains(kept, table) {
			return
		}
		kept = append(kept, table)
		for above := range work.RollupsOf(table) {
			keep(above.Into)
		}
	}
	for _, part := range parts {
		if part.Kept {
			keep(part.Table)
		}
	}
	return kept
}

// BackupsOf names the backups from before an index that may keep an object of a table, or of one that rollups join to it.
func BackupsOf(view *state.View, table string, index uint64) []string {
	return nameBackups(view.Jobs().HoldsOn([]string{table}, index, jobs.Clock(view.Clock())))
}

func awaitsBackups(holds []*logpb.Hold) string {
	return "the end of the backups that keep its old objects: " + strings.Join(nameBackups(holds), ", ")
}

func nameBackups(holds []*logpb.Hold) (names []string) {
	for _, hold := range holds {
		names = append(names, fmt.Sprintf("%q (%s, until %s)", hold.Name, model.ID(hold.Id), spans.FormatTime(hold.Until)))
	}
	return names
}
