package tables

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

func (s level2) checkIntended(job *logpb.Job, _ jobs.Env) error {
	switch job.Kind {
	case jobs.Retention:
		return s.checkPolicy(job)
	case jobs.Rollup:
		job.InputIndex = s.Table(job.Table).InputIndex(spans.Of(job))
		return s.checkRollup(job)
	}
	_, err := s.findDelete(job)
	return err
}

// landCompaction swaps files for one that holds the same rows, so it changes no window's inputs.
func (s level2) landCompaction(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	add, remove, err := s.rewrittenFiles(job, result, env)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(remove, func(f model.File) bool { return f.Shard != job.Shard || !spans.Of(job).Covers(f.Span) }) {
		return model.Refuse(model.Invalid, "the compaction replaces a file outside its claim")
	}
	if env.Level >= level.Two && slices.ContainsFunc(add, func(f model.File) bool { return f.Shard != job.Shard }) {
		return model.Refuse(model.Invalid, "the compaction adds a file outside its claim")
	}
	return s.swap(add, remove, env)
}

// rewrittenFiles returns the outputs of a rewrite and its inputs, which must be as it read them.
func (s level2) rewrittenFiles(job *logpb.Job, result *logpb.JobResult, env jobs.Env) (add, remove []model.File, err error) {
	if remove, err = jobs.InputFiles(env.Catalog, job.Table, result.Rewritten); err != nil {
		return nil, nil, err
	}
	if len(remove) < len(result.Rewritten) {
		return nil, nil, model.Refuse(model.Conflict, "a file that the job rewrote is no longer live")
	}
	t := s.Table(job.Table)
	for _, file := range remove {
		if err := t.checkUnchanged(file, result.ReadIndex); err != nil {
			return nil, nil, err
		}
	}
	add, err = jobs.OutputFiles(job, result, job.Table, func(f *model.File) bool { return len(remove) > 0 && jobs.HullOf(remove).Covers(f.Span) })
	return add, remove, err
}

// checkUnchanged refuses to replace a file with a copy if rows of it were hidden after the copy
// read it. The copy is added at a later index than what hid them, so they would return.
func (t *level2Table) checkUnchanged(file model.File, readIndex uint64) error {
	file.Index = max(file.Index, readIndex)
	if t.Annotate(&file); len(file.PendingDeletes)+len(file.Expired) > 0 {
		return model.Refuse(model.Conflict, "rows of file %s were deleted or expired after it was read", file.ID)
	}
	return nil
}

// findDelete returns the place in its table of the delete that a job carries out.
func (s level2) findDelete(job *logpb.Job) (int, error) {
	i := slices.IndexFunc(s.Table(job.Table).Deletes, func(d PendingDelete) bool { return d.Index == job.Cause })
	if i < 0 {
		return 0, model.Refuse(model.Conflict, "no delete is pending at index %d", job.Cause)
	}
	return i, nil
}

// landDelete drops the files that a delete covers and replaces those that were rewritten. The
// landing that ends the first pass over its files is the delete's one run. A pass that leaves no
// file retires it, for good: the files that existed at its index can only become fewer.
func (s level2) landDelete(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	i, err := s.findDelete(job)
	if err != nil {
		return err
	}
	d := s.Table(job.Table).Deletes[i]
	dropped, err := jobs.InputFiles(env.Catalog, job.Table, result.Dropped)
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
	d.Record.Bytes += jobs.TotalBytes(remove)
	t := s.edit(job.Table)
	t.Deletes = slices.Clone(t.Deletes)
	t.Deletes[i] = d
	if result.Foreign == nil {
		return nil
	}
	if d.Record.Foreign == 0 && !d.Record.Revision {
		s.jobs.RecordRun(job, env, &logpb.Run{MinTime: d.Span.Min, MaxTime: d.Span.Max, InputIndex: d.Index, Files: d.Record.Files, Bytes: d.Record.Bytes})
	}
	if d.Record.Foreign = *result.Foreign; d.Record.Foreign == 0 {
		t.setDeletes(slices.Delete(t.Deletes, i, i+1))
		s.tidy(t)
	}
	return nil
}

