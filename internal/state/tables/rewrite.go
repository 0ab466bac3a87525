package tables

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// landCompaction swaps files for others that show the same rows, so it changes no window's inputs.
func (s *State) landCompaction(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	add, remove, err := rewrittenFiles(job, result, env)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(remove, func(f model.File) bool { return f.Shard != job.Shard || !spans.Of(job).Covers(f.Span) }) {
		return model.Refuse(model.Invalid, "the compaction replaces a file outside its claim")
	}
	if slices.ContainsFunc(add, func(f model.File) bool { return f.Shard != job.Shard }) {
		return model.Refuse(model.Invalid, "the compaction adds a file outside its claim")
	}
	if err := s.Table(job.Table).carryMerged(add, remove, result.ReadIndex); err != nil {
		return err
	}
	if err := s.swap(add, remove, env); err != nil {
		return err
	}
	s.countRemoved(job.Table, result, nil, remove)
	s.forgetUnmerged(job.Table)
	// A table that was given no stripe tag takes that of its first merge into stripes. A tag changes no
	// answer, so that is no more than a compactor's work.
	if len(add) > 0 && add[0].Striping.Tag != "" && s.Table(job.Table).StripeTag == "" && s.checkIngestRoom(job.Table) == nil {
		s.edit(job.Table).StripeTag = strings.Clone(add[0].Striping.Tag)
	}
	return nil
}

// StripingOver covers the series of one or more files.
func StripingOver(files []model.File) model.Striping {
	striping := files[0].Striping
	for i := range files {
		striping = striping.Union(files[i].Striping)
	}
	return striping
}

// Replaced returns the inputs of a rewrite, which must all be live.
func Replaced(catalog jobs.Finder, job *logpb.Job, result *logpb.JobResult) ([]model.File, error) {
	files, err := jobs.InputFiles(catalog, job.Table, result.Rewritten)
	if err == nil && len(files) < len(result.Rewritten) {
		return nil, model.Refuse(model.Conflict, "a file that the job rewrote is no longer live")
	}
	return files, err
}

// rewrittenFiles returns the outputs of a rewrite and its inputs. The outputs have seen the state that the job read.
func rewrittenFiles(job *logpb.Job, result *logpb.JobResult, env jobs.Env) (add, remove []model.File, err error) {
	if remove, err = Replaced(env.Catalog, job, result); err != nil {
		return nil, nil, err
	}
	if err := checkRead(result.ReadIndex, remove, env); err != nil {
		return nil, nil, err
	}
	add, err = jobs.OutputFiles(job, result, job.Table, func(f *model.File) bool {
		if f.AsOf = result.ReadIndex; len(remove) == 0 {
			return false
		}
		if f.Striping.All() {
			f.Striping = StripingOver(remove)
		}
		return jobs.HullOf(remove).Covers(f.Span)
	})
	return add, remove, err
}

// checkRead refuses an index at which a job cannot have listed its files. A lower one would let an old
// delete hide newer rows, and a higher one would bring back those of a delete to come.
func checkRead(read uint64, files []model.File, env jobs.Env) error {
	if read >= env.At.Index || slices.ContainsFunc(files, func(f model.File) bool { return f.Index > read }) {
		return model.Refuse(model.Invalid, "the job cannot have read its files at index %d", read)
	}
	return nil
}

// landDelete takes hidden rows out of a table's files: it drops, rewrites or clears each of them for all
// of its pending deletes at once. Then it retires the deletes that have no file left.
func (s *State) landDelete(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	t := s.Table(job.Table)
	dropped, err := jobs.InputFiles(env.Catalog, job.Table, result.Dropped)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(dropped, func(f model.File) bool { return !t.HidesAll(&f) }) {
		return model.Refuse(model.Invalid, "the delete does not cover a file that the job drops")
	}
	unchanged, err := jobs.InputFiles(env.Catalog, job.Table, result.Unchanged)
	if err == nil {
		err = checkRead(result.ReadIndex, unchanged, env)
	}
	if err != nil {
		return err
	}
	add, rewritten, err := rewrittenFiles(job, result, env)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkDistinct(dropped, rewritten, unchanged), t.carryCopied(add, rewritten, result)); err != nil {
		return err
	}
	if err := s.swap(add, slices.Concat(dropped, rewritten), env); err != nil {
		return err
	}
	for _, file := range unchanged {
		if result.ReadIndex >= max(file.Seen(), file.Cleaned) {
			t.generationAt(&file, result.ReadIndex).date(&file, result.ReadIndex)
		} else {
			file.AsOf = file.Seen()
		}
		env.Catalog.Revise(file)
		s.touch(job.Table)
	}
	s.countRemoved(job.Table, result, dropped, rewritten)

	passes := result.Passes
	if result.Foreign != nil {
		passes = append(slices.Clip(passes), &logpb.JobResult_Pass{Delete: job.Cause, Foreign: *result.Foreign})
	}
	s.endPasses(job, passes, result.ReadIndex, env)
	s.forgetRewrites(job.Table, env)
	s.tidy(job.Table, env)
	return nil
}

