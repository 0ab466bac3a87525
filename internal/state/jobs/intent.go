package jobs

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Lease is how long a claim holds, on the destructive clock. Safety does not rest on it: a claim
// can land for as long as it is open, and the leader seals its key before closing it.
const Lease = 2 * time.Minute

// Open returns the open jobs, oldest first. The caller must not change them.
func (v *View) Open() []*logpb.Job { return v.open }

// MaxOpen is the bound on the open jobs of each kind, at the cluster's level.
func (v *View) MaxOpen() int {
	if v.early {
		return level2MaxOpen
	}
	return MaxOpen
}

// Job returns an open job, or nil.
func (v *View) Job(id []byte) *logpb.Job {
	if i := slices.IndexFunc(v.open, func(job *logpb.Job) bool { return bytes.Equal(job.Id, id) }); i >= 0 {
		return v.open[i]
	}
	return nil
}

// Collide reports whether two jobs may not be open together.
func Collide(a, b *logpb.Job) bool {
	switch {
	case a.Kind != b.Kind || a.Table != b.Table || a.Into != b.Into:
		return false
	case a.Kind == Collection:
		return shareTombstones(a, b)
	case len(a.Inputs)+len(b.Inputs) > 0:
		return SpanOf(a).Overlaps(SpanOf(b)) && slices.ContainsFunc(a.Inputs, func(id []byte) bool {
			return slices.ContainsFunc(b.Inputs, func(other []byte) bool { return bytes.Equal(id, other) })
		})
	}
	return a.Shard == b.Shard && SpanOf(a).Overlaps(SpanOf(b)) && StripingOf(a).Overlaps(StripingOf(b)) &&
		(a.Kind != Delete || a.Cause == b.Cause)
}

// intend opens a leader's jobs, and remembers the intent for the head that will name it.
func (s *State) intend(intent *logpb.Intent, env Env) error {
	if err := checkTerm(intent.GetTerm(), env); err != nil {
		return err
	}
	if intent.GetEach() {
		for _, job := range intent.GetJobs() {
			_ = s.openAll([]*logpb.Job{job}, env, s.checkLeaders) // the leader sees that it is not open
		}
	} else if err := s.openAll(intent.GetJobs(), env, s.checkLeaders); err != nil {
		return err
	}
	earlier := s.intents
	if n := len(earlier); n > 0 && earlier[n-1].Term == intent.GetTerm() && earlier[n-1].Nonce == intent.GetNonce() {
		earlier = earlier[:n-1]
	}
	s.intents = appendLatest(earlier, &logpb.LastIntent{Term: intent.GetTerm(), Nonce: intent.GetNonce(), Index: env.At.Index}, maxIntents)
	if s.sweep.Founded == 0 {
		s.sweep = proto.CloneOf(s.sweep)
		s.sweep.Founded = env.Clock.Wall
	}
	return nil
}

// checkLeaders holds the rule of each kind of job that a leader may open.
func (s *State) checkLeaders(job *logpb.Job, env Env) error {
	job.LeaseEnd = 0
	switch job.Kind {
	case Retention, Rollup, Delete:
		return s.rules().checkIntended(job, env)
	case Collection:
		return s.checkCollection(job, env)
	case Sweep:
		return s.checkSweep()
	case Checkpoint:
		return nil
	}
	return model.Refuse(model.Invalid, "a leader cannot intend a job of kind %s", KindName(job.Kind))
}

func (s *State) checkIntended(job *logpb.Job, _ Env) error {
	switch {
	case job.Kind == Retention:
		return s.checkRetention(job)
	case job.Kind == Rollup:
		return s.openRollup(job)
	case len(job.Inputs) > MaxInputs:
		return model.Refuse(model.Invalid, "a job rewrites %d files; the limit is %d", len(job.Inputs), MaxInputs)
	}
	return nil
}

// claim opens a compactor's job. It belongs to no term, so it survives a change of leader.
func (s *State) claim(claim *logpb.Job, env Env) error {
	return s.openAll([]*logpb.Job{claim}, env, func(job *logpb.Job, env Env) error {
		if job.Kind != Compaction || job.Into != "" || len(job.Inputs) > 0 {
			return model.Refuse(model.Invalid, "only a compaction can be claimed")
		}
		job.LeaseEnd = plus(env.Clock.Now, int64(Lease))
		return nil
	})
}

func (s *State) openAll(batch []*logpb.Job, env Env, check func(*logpb.Job, Env) error) error {
	open := slices.Clip(s.open)
	for _, job := range batch {
		if len(job.GetId()) != len(model.ID{}) || job.MinTime > job.MaxTime {
			return model.Refuse(model.Invalid, "a job needs an id and a span")
		}
		if err := check(job, env); err != nil {
			return err
		}
		if err := s.checkFits(job, open); err != nil {
			return err
		}
		if err := reserve(job, env.Catalog); err != nil {
			return err
		}
		job.Term, job.Index, job.At = env.At.Term, env.At.Index, env.Clock.Wall
		open = append(open, job)
	}
	s.open = open
	return nil
}

func (s *State) checkFits(job *logpb.Job, open []*logpb.Job) error {
	ofKind := 0
	for _, other := range open {
		if bytes.Equal(job.Id, other.Id) || Collide(job, other) {
			return model.Refuse(model.Conflict, "a %s by %s is open over the same work", KindName(other.Kind), other.Node)
		}
		if other.Kind == job.Kind {
			ofKind++
		}
	}
	if ofKind >= s.MaxOpen() {
		return model.Refuse(model.Overloaded, "%d jobs of kind %s are open, which is the limit", ofKind, KindName(job.Kind))
	}
	return nil
}

// reserve spends the ids in a job's keys. If the job is refused after all, they stay spent, which
// nothing can tell from their never having been made.
func reserve(job *logpb.Job, catalog Catalog) error {
	keys, idOf := job.Outputs, model.KeyID
	if job.Kind == Checkpoint {
		idOf = CheckpointID
	}
	if len(keys) > MaxFiles {
		return model.Refuse(model.Invalid, "a job reserves %d keys; the limit is %d", len(keys), MaxFiles)
	}
	for _, key := range keys {
		id, err := idOf(key)
		if err != nil {
			return err
		}
		if err := catalog.Spend(id); err != nil {
			return model.Refuse(model.Conflict, "key %q cannot be reserved: %v", key, err)
		}
	}
	return nil
}

// EndAll closes every open job, with no result.
func (s *State) EndAll(env Env) {
	for _, job := range s.open {
		_ = s.end(&logpb.JobEnd{Id: job.Id}, env) // only a result can be refused
	}
	s.mirror()
}

// LatestIntent returns the index of the last intent that a leader committed under a nonce.
func (v *View) LatestIntent(term, nonce uint64) (index uint64, found bool) {
	for _, intent := range slices.Backward(v.intents) {
		if intent.Term == term && intent.Nonce == nonce {
			return intent.Index, true
		}
	}
	return 0, false
}

// HasIntent reports whether this history holds an intent, or may have forgotten it.
func (v *View) HasIntent(term, nonce, index uint64) bool {
	if latest, found := v.LatestIntent(term, nonce); found {
		return index <= latest
	}
	return len(v.intents) == maxIntents && term < v.intents[0].Term
}

// Gated reports whether a leader's job has landed in this epoch, so that a head must exist.
func (v *View) Gated() bool { return v.gated }
