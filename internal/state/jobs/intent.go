package jobs

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// Lease is how long a claim holds, on the destructive clock. Safety does not rest on it: a claim
// can land for as long as it is open, and the leader seals its key before closing it.
const Lease = 2 * time.Minute

// MaxLeaseDoublings bounds how much longer a claim can ask to hold.
const MaxLeaseDoublings = 4

// LeaseOf returns the length of a claim's lease. Beyond Lease, it holds only while no delete waits for it.
func LeaseOf(claim *logpb.Job) time.Duration {
	return Lease<<min(claim.LeaseDoublings, MaxLeaseDoublings) + time.Duration(claim.Renewals)*Lease
}

// Open returns the open jobs, oldest first. The caller must not change them.
func (v *Board) Open() []*logpb.Job { return v.open }

// Job returns an open job, or nil.
func (v *Board) Job(id []byte) *logpb.Job {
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
		return spans.Of(a).Overlaps(spans.Of(b)) && slices.ContainsFunc(a.Inputs, func(id []byte) bool {
			return slices.ContainsFunc(b.Inputs, func(other []byte) bool { return bytes.Equal(id, other) })
		})
	}
	return a.Shard == b.Shard && spans.Of(a).Overlaps(spans.Of(b)) && spans.StripingOf(a).Overlaps(spans.StripingOf(b)) &&
		(a.Kind != Delete || a.Cause == b.Cause)
}

// IsOldRollup reports whether a job is a rollup from before a term.
func IsOldRollup(job *logpb.Job, term uint64) bool { return job.Kind == Rollup && job.Term < term }

// Intend opens those of a leader's jobs that pass the check of their kind, and remembers the intent for the head that will name it.
func (s *State) Intend(intent *logpb.Intent, env Env, check func(*logpb.Job, Env) error) error {
	if err := CheckTerm(intent.GetTerm(), env); err != nil {
		return err
	}
	var since uint64
	if intent.GetBesideOld() {
		since = env.At.Term
	}
	if intent.GetEach() {
		for _, job := range intent.GetJobs() {
			_ = s.openAll([]*logpb.Job{job}, since, env, check) // the leader sees that it is not open
		}
	} else if err := s.openAll(intent.GetJobs(), since, env, check); err != nil {
		return err
	}
	earlier := s.intents
	if n := len(earlier); n > 0 && earlier[n-1].Term == intent.GetTerm() && earlier[n-1].Nonce == intent.GetNonce() {
		earlier = earlier[:n-1]
	}
	s.intents = cow.AppendLatest(earlier, &logpb.LastIntent{Term: intent.GetTerm(), Nonce: intent.GetNonce(), Index: env.At.Index}, maxIntents)
	return nil
}

// Claim opens a compactor's job. It belongs to no term, so it survives a change of leader.
func (s *State) Claim(claim *logpb.Job, env Env) error {
	return s.openAll([]*logpb.Job{claim}, 0, env, func(job *logpb.Job, env Env) error {
		if job.Kind != Compaction || job.Into != "" || len(job.Inputs) > 0 {
			return model.Refuse(model.Invalid, "only a compaction can be claimed")
		}
		job.Renewals = 0
		job.LeaseEnd = spans.Plus(env.Clock.Now, int64(LeaseOf(job)))
		return nil
	})
}

// Renew lengthens a claim's lease, if that is about to end.
func (s *State) Renew(id []byte, env Env) error {
	claim := s.Job(id)
	switch {
	case claim == nil || claim.Kind != Compaction:
		return model.Refuse(model.Fenced, "the claim is not open")
	case claim.LeaseEnd > spans.Plus(env.Clock.Now, int64(Lease)):
		return model.Refuse(model.Conflict, "the claim has over a lease left")
	}
	renewed := proto.CloneOf(claim)
	renewed.Renewals, renewed.LeaseEnd = claim.Renewals+1, spans.Plus(claim.LeaseEnd, int64(Lease))
	s.open = slices.Clone(s.open)
	s.open[slices.Index(s.open, claim)] = renewed
	return nil
}

