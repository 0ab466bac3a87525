package tables

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// hiding is what hides rows that a table's files still hold. A delete or an expiry hides rows of each
// file that has not seen its index. A job's output has seen only the state that the job read, so a job
// can always land: whatever came later stays pending on its output.
type hiding struct {
	// Deletes are pending, in the order of the log. setDeletes gives them their index.
	Deletes []PendingDelete
	index   *deleteIndex
	// expired holds the spans that retention has taken, with the index at which it last did.
	expired spans.Timeline
}

// PendingDelete is a delete that some live file may still be subject to.
type PendingDelete struct {
	model.Delete
	Record *logpb.RowDelete
}

func pendingDelete(record *logpb.RowDelete) PendingDelete {
	d := PendingDelete{model.Delete{Index: record.Index, Span: spans.Of(record), Shard: record.Shard, Striping: spans.StripingOf(record)}, record}
	copy(d.ID[:], record.Id)
	d.Revocable = record.FinalIndex == notFinal
	if len(record.Tags) > 0 {
		d.Tags = make(map[string]string, len(record.Tags))
		for _, tag := range record.Tags {
			d.Tags[tag.Name], d.TagKey = tag.Value, tag.Key
		}
	}
	return d
}

// Preview returns a delete as it would stand if it were applied now.
func Preview(record *logpb.RowDelete) PendingDelete {
	d := pendingDelete(record)
	d.Index = math.MaxUint64
	return d
}

// Touches reports whether the delete may hide rows of a file of its table.
func (d *PendingDelete) Touches(f *model.File) bool {
	return f.Seen() < d.Index && d.mayMatch(f) && !d.exempts(f)
}

// exempts reports whether the delete leaves rows that it matches in a file from before it.
func (d *PendingDelete) exempts(f *model.File) bool {
	return d.Shard != nil && *d.Shard != f.Shard || f.Seen() < d.Record.After || f.Cleaned >= cmp.Or(d.Record.FinalIndex, d.Index) ||
		slices.ContainsFunc(d.Record.Spared, func(id []byte) bool { return string(id) == string(f.ID[:]) })
}

// mayMatch is Touches, whenever the file was written.
func (d *PendingDelete) mayMatch(f *model.File) bool {
	return d.Span.Overlaps(f.Span) && (d.Record.Shard == nil || *d.Record.Shard == f.Shard) &&
		(d.TagKey != "" || f.Striping.Admits(d.Tags)) && f.Striping.Overlaps(d.Striping)
}

// Covers reports whether the delete hides every row of a file of its table.
func (d *PendingDelete) Covers(f *model.File) bool { return d.covers(f, f.Span) }

func (d *PendingDelete) covers(f *model.File, part model.Span) bool {
	return len(d.Tags) == 0 && d.Span.Covers(part) && d.Striping.Covers(f.Striping) && d.Touches(f)
}

// deletesAfter returns the pending deletes that came after an index.
func (h *hiding) deletesAfter(index uint64) []PendingDelete {
	return h.Deletes[sort.Search(len(h.Deletes), func(i int) bool { return h.Deletes[i].Index > index }):]
}

// Annotate tells a file of the table which of its rows a read must hide.
func (h *hiding) Annotate(f *model.File) { h.AnnotateIn(nil, f) }

// AnnotateIn is Annotate with the list of deletes written over room, so that a listing need not make one for each file.
func (h *hiding) AnnotateIn(room []model.Delete, f *model.File) {
	f.PendingDeletes, f.Expired = room[:0], h.expiredOf(f)
	for d := range h.laterWithin(f.Seen(), f.Span) {
		if d.Touches(f) {
			f.PendingDeletes = append(f.PendingDeletes, d.Delete)
		}
	}
}

// AnnotateFinal is Annotate with only the deletes that a job may apply.
func (h *hiding) AnnotateFinal(f *model.File) { h.AnnotateApplied(f, notFinal-1) }

// MayHide reports false only if Annotate would find nothing. It goes by a file's span, Index and AsOf alone.
func (h *hiding) MayHide(f *model.File) bool {
	_, expired := h.expired.First(f.Span)
	return expired || len(h.deletesAfter(f.Seen())) > 0
}

// expiredOf returns the parts of a file that have expired since it was made.
func (h *hiding) expiredOf(f *model.File) (parts []model.Span) {
	for s := range h.expired.Within(f.Span) {
		if s.Index > max(f.Seen(), f.Cleaned) {
			parts = append(parts, spans.Clip(s.Span, f.Span))
		}
	}
	return parts
}

// HidesAll reports whether a file of the table can be dropped unread.
func (h *hiding) HidesAll(f *model.File) bool { return h.hides(f, f.Span) }

// hides reports whether one final delete or one expiry hides all that a file holds within a part of it.
func (h *hiding) hides(f *model.File, part model.Span) bool {
	if s, found := h.expired.First(part); found && s.Index > max(f.Seen(), f.Cleaned) && s.Covers(part) {
		return true
	}
	return h.covering(f, part) != nil
}

func (h *hiding) covering(f *model.File, part model.Span) *PendingDelete {
	for _, d := range h.unusualAfter(f.Seen()) {
		if !d.Revocable && d.covers(f, part) {
			return d
		}
	}
	return nil
}

