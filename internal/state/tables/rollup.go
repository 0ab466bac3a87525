package tables

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/windows"
	"github.com/tidewell-grid/keelson/model"
)

// NewRollupJob returns the job that makes some whole windows.
func (v *View) NewRollupJob(r *Tier, span model.Span, striping model.Striping) *logpb.Job {
	return &logpb.Job{Kind: jobs.Rollup, Table: r.Source, Into: r.Into, MinTime: span.Min, MaxTime: span.Max, Striping: spans.StripingProto(striping), Cause: r.Index}
}

// RollupOf returns the rollup that a job carries out, or nil if that has been changed or cleared.
func (v *View) RollupOf(job *logpb.Job) *Tier {
	for r := range v.RollupsOf(job.Table) {
		if r.Index == job.Cause && !r.Cleared && r.Into == job.Into {
			return r
		}
	}
	return nil
}

// checkRollup holds when a rollup is intended and again when it lands.
func (s *State) checkRollup(job *logpb.Job) (*Tier, error) {
	r, span := s.RollupOf(job), spans.Of(job)
	if !r.Active() {
		return nil, errPolicyChanged(job)
	}
	switch counted, _ := r.counted(span); {
	case counted != span:
		return nil, model.Refuse(model.Invalid, "the rollup does not cover whole windows from its start on")
	case r.windows.Frozen().Overlaps(span):
		return nil, model.Refuse(model.Conflict, "the window at %s is frozen", spans.FormatTime(span.Min))
	case r.InputIndex(span) == 0:
		return nil, model.Refuse(model.Conflict, "the window at %s has already landed for its inputs", spans.FormatTime(span.Min))
	}
	return r, model.ValidateStripeTag(job.GetStriping().GetTag())
}

func (s *State) openRollup(job *logpb.Job) error {
	r, err := s.checkRollup(job)
	if err != nil {
		return err
	}
	if err := s.CheckInputs(r, spans.Of(job), math.MaxUint64); err != nil {
		return err
	}
	job.InputIndex = r.InputIndex(spans.Of(job))
	return nil
}

// CheckInputs refuses to make windows from rows that have been wrong since an index or before. A rollup that read
// them would shrink, or would pass for rid of deleted rows. They may go wrong between its opening and its reading.
func (v *View) CheckInputs(r *Tier, span model.Span, read uint64) error {
	for below := range v.feeders(r.Source) {
		for waiting := range below.windows.Dirty().Within(span) {
			if waiting.IsOwed() && waiting.Owed <= read {
				return model.Refuse(model.Conflict, "table %q must first be rolled up again at %s", below.Into, spans.FormatTime(span.Min))
			}
		}
	}
	return nil
}

