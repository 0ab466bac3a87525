package jobs

import (
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// The limits on a delete's predicate.
const (
	maxTags     = 32
	maxTagBytes = 1024
)

// PendingDelete is a delete that some live file may still be subject to.
type PendingDelete struct {
	model.Delete
	Record *logpb.RowDelete
}

func pendingDelete(record *logpb.RowDelete) PendingDelete {
	d := PendingDelete{model.Delete{Index: record.Index, Span: SpanOf(record)}, record}
	copy(d.ID[:], record.Id)
	if len(record.Tags) > 0 {
		d.Tags = make(map[string]string, len(record.Tags))
		for _, tag := range record.Tags {
			d.Tags[tag.Name] = tag.Value
		}
	}
	return d
}

// Touches reports whether the delete may hide rows of a file of its table.
func (d *PendingDelete) Touches(f *model.File) bool {
	return f.Index < d.Index && d.Span.Overlaps(f.Span) && (d.Record.Shard == nil || *d.Record.Shard == f.Shard)
}

// Covers reports whether the delete hides every row of a file of its table.
func (d *PendingDelete) Covers(f *model.File) bool {
	return d.Touches(f) && len(d.Tags) == 0 && d.Span.Covers(f.Span)
}

// deletesAfter returns the pending deletes that came after an index.
func (t *Table) deletesAfter(index uint64) []PendingDelete {
	return t.Deletes[sort.Search(len(t.Deletes), func(i int) bool { return t.Deletes[i].Index > index }):]
}

// Annotate tells a file of the table which of its rows a read must hide.
func (t *Table) Annotate(f *model.File) {
	f.PendingDeletes, f.Expired = nil, t.expiredOf(f)
	deletes := t.deletesAfter(f.Index)
	for i := range deletes {
		if deletes[i].Touches(f) {
			f.PendingDeletes = append(f.PendingDeletes, deletes[i].Delete)
		}
	}
}

// expiredOf returns the parts of a file that have expired since it was added.
func (t *Table) expiredOf(f *model.File) (spans []model.Span) {
	for s := range t.expired.within(f.Span) {
		if s.Index > f.Index {
			spans = append(spans, Clip(s.Span, f.Span))
		}
	}
	return spans
}

// checkUnchanged refuses to replace a file with a copy if rows of it were hidden after the copy
// read it. The copy is added at a later index than what hid them, so they would return.
func (t *Table) checkUnchanged(file model.File, readIndex uint64) error {
	file.Index = max(file.Index, readIndex)
	if t.Annotate(&file); len(file.PendingDeletes)+len(file.Expired) > 0 {
		return model.Refuse(model.Conflict, "rows of file %s were deleted or expired after it was read", file.ID)
	}
	return nil
}

func validateDelete(d *logpb.RowDelete) error {
	switch {
	case len(d.GetId()) != len(model.ID{}):
		return model.Refuse(model.Invalid, "the delete has no id")
	case d.MinTime > d.MaxTime:
		return model.Refuse(model.Invalid, "minTime is after maxTime")
	case len(d.Tags) > maxTags:
		return model.Refuse(model.Invalid, "the delete has %d tags; the limit is %d", len(d.Tags), maxTags)
	}
	size := 0
	for _, tag := range d.Tags {
		if tag.Name == "" {
			return model.Refuse(model.Invalid, "a tag has no name")
		}
		size += len(tag.Name) + len(tag.Value)
	}
	if size > maxTagBytes {
		return model.Refuse(model.Invalid, "the tags have %d bytes; the limit is %d", size, maxTagBytes)
	}
	return model.ValidateShard(d.GetShard())
}

// addDelete hides the rows at once. Their windows change now, and not when the files are rewritten.
func (s *State) addDelete(table string, d *logpb.RowDelete, env Env) error {
	if len(s.Table(table).Deletes) >= MaxDeletes {
		return model.Refuse(model.Overloaded, "table %q has %d pending deletes, which is the limit", table, MaxDeletes)
	}
	if err := s.checkRoom(table); err != nil {
		return err
	}
	d.Index, d.At = env.At.Index, env.Clock.Wall
	t := s.edit(table)
	t.Deletes = append(slices.Clip(t.Deletes), pendingDelete(d))
	if t.Rollup != nil {
		t.markData(SpanOf(d), env)
	}
	return nil
}

// findDelete returns the place in its table of the delete that a job carries out.
func (s *State) findDelete(job *logpb.Job) (int, error) {
	i := slices.IndexFunc(s.Table(job.Table).Deletes, func(d PendingDelete) bool { return d.Index == job.Cause })
	if i < 0 {
		return 0, model.Refuse(model.Conflict, "no delete is pending at index %d", job.Cause)
	}
	return i, nil
}

// landDelete drops the files that a delete covers and replaces those that were rewritten. The
// landing that ends the first pass over its files is the delete's one run. A pass that leaves no
// file retires it, for good: the files that existed at its index can only become fewer.
func (s *State) landDelete(job *logpb.Job, result *logpb.JobResult, env Env) error {
	i, err := s.findDelete(job)
	if err != nil {
		return err
	}
	d := s.Table(job.Table).Deletes[i]
	dropped, err := inputFiles(env.Catalog, job.Table, result.Dropped)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(dropped, func(f model.File) bool { return !d.Covers(&f) }) {
		return model.Refuse(model.Invalid, "the delete does not cover a file that the job drops")
	}
	add, rewritten, err := s.rewrittenFiles(job, result, env)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(rewritten, func(f model.File) bool { return d.Covers(&f) }) {
		return model.Refuse(model.Invalid, "the job rewrites a file that it should drop")
	}
	remove := append(dropped, rewritten...) //nolint:gocritic // dropped is not used again
	if err := s.swap(add, remove, env); err != nil {
		return err
	}

	d.Record = proto.CloneOf(d.Record)
	d.Record.Files += uint64(len(remove))
	d.Record.Bytes += totalBytes(remove)
	t := s.edit(job.Table)
	t.Deletes = slices.Clone(t.Deletes)
	t.Deletes[i] = d
	if result.Foreign == nil {
		return nil
	}
	if d.Record.Foreign == 0 && !d.Record.Revision {
		s.recordRun(job, env, &logpb.Run{MinTime: d.Span.Min, MaxTime: d.Span.Max, InputIndex: d.Index, Files: d.Record.Files, Bytes: d.Record.Bytes})
	}
	if d.Record.Foreign = *result.Foreign; d.Record.Foreign == 0 {
		t.Deletes = slices.Delete(t.Deletes, i, i+1)
		s.tidy(t)
	}
	return nil
}

// Preview returns a delete as it would stand if it were applied now.
func Preview(record *logpb.RowDelete) PendingDelete {
	d := pendingDelete(record)
	d.Index = math.MaxUint64
	return d
}
