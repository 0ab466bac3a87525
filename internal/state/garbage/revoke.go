package garbage

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// An undo lists files again whose tombstones lie anywhere in the queues. One rule revokes all that its tables got in some
// stretch of the log, and those whose files do not return are first buried again. To delete an object twice does no harm.
//
// The orphans of that stretch are revoked too, since one may belong beside a file that returns. The sweep finds the others again.

// maxRevocations bounds the undos whose tombstones still wait.
const maxRevocations = 1024

func revokes(r *logpb.Revocation, t Tombstone) bool {
	index := t.Burial.GetIndex()
	return r.First <= index && index <= r.Last && (t.Burial.GetOrphan() || slices.Contains(r.Tables, t.Burial.GetTable()))
}

func (v *Bin) revoked(t Tombstone) bool {
	return slices.ContainsFunc(v.revocations, func(r *logpb.Revocation) bool { return revokes(r, t) })
}

// NoteFork records that a restore has left the old history at an index.
func (s *State) NoteFork(index uint64) { s.forked = index }

// Forked returns the last such index, or zero. The history that was left may have deleted the object of any earlier tombstone.
func (v *Bin) Forked() uint64 { return v.forked }

// BuryAgain gives some objects a second tombstone, with a new grace.
func (s *State) BuryAgain(records [][]byte, env jobs.Env) {
	var copies cow.Queue
	for _, record := range records {
		if len(record) >= StampBytes {
			copies.Push(record)
		}
	}
	for t := range tombstonesIn(copies) {
		if t.Burial != nil {
			t.Burial.Index = env.At.Index
			s.buryKey(t.Key, t.Burial, env.Clock)
		}
	}
}

// Revoke makes tombstones void, and forgets that any delete of their tables has finished since the first was made.
func (s *State) Revoke(r *logpb.Revocation, env jobs.Env) error {
	if len(s.revocations) >= maxRevocations {
		return model.Refuse(model.Precondition, "%d undos have been made within the delete grace or the hold of a backup, which is the limit", maxRevocations)
	}
	r.EndTombstone = s.tombstones.End()
	s.revocations = append(slices.Clip(s.revocations), r)
	s.restartSweep(s.sweep.Held, true, s.sweep.Prefixes)
	if s.adoptions != nil { // An original that was found to be free may be listed again.
		s.adoptions = &logpb.Adoptions{Last: env.At.Index, Count: s.adoptions.Count}
	}
	s.amendErased(func(e *logpb.Erasure) bool { return e.Finished >= r.First && slices.Contains(r.Tables, e.Table) }, func(e *logpb.Erasure) { e.Void = true })
	return nil
}

// forgetRevocations drops those whose tombstones have left every queue. None is passed to a hold once it is revoked.
func (s *State) forgetRevocations() {
	s.revocations = cow.Without(s.revocations, func(r *logpb.Revocation) bool {
		return r.EndTombstone <= s.tombstones.First() && !slices.ContainsFunc(s.holds, func(h hold) bool { return h.Lost || h.EndTombstone <= r.EndTombstone })
	})
}