// checkRollup holds when a rollup is intended and again when it lands.
func (s level2) checkRollup(job *logpb.Job) error {
	if err := s.checkPolicy(job); err != nil {
		return err
	}
	t, span := s.Table(job.Table), spans.Of(job)
	switch {
	case spans.Align(span, t.Rollup.Window) != span:
		return model.Refuse(model.Invalid, "the rollup does not cover whole windows")
	case t.frozen.Overlaps(span):
		return model.Refuse(model.Conflict, "the window at %s is frozen", spans.FormatTime(span.Min))
	case t.InputIndex(span) == 0:
		return model.Refuse(model.Conflict, "the window at %s has already landed for its inputs", spans.FormatTime(span.Min))
	}
	return nil
}

// landRollup replaces the earlier rollup rows of the job's windows in one step.
//
// A window that changed after the job read it stays dirty, and the job lands all the same: under a
// steady trickle of late data, a job that had to be current would never land. No input index lands
// twice, since one job at a time holds a window and each reads at least what made it dirty.
func (s level2) landRollup(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	if err := s.checkRollup(job); err != nil {
		return err
	}
	if result.InputIndex < job.InputIndex || result.InputIndex >= env.At.Index {
		return model.Refuse(model.Conflict, "the rollup read input index %d, but was intended for %d", result.InputIndex, job.InputIndex)
	}
	into, span := s.Table(job.Table).Rollup.Into, spans.Of(job)
	add, err := jobs.OutputFiles(job, result, into, func(f *model.File) bool { return f.Shard == model.RollupShard && span.Covers(f.Span) })
	if err != nil {
		return err
	}
	remove, more := earlierRollups(env.Catalog, into, span, model.Striping{}, nil)
	if more {
		hide := &logpb.RowDelete{Id: job.Id, MinTime: span.Min, MaxTime: span.Max, Shard: new(model.RollupShard), Revision: true}
		if err := s.addDelete(into, hide, env); err != nil {
			return err
		}
	}
	env.Catalog.Swap(add, remove)
	s.record(add, remove, env)
	s.changedFiles(add, remove, env)

	t := s.edit(job.Table)
	for _, changed := range t.dirty.Cut(span) {
		if changed.Index > result.InputIndex {
			t.dirty.Put(spans.Stretch{Span: changed.Span, Index: changed.Index, Since: job.At})
		}
	}
	if result.Inputs > 0 || len(remove) > 0 || more {
		s.jobs.RecordRun(job, env, &logpb.Run{MinTime: span.Min, MaxTime: span.Max, InputIndex: result.InputIndex, Files: result.Inputs, Bytes: jobs.TotalBytes(add)})
	}
	return nil
}

// landRetention drops files, and expires the span that they covered.
//
// Expiring the span matters when a dropped file overrode a point of one that lives on: without it,
// the older value would return. It also freezes the span's windows.
func (s level2) landRetention(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	if err := s.checkPolicy(job); err != nil {
		return err
	}
	remove, err := jobs.InputFiles(env.Catalog, job.Table, result.Dropped)
	if err != nil || len(remove) == 0 {
		return err
	}
	t, span := s.Table(job.Table), jobs.HullOf(remove)
	if span.Max >= Cutoff(t.Retention, env.Clock.Now) {
		return model.Refuse(model.Conflict, "rows up to %s have not expired", spans.FormatTime(span.Max))
	}
	current, found := s.currentAround(t, span)
	if !found {
		return model.Refuse(model.Conflict, "a rollup of the expired files is not current")
	}
	if err := s.swap(nil, remove, env); err != nil {
		return err
	}
	s.edit(job.Table).expire(span, current.Min, env.At.Index)
	s.noteExpiry(job.Table, s.Table(job.Table).expired.Hot().Span)
	s.jobs.RecordRun(job, env, &logpb.Run{MinTime: span.Min, MaxTime: span.Max, InputIndex: job.Index, Files: uint64(len(remove)), Bytes: jobs.TotalBytes(remove)})
	return nil
}