// landRollup replaces the earlier rollup rows of the job's windows in one step.
//
// A window that changed after the job read it stays dirty, and the job lands all the same: under a
// steady trickle of late data, a job that had to be current would never land. No input index lands
// twice, since one job at a time holds a window and each reads at least what made it dirty.
func (s *State) landRollup(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	r, err := s.checkRollup(job)
	if err != nil {
		return err
	}
	// A delete waits only for the jobs that were open before it, so none may read from further back.
	if result.InputIndex < job.InputIndex || result.ReadIndex < max(job.Index, result.InputIndex) || result.ReadIndex >= env.At.Index {
		return model.Refuse(model.Conflict, "the rollup read input index %d at index %d, but was intended for %d at %d",
			result.InputIndex, result.ReadIndex, job.InputIndex, job.Index)
	}
	span, striping := spans.Of(job), spans.StripingOf(job)
	if err := s.CheckInputs(r, span, result.ReadIndex); err != nil && !s.trusting {
		return err
	}
	parts, err := s.madeBy(r, job, result)
	if err != nil {
		return err
	}
	add, err := jobs.OutputFiles(job, result, r.Into, func(f *model.File) bool {
		if f.AsOf = result.ReadIndex; f.Striping.All() {
			f.Striping = striping
		}
		return f.Shard == model.RollupShard && span.Covers(f.Span) && striping.Covers(f.Striping)
	})
	if err != nil {
		return err
	}
	shields, standing := s.Table(r.Into).shields(span), s.standingAt(r, span)
	var remove []model.File
	var more bool
	if result.AddsTo == 0 {
		remove, more = earlierRollups(env.Catalog, r.Into, span, striping, shields)
	} else if err := s.checkAddition(r, job, result); err != nil {
		return err
	}
	firstEmpty := s.emptyFrom(r, result, env.Catalog)
	if pending := s.Table(r.Into).finalDeletes(); (more || len(standing) > 0) && pending >= maxPending {
		return model.Refuse(model.Overloaded, "table %q has %d pending deletes and revisions, which is the limit", r.Into, pending)
	}
	if err := s.swap(add, remove, env); err != nil {
		return err
	}
	s.noteAddable(r, result, firstEmpty, env)
	if more {
		revision := &logpb.RowDelete{Id: job.Id, MinTime: span.Min, MaxTime: span.Max, Shard: new(model.RollupShard), Striping: job.Striping, Revision: true, Erases: r.windows.Owes(span)}
		for i := range add {
			revision.Spared = append(revision.Spared, slices.Clone(add[i].ID[:]))
		}
		s.hideAround(r.Into, revision, shields, env)
	}
	s.noteLanding(r, span, env)
	if len(add) > 0 {
		s.gotRows(r, r.align(jobs.HullOf(add)), result.Untagged)
		for _, d := range standing {
			s.hideAgain(r, d.Id, spans.Clip(spans.Of(d), span), d.Tags, env)
		}
	}
	changed, files, bytes := more || len(add)+len(remove) > 0, result.Inputs, jobs.TotalBytes(add)
	for _, part := range parts {
		for _, made := range s.settle(r, job, part, result.ReadIndex) {
			change := changeAt(made.Span, env)
			if !more && len(remove)+len(standing) == 0 && !made.IsOwed() {
				change = gainAt(made.Span, env)
			}
			if change.Striping = striping; result.AddsTo != 0 {
				change.Striping = made.Striping
			}
			if changed {
				s.deliver(r, made, change, env)
			}
		}
		if changed || result.Inputs > 0 {
			s.jobs.RecordRun(job, env, &logpb.Run{MinTime: part.Min, MaxTime: part.Max, Into: r.Into, Striping: job.Striping, InputIndex: result.InputIndex, Files: files, Bytes: bytes, Revision: more || len(remove) > 0 || result.AddsTo != 0})
			files, bytes = 0, 0 // The job's first run has counted them.
		}
	}
	return nil
}

// gotRows notes that some windows have rows, even if the target's own retention had taken them.
func (s *State) gotRows(r *Tier, span model.Span, untagged bool) {
	if s.trusting {
		s.relapse(r, span)
		return
	}
	s.windowsOf(r).GotRows(span, untagged)
}

// settle makes some of a job's windows current, as far as it read their changes, and returns what they were.
func (s *State) settle(r *Tier, job *logpb.Job, span model.Span, read uint64) []spans.Stretch {
	var source *windows.Record
	if below := s.Table(r.Source).Rollup; below != nil {
		source = &below.windows
	}
	record := s.windowsOf(r)
	made := record.Made(windows.Landing{Span: span, Striping: spans.StripingOf(job), Read: read, Began: job.At})
	for _, stretch := range made {
		record.Inherit(stretch.Span, source)
	}
	return made
}

// deliver makes the windows above a landed stretch dirty. They have waited for as long as it did.
func (s *State) deliver(r *Tier, made, delivered spans.Stretch, env jobs.Env) {
	delivered.Since, delivered.Precaution = made.Since, made.Precaution
	for above := range s.RollupsOf(r.Into) {
		change := delivered
		owed := made.IsOwed() && !above.Cleared && s.mayHold(above, above.align(made.Span), env.Catalog)
		if owed && s.trusting {
			change.Owed = env.At.Index
		}
		if s.mark(above, change, env); owed && !s.trusting {
			change.Span = above.align(made.Span)
			s.owe(above, change, env)
		}
	}
}

// earlierRollups returns the rollup files that lie within a job's windows and series, and whether other
// files hold such rows too: those that compaction merged with others, or those beyond MaxFiles. A file that is
// shielded stays.
func earlierRollups(catalog jobs.Catalog, table string, span model.Span, striping model.Striping, shields []PendingDelete) (whole []model.File, more bool) {
	for file := range catalog.Files(model.Selection{Table: table, Shard: new(model.RollupShard), Span: span}) {
		switch {
		case !striping.Overlaps(file.Striping):
		case slices.ContainsFunc(shields, func(d PendingDelete) bool { return d.covers(&file, spans.Clip(file.Span, span)) }):
		case slices.ContainsFunc(shields, func(d PendingDelete) bool { return d.Touches(&file) }):
			more = true
		case len(whole) == jobs.MaxFiles:
			return whole, true
		case span.Covers(file.Span) && striping.Covers(file.Striping):
			whole = append(whole, file)
		default:
			more = true
		}
	}
	return whole, more
}