func checkDistinct(lists ...[]model.File) error {
	seen := map[model.ID]bool{}
	for _, file := range slices.Concat(lists...) {
		if seen[file.ID] {
			return model.Refuse(model.Invalid, "the job names file %s twice", file.ID)
		}
		seen[file.ID] = true
	}
	return nil
}

// countRemoved adds what a landing took to the accounts of the table's pending deletes.
func (s *State) countRemoved(table string, result *logpb.JobResult, dropped, rewritten []model.File) {
	if len(s.Table(table).Deletes) == 0 {
		return
	}
	t, counted := s.Table(table), map[*logpb.RowDelete]*logpb.RowDelete{}
	count := func(d *PendingDelete, files, bytes, rows uint64) {
		if counted[d.Record] == nil {
			counted[d.Record] = proto.CloneOf(d.Record)
		}
		record := counted[d.Record]
		record.Files, record.Bytes, record.Rows = record.Files+files, record.Bytes+bytes, record.Rows+rows
	}
	for i := range dropped {
		if d := t.covering(&dropped[i], dropped[i].Span); d != nil {
			count(d, 1, dropped[i].Bytes, dropped[i].Rows)
		}
	}
	for _, d := range t.FinalDeletes() {
		for j := range rewritten {
			if FinalIndex(d.Record) <= result.ReadIndex && d.Touches(&rewritten[j]) {
				count(d, 1, rewritten[j].Bytes, 0)
			}
		}
	}
	for _, removal := range result.Removed {
		if deletes := t.deletesAt(removal.GetDelete()); len(deletes) > 0 {
			count(&deletes[0], 0, 0, removal.GetRows())
		}
	}
	if len(counted) == 0 {
		return
	}
	t = s.edit(table)
	t.Deletes = slices.Clone(t.Deletes) // Their index goes by no account.
	for i := range t.Deletes {
		t.Deletes[i].Record = cmp.Or(counted[t.Deletes[i].Record], t.Deletes[i].Record)
	}
}

// endPasses takes the leader's findings that the deletes of some indexes, as there may be several revisions of one,
// touched no more files in the state that it read. The first pass that stands is a delete's one run. If no
// file is left, the delete is retired. One result may end thousands, so each list is copied only once.
func (s *State) endPasses(job *logpb.Job, passes []*logpb.JobResult_Pass, read uint64, env jobs.Env) {
	t := s.Table(job.Table)
	deletes, retired, accounts := slices.Clone(t.Deletes), map[*logpb.RowDelete]bool{}, map[uint64]*logpb.RowDelete{}
	landed := sync.OnceValue(func() []model.File { return slices.Collect(env.Catalog.AddedAfter(job.Table, read)) })
	changed := false
	for _, pass := range passes {
		for i := t.placeAfter(pass.GetDelete()) - 1; i >= 0 && deletes[i].Index == pass.GetDelete(); i-- {
			d := &deletes[i]
			if retired[d.Record] || FinalIndex(d.Record) > read || pass.GetForeign() == 0 && s.stillNeeded(job.Table, d, landed()) {
				continue
			}
			d.Record, changed = proto.CloneOf(d.Record), true
			if record := d.Record; record.Foreign == 0 && !record.Revision {
				s.jobs.RecordRun(job, env, &logpb.Run{MinTime: d.Span.Min, MaxTime: d.Span.Max, InputIndex: d.Index, Files: record.Files, Bytes: record.Bytes, Rows: record.Rows})
			}
			d.Record.Foreign = pass.GetForeign()
			if retired[d.Record] = d.Record.Foreign == 0; retired[d.Record] && !d.Record.Revision {
				accounts[d.Index] = d.Record
			}
		}
	}
	if changed {
		s.edit(job.Table).setDeletes(slices.DeleteFunc(deletes, func(d PendingDelete) bool { return retired[d.Record] }))
	}
	if len(accounts) > 0 {
		isRetired := func(e *logpb.Erasure) bool { return accounts[e.Delete.Index] != nil }
		amendErasures(&s.erasures, job.Table, isRetired, func(e *logpb.Erasure, part *logpb.Erasure_Part) {
			account := accounts[e.Delete.Index]
			part.Rows, part.Files, part.Bytes = account.Rows, account.Files, account.Bytes
		})
	}
}

