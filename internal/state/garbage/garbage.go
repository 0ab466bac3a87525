// Package garbage is the replicated record of the objects that are to leave the bucket: tombstones that wait out their
// grace, the holds that keep them for backups, the sweep for orphans, and the checkpoints. Nothing else may condemn an
// object, and none can be live again once a collection has been opened for it.
package garbage

import (
	"errors"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

const (
	maxTombstones = 32_000_000
	maxErased     = 100_000
	// keptCheckpoints lets a load that has begun finish, however short the grace.
	keptCheckpoints = 3
)

// Bin is the garbage at one index. A copy of it is a snapshot.
type Bin struct {
	tombstones cow.Queue
	// holds are in the order in which they were placed.
	holds    []hold
	requeued *logpb.Requeued
	// reach is the number from which no tombstone has been in a collection, as far as level 5 knows.
	reach       uint64
	revocations []*logpb.Revocation
	forked      uint64
	sweep       *logpb.Sweep
	// checkpoints are those that are kept, oldest first.
	checkpoints []*logpb.Checkpoint
	// erased holds the latest deletes that have finished, whose objects may still be here.
	erased cow.Queue
	// adoptions is nil until a file has been adopted. kept and condemned hold the collected tombstones of such files.
	adoptions       *logpb.Adoptions
	kept, condemned cow.Queue
	// readopted holds the aliases that have Again set, in the form of tombstones.
	readopted cow.Queue
	// unanswered is the record of NoteUnanswered.
	unanswered []uint64
	standbys   []*logpb.Standby
	// move is nil unless the cluster has come from another bucket.
	move        *logpb.Move
	tableCopies []*logpb.TableCopy
}

// State changes a bin. One goroutine does that, in the order of the log.
type State struct {
	*Bin
	board   *jobs.Board
	scratch []byte
}

// New empties a bin, and returns what changes it. The board says which keys the open jobs may still write.
func New(bin *Bin, board *jobs.Board) State {
	*bin = Bin{sweep: &logpb.Sweep{}}
	return State{Bin: bin, board: board}
}

// BeginEpoch holds the sweep, because the objects that a lost history saved now look like orphans. It forgets the
// checkpoints, which that history may have deleted.
func (s *State) BeginEpoch() {
	s.checkpoints = nil
	s.HoldSweep(true)
}

// Unshare must precede a change to the queues that Store returns, since snapshots share those of the holds.
func (s *State) Unshare() { s.holds = slices.Clone(s.holds) }

// Store fills in the bin's part of the stored state, and returns the queues that are stored beside that.
func (v *Bin) Store(stored *logpb.JobsState) (tombstones, erased *cow.Queue, held []*cow.Queue) {
	stored.Sweep, stored.Checkpoints, stored.Requeued = v.sweep, v.checkpoints, v.requeued
	stored.CollectionReach, stored.Revocations, stored.Forked = v.reach, v.revocations, v.forked
	stored.Unanswered, stored.Standbys = v.unanswered, v.standbys
	stored.Move, stored.TableCopies = v.move, v.tableCopies
	if stored.Adoptions = v.adoptions; v.adoptions != nil {
		held = v.originalQueues()
	}
	for i := range v.holds {
		stored.Holds, held = append(stored.Holds, v.holds[i].Hold), append(held, &v.holds[i].kept)
	}
	return &v.tombstones, &v.erased, held
}

// HeldQueues counts those that Store returns last: the queues of the originals, and of the holds.
func HeldQueues(stored *logpb.JobsState) int {
	if stored.Adoptions == nil {
		return len(stored.Holds)
	}
	return len(new(Bin).originalQueues()) + len(stored.Holds)
}

func (v *Bin) originalQueues() []*cow.Queue { return []*cow.Queue{&v.kept, &v.condemned, &v.readopted} }

// Load undoes Store, but for the contents of the queues.
func (s *State) Load(stored *logpb.JobsState) error {
	if stored.Sweep == nil {
		return errors.New("the record of the sweep is missing")
	}
	s.sweep, s.checkpoints, s.requeued, s.adoptions = stored.Sweep, stored.Checkpoints, stored.Requeued, stored.Adoptions
	s.reach, s.revocations, s.forked = stored.CollectionReach, stored.Revocations, stored.Forked
	s.unanswered, s.standbys = stored.Unanswered, stored.Standbys
	s.move, s.tableCopies = stored.Move, stored.TableCopies
	for _, h := range stored.Holds {
		s.holds = append(s.holds, hold{Hold: h})
	}
	return nil
}
