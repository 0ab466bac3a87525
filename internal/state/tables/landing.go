package tables

import (
	"bytes"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// end closes a job. Landing its result is the only point at which maintenance takes effect.
func (s *State) end(end *logpb.JobEnd, env jobs.Env) error {
	job := s.Job(end.GetId())
	if job == nil {
		return model.Refuse(model.Fenced, "the job is not open")
	}
	if end.Unsealed {
		s.setBack(job, end, env)
		return nil
	}
	if err := jobs.CheckSealed(job, end); err != nil {
		return err
	}
	if end.Result != nil {
		if err := s.land(job, end.Result, env); err != nil {
			return err
		}
		if env.Level >= level.Four && job.Kind == jobs.Delete { // A merge may have made some of its copies needless.
			s.garbage.BuryWritten(job, withoutOutputs(end.Written, end.Result), env)
		}
		s.jobs.LeaveRemainder(job, withoutOutputs(end.Unsettled, end.Result))
		s.noteProgress(job, env)
	} else {
		s.garbage.BuryWritten(job, end.Written, env)
	}
	s.garbage.NoteUnanswered(job, end.Unanswered)
	s.jobs.Close(job, end.Result != nil)
	s.finishErasures(jobs.Written(job), env)
	switch {
	case end.Failure != "":
		s.setBack(job, end, env)
	case end.Result != nil:
		s.jobs.ClearSetbacks(job, env.Clock)
	case env.Level >= level.Four: // If it had failed and stayed open, the bucket has taken its seals at last.
		s.jobs.Hasten(func(failed *logpb.Job) bool { return len(job.Outputs) > 0 && bytes.Equal(failed.Id, job.Id) })
	}
	return nil
}

func withoutOutputs(keys []string, result *logpb.JobResult) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return slices.ContainsFunc(result.Outputs, func(o *logpb.JobResult_Output) bool { return o.Key == key })
	})
}

// setBack records a failure. A collection that keeps failing goes to the back of its queue.
func (s *State) setBack(job *logpb.Job, end *logpb.JobEnd, env jobs.Env) {
	if setback := s.jobs.SetBack(job, end, env); job.Kind == jobs.Collection && jobs.Parked(setback) {
		s.garbage.Requeue(setback, end.Undeleted, env.Clock)
	}
}

func (s *State) land(job *logpb.Job, result *logpb.JobResult, env jobs.Env) error {
	if err := s.checkUndoAllows(job); err != nil && job.Kind != jobs.Collection { // That has deleted its objects already.
		return err
	}
	if job.Kind == jobs.Compaction {
		return s.rules().landCompaction(job, result, env)
	}
	if err := jobs.CheckTerm(job.Term, env); err != nil {
		return err
	}
	switch job.Kind {
	case jobs.Retention:
		return s.rules().landRetention(job, result, env)
	case jobs.Rollup:
		return s.rules().landRollup(job, result, env)
	case jobs.Delete:
		return s.rules().landDelete(job, result, env)
	case jobs.Collection:
		s.garbage.LandCollection(job)
		return nil
	case jobs.Checkpoint:
		return s.garbage.LandCheckpoint(job, result, env)
	case jobs.Sweep:
		return s.garbage.LandSweep(job, result, env)
	}
	return model.Refuse(model.Invalid, "a job of kind %s cannot land", jobs.KindName(job.Kind))
}

// swap changes the catalog for a job.
func (s *State) swap(add, remove []model.File, env jobs.Env) error {
	if err := s.garbage.CheckBurial(len(remove)); err != nil {
		return err
	}
	if len(add)+len(remove) > 0 {
		env.Catalog.Swap(add, remove)
		s.changedFiles(add, remove, env)
		s.noteOutputs(add)
	}
	if len(add) > 0 {
		s.noteRewritten(remove)
	}
	return nil
}

// changedFiles follows every change to the catalog.
func (s *State) changedFiles(add, remove []model.File, env jobs.Env) {
	for _, files := range [...][]model.File{add, remove} {
		for name := range byTable(files) {
			s.touch(name)
		}
	}
	s.garbage.Bury(remove, env)
	s.hastenRollups(remove)
}

// EndAll closes every open job, with no result.
func (s *State) EndAll(env jobs.Env) { s.EndWhere(env, func(*logpb.Job) bool { return true }) }

// EndWhere closes some open jobs, with no result.
func (s *State) EndWhere(env jobs.Env, ends func(*logpb.Job) bool) {
	for _, job := range s.Open() {
		if ends(job) {
			_ = s.end(&logpb.JobEnd{Id: job.Id}, env) // only a result can be refused
		}
	}
	s.mirror()
}