// stillNeeded reports whether a job that read before a delete has landed one of some files since the leader looked,
// or may yet. Only a rollup may yet: the inputs of a rewrite are gone by now, or hold no such row.
func (s *State) stillNeeded(table string, d *PendingDelete, landed []model.File) bool {
	for i := range landed {
		if d.Touches(&landed[i]) {
			return true
		}
	}
	return s.AwaitsRollup(table, d)
}

// AwaitsRollup reports whether a pending delete cannot be retired yet, since an open rollup into its table
// may have read before it.
func (v *View) AwaitsRollup(table string, d *PendingDelete) bool {
	return slices.ContainsFunc(v.Open(), func(job *logpb.Job) bool {
		return job.Into == table && job.Index < d.Index && spans.Of(job).Overlaps(d.Span) && !d.Record.Revision
	})
}

// hastenRollups ends the back-off of the failed rollups that have lost an input, which may have been the cause.
// They keep their count of attempts. A new input cures nothing, and under steady writes none would ever back off.
func (s *State) hastenRollups(removed []model.File) {
	if s.early {
		return
	}
	s.jobs.Hasten(func(failed *logpb.Job) bool {
		wasInput := func(f model.File) bool { return f.Table == failed.Table && f.Span.Overlaps(spans.Of(failed)) }
		return failed.Kind == jobs.Rollup && slices.ContainsFunc(removed, wasInput)
	})
}

// NeedsRewrite reports whether anything is left of the work of a rewrite in this table.
func (t *Table) NeedsRewrite(job *logpb.Job, files jobs.Lister) bool {
	if len(job.Inputs) == 0 {
		return t.isPending(job.Cause)
	}
	for range t.LeftOf(job, files) {
		return true
	}
	return false
}

// LeftOf yields the files that a rewrite was for and that still have hidden rows. If it names none, they are
// all those of its delete.
func (t *Table) LeftOf(job *logpb.Job, files jobs.Lister) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range files.Files(model.Selection{Table: job.Table, Span: spans.Of(job)}) {
			named := slices.ContainsFunc(job.Inputs, func(id []byte) bool { return bytes.Equal(id, file.ID[:]) })
			if !named && len(job.Inputs) > 0 {
				continue
			}
			t.AnnotateFinal(&file)
			left := named && len(file.PendingDeletes)+len(file.Expired) > 0 ||
				slices.ContainsFunc(file.PendingDeletes, func(d model.Delete) bool { return d.Index == job.Cause })
			if left && !yield(file) {
				return
			}
		}
	}
}

// Moot reports whether a setback is that of a closed rewrite whose files have since been merged or dropped. No job
// will ever collide with it.
func (v *View) Moot(b *logpb.Setback, files jobs.Lister) bool {
	return b.Job.Kind == jobs.Delete && v.Job(b.Job.Id) == nil && !v.Table(b.Job.Table).NeedsRewrite(b.Job, files)
}

// forgetRewrites forgets a table's moot setbacks. Those of jobs that close later stay until it is next called.
func (s *State) forgetRewrites(table string, env jobs.Env) {
	s.jobs.ForgetSetbacks(func(b *logpb.Setback) bool { return b.Job.Table == table && s.Moot(b, env.Catalog) })
}
