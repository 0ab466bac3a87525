package jobs

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// parkAfter is the number of failures in a row at which a job needs a person.
	parkAfter = 5

	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 5 * time.Minute
	// A job that fails cheaply is tried again within cheapBackoff, so that it soon goes on once its cause has passed. It
	// waits longer only as far as its attempts would take more than a part in failingShare of the time, or all failed jobs
	// together would be tried more often than once in attemptGap.
	cheapBackoff = 30 * time.Second
	failingShare = 10
	attemptGap   = time.Second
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
func (v *Board) NextAttempt(b *logpb.Setback) int64 {
	if b.Term == 0 {
		return b.At
	}
	took := min(time.Duration(b.At-b.Job.At), maxBackoff)
	affordable := max(cheapBackoff, failingShare*took, time.Duration(len(v.setbacks))*attemptGap)
	wait := min(firstBackoff<<min(b.Attempts-1, 16), affordable, maxBackoff)
	if wait > maxSealBackoff && v.Job(b.Job.Id) != nil {
		wait = maxSealBackoff
	}
	return spans.Plus(b.At, int64(wait))
}

// BacksOff reports whether failed work must wait. A new term tries it at once, since the fault may
// have been the old leader's.
func (v *Board) BacksOff(b *logpb.Setback, term uint64, clock Clock) bool {
	return b.Term == term && b.At <= clock.Wall && clock.Wall < v.NextAttempt(b)
}

// Setbacks yields the jobs that failed and whose work has not landed since.
func (v *Board) Setbacks(clock Clock) iter.Seq[*logpb.Setback] {
	return func(yield func(*logpb.Setback) bool) {
		for _, b := range v.setbacks {
			if !lapsed(b, clock) && !yield(b) {
				return
			}
		}
	}
}

func lapsed(b *logpb.Setback, clock Clock) bool {
	return spans.Plus(b.At, int64(setbackLife)) < clock.Wall
}

// Obstacles returns the jobs of one kind and table that a new job must not collide with: those that
// are open, and those that failed and back off.
func (v *Board) Obstacles(kind Kind, table string, term uint64, clock Clock) []*logpb.Job {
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

// SetBack records that a job has failed. No view shares the record that it returns yet.
func (s *State) SetBack(job *logpb.Job, end *logpb.JobEnd, env Env) *logpb.Setback {
	clock := env.Clock
	setback := &logpb.Setback{Id: job.Id, Job: job, Attempts: 1, Failure: Brief(end.Failure), At: clock.Wall, Term: env.At.Term}
	for earlier := range s.Setbacks(clock) {
		if Collide(earlier.Job, job) && earlier.Attempts >= setback.Attempts {
			setback.Id, setback.Attempts = earlier.Id, earlier.Attempts+1
		}
	}
	s.ClearSetbacks(job, clock)
	s.setbacks = cow.AppendLatest(s.setbacks, setback, maxSetbacks)
	return setback
}

// ClearSetbacks forgets the earlier failures of a job's work, and any that have lapsed.
func (s *State) ClearSetbacks(job *logpb.Job, clock Clock) {
	s.setbacks = cow.Without(s.setbacks, func(b *logpb.Setback) bool { return Collide(b.Job, job) || lapsed(b, clock) })
}

// ForgetPolicy forgets the failures of a policy that has changed.
func (s *State) ForgetPolicy(kind Kind, table, into string) {
	s.ForgetSetbacks(func(b *logpb.Setback) bool { return b.Job.Kind == kind && b.Job.Table == table && b.Job.Into == into })
}

// ForgetSetbacks forgets the failures that match.
func (s *State) ForgetSetbacks(match func(*logpb.Setback) bool) {
	if len(s.setbacks) > 0 {
		s.setbacks = cow.Without(s.setbacks, match)
	}
}

// Hasten ends the back-off of some failed jobs.
func (s *State) Hasten(picks func(failed *logpb.Job) bool) {
	for i, b := range s.setbacks {
		if b.Term != 0 && picks(b.Job) {
			s.setbacks = slices.Clone(s.setbacks)
			s.setbacks[i] = proto.CloneOf(b)
			s.setbacks[i].Term = 0
		}
	}
}

// Retry makes a failed job due at once.
func (s *State) Retry(id []byte) error {
	named := func(b *logpb.Setback) bool { return bytes.Equal(b.Id, id) }
	if !slices.ContainsFunc(s.setbacks, named) {
		return model.Refuse(model.NotFound, "no failed job has that id; its work may have landed since")
	}
	s.setbacks = cow.Without(s.setbacks, named)
	return nil
}

// Brief makes the text of an error fit for the log.
func Brief(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "")
}

// Failing reports whether an open job has stalled, or waits for its seals.
func (v *Board) Failing(job *logpb.Job) bool {
	return slices.ContainsFunc(v.setbacks, func(b *logpb.Setback) bool { return bytes.Equal(b.Job.Id, job.Id) })
}

// SealFailure begins the text of each error of a seal.
const SealFailure = "seal "

// FailedToSeal reports whether a failure is that of a seal, or ends with one.
func FailedToSeal(b *logpb.Setback) bool {
	return strings.HasPrefix(b.Failure, SealFailure) || strings.Contains(b.Failure, "\n"+SealFailure)
}
