package jobs

import (
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// A job may reserve spareCopies keys for copies, and copiesPerOutput more for each key that it opened with.
// That is enough for a store that refuses two requests in three.
const spareCopies, copiesPerOutput = 16, 3

// ReserveCopy gives an open job one more key. An old term's job gets none, so its successor knows every key that it must seal.
func (s *State) ReserveCopy(c *logpb.JobsCommand_Copy, env Env) error {
	job := s.Job(c.GetJob())
	switch {
	case job == nil:
		return model.Refuse(model.Fenced, "the job is not open")
	case job.Kind == Checkpoint || job.Void || len(job.Outputs) == 0:
		return model.Refuse(model.Invalid, "the job can land no file")
	case int(job.Copies) >= spareCopies+copiesPerOutput*PlannedOutputs(job):
		return model.Refuse(model.Overloaded, "the job has sent its uploads again %d times, which is the limit", job.Copies)
	}
	if job.Kind != Compaction {
		if err := CheckTerm(job.Term, env); err != nil {
			return err
		}
	}
	if err := reserve(&logpb.Job{Outputs: []string{c.Key}}, env.Catalog); err != nil {
		return err
	}
	wider := proto.CloneOf(job)
	wider.Outputs = append(wider.Outputs, c.Key)
	wider.Copies++
	s.open = slices.Clone(s.open)
	s.open[slices.Index(s.open, job)] = wider
	return nil
}

// LeaveRemainder keeps some keys of a job that lands reserved, by a void job that takes its place. So the landing need not wait
// for their seals, and whoever settles open jobs seals them if the job's own node does not.
func (s *State) LeaveRemainder(job *logpb.Job, keys []string) {
	unsettled := cow.Without(job.Outputs, func(key string) bool { return !slices.Contains(keys, key) })
	if len(unsettled) == 0 {
		return
	}
	remainder := proto.CloneOf(job)
	remainder.Id, remainder.Outputs = RemainderID(job), unsettled
	remainder.Copies, remainder.Void = 0, true
	s.open = slices.Insert(slices.Clone(s.open), slices.Index(s.open, job), remainder)
}

// RemainderID returns the id of the job that LeaveRemainder opens. It is a hash, so no claim can make it another job's.
func RemainderID(job *logpb.Job) []byte {
	sum := sha256.Sum256(job.Id)
	return sum[:len(model.ID{})]
}

// PlannedOutputs returns the number of keys that a job opened with.
func PlannedOutputs(job *logpb.Job) int { return max(len(job.Outputs)-int(job.Copies), 0) }

// CheckSealed refuses an end whose sender has sealed a job's keys, if the job has since reserved another. A compactor
// can do that while the leader ends its claim.
func CheckSealed(job *logpb.Job, end *logpb.JobEnd) error {
	if end.Sealed != 0 && int(end.Sealed) < len(job.Outputs) {
		return model.Refuse(model.Conflict, "the job has a key that is not sealed")
	}
	return nil
}
