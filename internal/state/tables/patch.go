package tables

import (
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// A patch is made from the stored form, and is applied by the code that loads a snapshot. It names no field,
// so whatever a snapshot keeps reaches the readers too.

// Watermark says how far a view had come, and holds none of its memory.
type Watermark struct {
	generation uint64
	queues     map[string]cow.QueueWatermark
}

// Watermark returns the view's.
func (v *View) Watermark() Watermark {
	header, queues := v.store()
	w := Watermark{v.tables.Generation(), make(map[string]cow.QueueWatermark, len(queues))}
	for i, name := range queueNames(header, len(queues)) {
		w.queues[name] = queues[i].Watermark()
	}
	return w
}

// queueNames gives each queue a name that it keeps while holds come and go.
func queueNames(header *logpb.JobsState, count int) (names []string) {
	for i := range count - len(header.Holds) {
		names = append(names, strconv.Itoa(i))
	}
	for _, h := range header.Holds {
		names = append(names, string(h.Id)+strconv.FormatUint(h.EndTombstone, 10)) // An id may return once its queue is spent.
	}
	return names
}

// PatchSince returns what has changed since a watermark, or nil if nothing has. Given the view that had the watermark,
// it is small and fits only that. Given nil, it holds each changed record whole, and fits every view from the watermark on.
func (v *View) PatchSince(since Watermark, base *View) *logpb.JobsPatch {
	header, queues := v.store()
	patch := &logpb.JobsPatch{}
	if base == nil {
		patch.Header, base = cow.Diff(nil, header), &View{}
	} else if !cow.Identical(base.withoutTables(), v.withoutTables()) {
		before, _ := base.store()
		if len(v.revocables) > 0 { // Days of orders are too many to encode for each batch.
			patch.Revocables = cow.DiffList(base.revocables, v.revocables, (*logpb.Revocable).GetIndex)
			patch.Erasures = cow.DiffList(base.erasures, v.erasures, indexOfErasure)
			patch.HiddenErasures = cow.DiffList(base.hiddenErasures, v.hiddenErasures, indexOfErasure)
			before.Revocables, before.Erasures, before.HiddenErasures = nil, nil, nil
			header.Revocables, header.Erasures, header.HiddenErasures = nil, nil, nil
		}
		patch.Header = cow.Diff(before, header)
	}
	for i, name := range queueNames(header, len(queues)) {
		q := queues[i].PatchSince(since.queues[name])
		if q == nil {
			continue
		}
		if !holdsTombstones(header, i, len(queues)) { // A reader may keep a stub for any chunk, and it reads these.
			cow.SpellOut(q)
		}
		q.Place, patch.Queues = uint32(i), append(patch.Queues, q)
	}
	var edited []*Table
	edited, patch.Pruned = v.tables.Since(since.generation)
	d := tableDiffer{splitsDeletes: len(v.revocables) > 0}
	for _, t := range edited {
		if p := d.diff(base.Table(t.Name), t); p != nil {
			patch.Tables = append(patch.Tables, p)
		}
	}
	if proto.Size(patch) == 0 {
		return nil
	}
	return patch
}

func (v *View) withoutTables() *View {
	rest := *v
	rest.tables, rest.old = cow.Directory[Table]{}, cow.Directory[level2Table]{}
	return &rest
}

// Patch returns the state that a patch makes of this one, which must no longer be used.
func (s *State) Patch(patch *logpb.JobsPatch) (_ *State, err error) {
	revocables, erasures, hidden := s.revocables, s.erasures, s.hiddenErasures
	if patch.GetRevocables() != nil {
		s.revocables, s.erasures, s.hiddenErasures = nil, nil, nil
	}
	if patch.GetHeader() != nil {
		if s, err = s.withHeader(patch.GetHeader()); err != nil {
			return nil, fmt.Errorf("the jobs: %w", err)
		}
	}
	if patch.GetRevocables() != nil {
		if s.revocables, err = cow.PatchList(revocables, patch.GetRevocables()); err != nil {
			return nil, fmt.Errorf("the orders that are not final: %w", err)
		}
		if s.erasures, err = cow.PatchList(erasures, patch.GetErasures()); err != nil {
			return nil, fmt.Errorf("the open deletes: %w", err)
		}
		if s.hiddenErasures, err = cow.PatchList(hidden, patch.GetHiddenErasures()); err != nil {
			return nil, fmt.Errorf("the hidden deletes: %w", err)
		}
	}
	for _, p := range patch.GetQueues() {
		s.garbage.Unshare()
		if _, queues := s.store(); int(p.GetPlace()) >= len(queues) || queues[p.GetPlace()].Patch(p) != nil {
			return nil, fmt.Errorf("queue %d: %w", p.GetPlace(), cow.ErrMisfit)
		}
	}
	for _, left := range patch.GetPruned() {
		s.tables.Prune(left)
	}
	for _, p := range patch.GetTables() {
		if err := s.edit(p.GetName()).patch(p); err != nil {
			return nil, fmt.Errorf("table %q: %w", p.GetName(), err)
		}
	}
	return s, nil
}

func (s *State) withHeader(delta *logpb.Delta) (*State, error) {
	before, oldQueues := s.store()
	next, header := New(s.level), &logpb.JobsState{}
	if err := cow.Patch(before, delta, header); err != nil {
		return nil, err
	}
	if err := next.loadHeader(header); err != nil {
		return nil, err
	}
	next.tables = s.tables
	kept := map[string]cow.Queue{}
	for i, name := range queueNames(before, len(oldQueues)) {
		kept[name] = *oldQueues[i]
	}
	_, queues := next.store()
	for i, name := range queueNames(header, len(queues)) {
		*queues[i] = kept[name]
	}
	return next, nil
}

// timelines appends those that are patched apart from the table's record, since they may be long.
// Any other travels within the record.
func (t *Table) timelines(to []*spans.Timeline) []*spans.Timeline {
	to = append(to, &t.expired, &t.gone, &t.unchecked, &t.untouched)
	if r := t.Rollup; r != nil {
		to = r.windows.AppendPatched(to)
	}
	return to
}

// splitTable is a copy of a table, whose timelines have been taken out of it.
type splitTable struct {
	table     Table
	tier      Tier
	timelines []spans.Timeline
}

func (s *splitTable) set(t *Table) {
	if s.table, s.tier, s.timelines = *t, (Tier{}), s.timelines[:0]; t.Rollup != nil {
		s.table.Rollup, s.tier = &s.tier, *t.Rollup
	}
	for _, timeline := range s.table.timelines(make([]*spans.Timeline, 0, 16)) {
		s.timelines, *timeline = append(s.timelines, *timeline), spans.Timeline{}
	}
}

// timeline returns an empty one for a place that the table lacks.
func (s *splitTable) timeline(place int) spans.Timeline {
	if place < len(s.timelines) {
		return s.timelines[place]
	}
	return spans.Timeline{}
}

// tableDiffer reuses its memory, since most of the tables that a batch has touched have not changed.
type tableDiffer struct {
	before, after splitTable
	scratch       Table
	// splitsDeletes is set if the receiver is known to take the pending deletes apart from the record.
	splitsDeletes bool
}

func (d *tableDiffer) diff(before, after *Table) *logpb.TablePatch {
	d.before.set(before)
	d.after.set(after)
	var record *logpb.Delta
	var deletes *logpb.ListPatch
	d.scratch = d.before.table
	if d.scratch.Rollup = d.after.table.Rollup; before == blank {
		record = cow.Diff(nil, d.after.table.proto())
	} else if !cow.Identical(&d.scratch, &d.after.table) || !cow.Identical(&d.before.tier, &d.after.tier) {
		if d.splitsDeletes && len(after.Deletes) > 0 {
			deletes = diffDeletes(&before.hiding, &after.hiding)
			d.before.table.Deletes, d.after.table.Deletes = nil, nil
		}
		record = cow.Diff(d.before.table.proto(), d.after.table.proto())
	}
	var timelines []*logpb.TimelinePatch
	for i := range d.after.timelines {
		if p := d.after.timelines[i].Diff(new(d.before.timeline(i))); p != nil {
			p.Place, timelines = uint32(i), append(timelines, p)
		}
	}
	if record == nil && timelines == nil && (deletes == nil || cow.KeepsAll(deletes, len(before.Deletes))) {
		return nil
	}
	return &logpb.TablePatch{Name: after.Name, Record: record, Timelines: timelines, Replaces: before == blank, Deletes: deletes}
}

func diffDeletes(before, after *hiding) *logpb.ListPatch {
	if len(before.Deletes) == len(after.Deletes) && &before.Deletes[0] == &after.Deletes[0] {
		return cow.KeepAll(len(after.Deletes))
	}
	return cow.DiffList(before.records(), after.records(), (*logpb.RowDelete).GetIndex)
}

// patchDeletes keeps what it can of the earlier ones, and their index too if they have not changed.
func (h *hiding) patchDeletes(before *hiding, patch *logpb.ListPatch) error {
	if cow.KeepsAll(patch, len(before.Deletes)) {
		h.Deletes, h.index = before.Deletes, before.index
		return nil
	}
	deletes, err := cow.PatchListOf(before.Deletes, patch, pendingDelete)
	h.setDeletes(deletes)
	return err
}

// patch changes a table that edit has returned.
func (t *Table) patch(patch *logpb.TablePatch) error {
	if patch.GetReplaces() {
		*t = Table{Name: t.Name}
	}
	before := t.hiding
	if patch.GetDeletes() != nil {
		t.setDeletes(nil)
	}
	if patch.GetRecord() != nil {
		if err := t.patchRecord(patch.GetRecord()); err != nil {
			return err
		}
	}
	if patch.GetDeletes() != nil {
		if err := t.patchDeletes(&before, patch.GetDeletes()); err != nil {
			return err
		}
	}
	timelines := t.timelines(make([]*spans.Timeline, 0, 16))
	for _, p := range patch.GetTimelines() {
		if int(p.GetPlace()) >= len(timelines) {
			return cow.ErrMisfit
		}
		timelines[p.GetPlace()].Patch(p)
	}
	return nil
}

func (t *Table) patchRecord(delta *logpb.Delta) error {
	var before splitTable
	var record logpb.TableRecord
	before.set(t)
	if err := cow.Patch(before.table.proto(), delta, &record); err != nil {
		return err
	}
	*t = Table{Name: t.Name}
	t.load(&record)
	for i, timeline := range t.timelines(nil) {
		*timeline = before.timeline(i)
	}
	return nil
}