// openAll lets the jobs collide with the rollups of terms before since.
func (s *State) openAll(batch []*logpb.Job, since uint64, env Env, check func(*logpb.Job, Env) error) error {
	open := slices.Clip(s.open)
	for _, job := range batch {
		if len(job.GetId()) != len(model.ID{}) || job.MinTime > job.MaxTime {
			return model.Refuse(model.Invalid, "a job needs an id and a span")
		}
		if err := check(job, env); err != nil {
			return err
		}
		if err := checkFits(job, open, since, maxOpenAt(env.Level)); err != nil {
			return err
		}
		if err := reserve(job, env.Catalog); err != nil {
			return err
		}
		job.Term, job.Index, job.At, job.Copies = env.At.Term, env.At.Index, env.Clock.Wall, 0
		open = append(open, job)
	}
	s.open = open
	return nil
}

// maxOpenAt is the bound on the open jobs of each kind, at a level.
func maxOpenAt(at level.Level) int {
	if at < level.Three {
		return 256
	}
	return MaxOpen
}

func checkFits(job *logpb.Job, open []*logpb.Job, since uint64, limit int) error {
	ofKind := 0
	for _, other := range open {
		if bytes.Equal(job.Id, other.Id) || Collide(job, other) && !IsOldRollup(other, since) {
			return model.Refuse(model.Conflict, "a %s by %s is open over the same work", KindName(other.Kind), other.Node)
		}
		if other.Kind == job.Kind {
			ofKind++
		}
	}
	if ofKind >= limit {
		return model.Refuse(model.Overloaded, "%d jobs of kind %s are open, which is the limit", ofKind, KindName(job.Kind))
	}
	return nil
}

// Close ends an open job, which may have landed.
func (s *State) Close(job *logpb.Job, landed bool) {
	s.open = cow.Without(s.open, func(open *logpb.Job) bool { return open == job })
	s.gated = s.gated || landed && job.Kind != Compaction
}

// LatestIntent returns the index of the last intent that a leader committed under a nonce.
func (v *Board) LatestIntent(term, nonce uint64) (index uint64, found bool) {
	for _, intent := range slices.Backward(v.intents) {
		if intent.Term == term && intent.Nonce == nonce {
			return intent.Index, true
		}
	}
	return 0, false
}

// FirstIntent returns the oldest intent that is remembered, or nil. In a restored epoch it begins as the restore's.
func (v *Board) FirstIntent() *logpb.LastIntent {
	if len(v.intents) == 0 {
		return nil
	}
	return v.intents[0]
}

// HasIntent reports whether this history holds an intent, or may have forgotten it.
func (v *Board) HasIntent(term, nonce, index uint64) bool {
	if latest, found := v.LatestIntent(term, nonce); found {
		return index <= latest
	}
	return len(v.intents) == maxIntents && term < v.intents[0].Term
}

// Gated reports whether a leader's job has landed in this epoch, so that a head must exist.
func (v *Board) Gated() bool { return v.gated }

// BatchOf returns the tombstones of a collection that has been opened. One from before level 3 has their numbers as its span.
func BatchOf(job *logpb.Job) *logpb.Collection {
	if job.Collection != nil {
		return job.Collection
	}
	return &logpb.Collection{First: uint64(job.MinTime), Below: uint64(job.MaxTime) + 1}
}

// shareTombstones tells a failure by the keys that it concerns.
func shareTombstones(a, b *logpb.Job) bool {
	x, y := BatchOf(a), BatchOf(b)
	return bytes.Equal(x.Hold, y.Hold) && x.First < y.Below && y.First < x.Below
}

// Void keeps the open rollups into a span of a table from landing. They may have read rows that are gone, and a window
// that counted those without being frozen would shrink when it was next made.
func (s *State) Void(into string, span model.Span) {
	for i, job := range s.open {
		if job.Into == into && spans.Of(job).Overlaps(span) {
			s.open = slices.Clone(s.open)
			s.open[i] = proto.CloneOf(job)
			s.open[i].Cause = 0
		}
	}
}

// VoidWhere keeps some open jobs from ever landing, and forgets the failures of such jobs.
func (s *State) VoidWhere(match func(*logpb.Job) bool) {
	s.open = slices.Clone(s.open)
	for i, job := range s.open {
		if match(job) {
			s.open[i] = proto.CloneOf(job)
			s.open[i].Void = true
		}
	}
	s.ForgetSetbacks(func(b *logpb.Setback) bool { return match(b.Job) })
}

// MayCopy reports whether a job that opened before an index may still upload rows of a table's span.
func (v *Board) MayCopy(table string, span model.Span, before uint64) bool {
	for _, job := range v.open {
		if job.Index >= before {
			break
		}
		if len(job.Outputs) > 0 && Written(job) == table && spans.Of(job).Overlaps(span) {
			return true
		}
	}
	return false
}
