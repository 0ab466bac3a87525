package jobs

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// parkAfter is the number of failures in a row at which a job needs a person.
	parkAfter = 5

	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 5 * time.Minute
	// maxSealBackoff is that of a job which is still open. Only its seals are tried again, which costs next to nothing.
	maxSealBackoff = 10 * time.Second
	// setbackLife forgets work that is no longer attempted, such as a merge of files now gone.
	setbackLife = 4 * maxBackoff

	maxFailureBytes = 512
)

// Parked reports whether a job has failed so often that it needs a person. It is still tried at
// growing intervals, so one whose cause passes recovers unattended.
func Parked(b *logpb.Setback) bool { return b.Attempts >= parkAfter }

// NextAttempt is when failed work is tried again, by Clock.Wall. That is at once if it has no term.
func (v *View) NextAttempt(b *logpb.Setback) int64 {
	if b.Term == 0 {
		return b.At
	}
	wait := min(firstBackoff<<min(b.Attempts-1, 16), maxBackoff)
	if wait > maxSealBackoff && v.Job(b.Job.Id) != nil {
		wait = maxSealBackoff
	}
	return plus(b.At, int64(wait))
}

// BacksOff reports whether failed work must wait. A new term tries it at once, since the fault may
// have been the old leader's.
func (v *View) BacksOff(b *logpb.Setback, term uint64, clock Clock) bool {
	return b.Term == term && b.At <= clock.Wall && clock.Wall < v.NextAttempt(b)
}

// Setbacks yields the jobs that failed and whose work has not landed since.
func (v *View) Setbacks(clock Clock) iter.Seq[*logpb.Setback] {
	return func(yield func(*logpb.Setback) bool) {
		for _, b := range v.setbacks {
			if !lapsed(b, clock) && !yield(b) {
				return
			}
		}
	}
}

func lapsed(b *logpb.Setback, clock Clock) bool { return plus(b.At, int64(setbackLife)) < clock.Wall }

// Obstacles returns the jobs of one kind and table that a new job must not collide with: those that
// are open, and those that failed and back off.
func (v *View) Obstacles(kind Kind, table string, term uint64, clock Clock) []*logpb.Job {
	var obstacles []*logpb.Job
	for _, job := range v.open {
		if job.Kind == kind && job.Table == table {
			obstacles = append(obstacles, job)
		}
	}
	for _, b := range v.setbacks {
		if b.Job.Kind == kind && b.Job.Table == table && v.BacksOff(b, term, clock) {
			obstacles = append(obstacles, b.Job)
		}
	}
	return obstacles
}

func (s *State) setBack(job *logpb.Job, end *logpb.JobEnd, env Env) {
	clock := env.Clock
	setback := &logpb.Setback{Id: job.Id, Job: job, Attempts: 1, Failure: Brief(end.Failure), At: clock.Wall, Term: env.At.Term}
	for earlier := range s.Setbacks(clock) {
		if Collide(earlier.Job, job) && earlier.Attempts >= setback.Attempts {
			setback.Id, setback.Attempts = earlier.Id, earlier.Attempts+1
		}
	}
	s.clearSetbacks(job, clock)
	s.setbacks = appendLatest(s.setbacks, setback, maxSetbacks)
	if job.Kind == Collection && Parked(setback) {
		s.requeue(setback, end.Undeleted, clock)
	}
}

func (s *State) clearSetbacks(job *logpb.Job, clock Clock) {
	s.setbacks = without(s.setbacks, func(b *logpb.Setback) bool { return Collide(b.Job, job) || lapsed(b, clock) })
}

// forgetSetbacks forgets the failures of a policy that has changed.
func (s *State) forgetSetbacks(kind Kind, table, into string) {
	if len(s.setbacks) > 0 {
		s.setbacks = without(s.setbacks, func(b *logpb.Setback) bool { return b.Job.Kind == kind && b.Job.Table == table && b.Job.Into == into })
	}
}

// hastenRollups ends the back-off of the failed rollups that have lost an input, which may have been the cause.
// They keep their count of attempts. A new input cures nothing, and under steady writes none would ever back off.
func (s *State) hastenRollups(removed []model.File) {
	if s.early {
		return
	}
	s.hasten(func(failed *logpb.Job) bool {
		wasInput := func(f model.File) bool { return f.Table == failed.Table && f.Span.Overlaps(SpanOf(failed)) }
		return failed.Kind == Rollup && slices.ContainsFunc(removed, wasInput)
	})
}

// hasten ends the back-off of some failed jobs.
func (s *State) hasten(picks func(failed *logpb.Job) bool) {
	for i, b := range s.setbacks {
		if b.Term != 0 && picks(b.Job) {
			s.setbacks = slices.Clone(s.setbacks)
			s.setbacks[i] = proto.CloneOf(b)
			s.setbacks[i].Term = 0
		}
	}
}

// retry makes a failed job due at once.
func (s *State) retry(id []byte) error {
	named := func(b *logpb.Setback) bool { return bytes.Equal(b.Id, id) }
	if !slices.ContainsFunc(s.setbacks, named) {
		return model.Refuse(model.NotFound, "no failed job has that id; its work may have landed since")
	}
	s.setbacks = without(s.setbacks, named)
	return nil
}

// Brief makes the text of an error fit for the log.
func Brief(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "")
}

// NeedsRewrite reports whether anything is left of the work of a rewrite in this table.
func (t *Table) NeedsRewrite(job *logpb.Job, files Lister) bool {
	if len(job.Inputs) == 0 {
		return slices.ContainsFunc(t.Deletes, func(d PendingDelete) bool { return d.Index == job.Cause })
	}
	for range t.LeftOf(job, files) {
		return true
	}
	return false
}

// LeftOf yields the files that a rewrite was for and that still have hidden rows. If it names none, they are
// all those of its delete.
func (t *Table) LeftOf(job *logpb.Job, files Lister) iter.Seq[model.File] {
	return func(yield func(model.File) bool) {
		for file := range files.Files(model.Selection{Table: job.Table, Span: SpanOf(job)}) {
			named := slices.ContainsFunc(job.Inputs, func(id []byte) bool { return bytes.Equal(id, file.ID[:]) })
			if !named && len(job.Inputs) > 0 {
				continue
			}
			t.Annotate(&file)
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
func (v *View) Moot(b *logpb.Setback, files Lister) bool {
	return b.Job.Kind == Delete && v.Job(b.Job.Id) == nil && !v.Table(b.Job.Table).NeedsRewrite(b.Job, files)
}

// forgetRewrites forgets a table's moot setbacks. Those of jobs that close later stay until it is next called.
func (s *State) forgetRewrites(table string, env Env) {
	if len(s.setbacks) > 0 {
		s.setbacks = without(s.setbacks, func(b *logpb.Setback) bool {
			return b.Job.Table == table && s.Moot(b, env.Catalog)
		})
	}
}