// checkNamed refuses to remove a file for a client that does not know all of its pending deletes.
func (h *hiding) checkNamed(files []model.File) error {
	if len(h.Deletes) == 0 {
		return nil
	}
	near := slices.Collect(h.laterWithin(0, jobs.HullOf(files)))
	for i := range files {
		file, next := &files[i], 0
		for _, d := range near {
			if !d.Touches(file) {
				continue
			}
			// A listing names them in this order, which makes the search one step.
			if next < len(file.PendingDeletes) && file.PendingDeletes[next].ID == d.ID {
				next++
			} else if !slices.ContainsFunc(file.PendingDeletes, func(named model.Delete) bool { return named.ID == d.ID }) {
				return model.Refuse(model.Conflict, "file %s has the pending delete %s, which the change does not name: list the file again and apply the delete",
					file.ID, d.ID)
			}
		}
	}
	return nil
}

// checkExpiredNamed keeps a client's copy, which gets a later index, from bringing back expired rows.
func (h *hiding) checkExpiredNamed(files []model.File) error {
	for i := range files {
		for _, span := range h.expiredOf(&files[i]) {
			if !slices.ContainsFunc(files[i].Expired, func(named model.Span) bool { return named.Covers(span) }) {
				return model.Refuse(model.Conflict, "the rows of file %s from %s to %s have expired, which the change does not name: list the file again and leave them out",
					files[i].ID, spans.FormatTime(span.Min), spans.FormatTime(span.Max))
			}
		}
	}
	return nil
}

// CheckStillHidden refuses to remove a file for a client that has left out rows which this history does not hide.
func (h *hiding) CheckStillHidden(named *model.File) error {
	file := *named
	h.Annotate(&file)
	for _, d := range named.PendingDeletes {
		if !slices.ContainsFunc(file.PendingDeletes, func(pending model.Delete) bool { return pending.ID == d.ID }) {
			return model.Refuse(model.Conflict, "the change has applied the delete %s to file %s", d.ID, file.ID)
		}
	}
	for _, span := range named.Expired {
		if !slices.ContainsFunc(file.Expired, func(expired model.Span) bool { return expired.Covers(span) }) {
			return model.Refuse(model.Conflict, "the change has left out the rows of file %s that had expired", file.ID)
		}
	}
	return nil
}

// Hidden is something by which one entry hid rows of a table: a Delete, an Output, or else the expiry of a Span.
type Hidden struct {
	Table  string
	Delete *model.Delete
	// Output is a file that was added, with its veil and the deletes and expiries that came after it was made.
	Output *model.File
	Span   model.Span
	// Untold stands for an Output that came after maxToldBytes of others, or for all that the switch of an undo changed.
	Untold bool
}

// maxToldBytes bounds what one entry's outputs are said to hide. That is their number times the deletes and expiries
// since they were made, and every node keeps it for its watches, each of which sends it as one message.
const maxToldBytes = 16 << 20

// Bytes is about what it takes, in memory or in a message.
func (h Hidden) Bytes() int {
	const each = 100
	var deletes []model.Delete
	bytes := each
	if h.Delete != nil {
		deletes = []model.Delete{*h.Delete}
	} else if h.Output != nil {
		deletes, bytes = h.Output.PendingDeletes, each*(2+len(h.Output.Expired))
	}
	for _, d := range deletes {
		bytes += each
		for key, value := range d.Tags {
			bytes += len(key) + len(value)
		}
	}
	return bytes
}

// Begin starts on the next entry of the log.
func (s *State) Begin() { s.hidden = nil }

// Hidden returns what has been hidden since Begin. An entry may land many jobs, and a later one may hide rows
// of an earlier one's output, so outputs are annotated only now.
func (s *State) Hidden() (hidden []Hidden) {
	told := 0
	for _, one := range s.hidden {
		if f := one.Output; f != nil && told > maxToldBytes {
			one = Hidden{Table: one.Table, Untold: true}
		} else if f != nil {
			s.Table(f.Table).Annotate(f)
			if s.Table(f.Table).Veil(f); len(f.PendingDeletes)+len(f.Expired) == 0 {
				continue
			}
			told += one.Bytes()
		}
		hidden = append(hidden, one)
	}
	return hidden
}

func (s *State) noteDelete(table string, d *PendingDelete) {
	s.hidden = append(s.hidden, Hidden{Table: table, Delete: new(d.Delete), Span: d.Span})
}

func (s *State) noteOutputs(outputs []model.File) {
	for _, f := range outputs {
		if f.AsOf != 0 || s.Table(f.Table).Veils(f.Span) { // A veil is over every file, however new.
			s.hidden = append(s.hidden, Hidden{Table: f.Table, Output: new(f), Span: f.Span})
		}
	}
}

func (s *State) noteExpiry(table string, span model.Span) {
	s.hidden = append(s.hidden, Hidden{Table: table, Span: span})
}

// stamp gives a delete the index of its entry.
func stamp(d *logpb.RowDelete, env jobs.Env) {
	if d.Index, d.At = env.At.Index, env.Clock.Wall; env.Revocable {
		d.FinalIndex = notFinal
	}
}

// hide makes a delete pending in one table.
func (s *State) hide(table string, d *logpb.RowDelete, env jobs.Env) {
	stamp(d, env)
	t := s.edit(table)
	t.setDeletes(append(t.Deletes, pendingDelete(d))) // No view sees past its own end.
	s.noteDelete(table, &t.Deletes[len(t.Deletes)-1])
}
