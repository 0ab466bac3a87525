package jobs

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// MaxCollect bounds the keys that one collection deletes.
const MaxCollect = 32_000

// stampBytes is the length of the time that precedes the key in a tombstone's record.
const stampBytes = 8

// Tombstone is a key that can never be live again. Tombstones are numbered in the order of the log,
// and are deleted in that order.
type Tombstone struct {
	Number uint64
	Key    string
	// At is when its grace starts, on the destructive clock.
	At int64
}

// Due reports whether the tombstone's grace has passed.
func (t Tombstone) Due(clock Clock) bool { return plus(t.At, int64(clock.Grace)) <= clock.Now }

// Tombstones yields the keys that wait for deletion, oldest first.
func (v *View) Tombstones() iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		number := v.tombstones.first
		for record := range v.tombstones.all() {
			if !yield(Tombstone{number, string(record[stampBytes:]), int64(binary.BigEndian.Uint64(record))}) {
				return
			}
			number++
		}
	}
}

// TombstoneCount counts the keys that wait for deletion.
func (v *View) TombstoneCount() uint64 { return v.tombstones.len() }

// CollectionLate is how long the oldest tombstone has waited past its grace, by the caller's clock.
func (v *View) CollectionLate(grace time.Duration, now time.Time) time.Duration {
	for oldest := range v.Tombstones() {
		return max(0, now.Sub(time.Unix(0, oldest.At).Add(grace)))
	}
	return 0
}

func (s *State) checkBurial(keys int) error {
	if keys > 0 && s.tombstones.len()+uint64(keys) > maxTombstones {
		return model.Refuse(model.Overloaded, "%d objects wait for deletion, and the limit is %d", s.tombstones.len(), maxTombstones)
	}
	return nil
}

// bury takes each key from the catalog's record, so no request can name another object.
func (s *State) bury(files []model.File, clock Clock) {
	for i := range files {
		s.buryKey(files[i].Key, clock)
	}
}

// buryKey starts the grace later by the destructive clock's lag, which that clock makes up at twice
// the speed of time. One grace is the most that it can gain, and so all that a wrong Wall can cost.
func (s *State) buryKey(key string, clock Clock) {
	at := plus(clock.Now, min(max(0, clock.Wall-clock.Now), int64(clock.Grace)))
	s.scratch = append(binary.BigEndian.AppendUint64(s.scratch[:0], uint64(at)), key...)
	s.tombstones.push(s.scratch)
}

// checkCollection lets a job delete only the oldest tombstones, and only after their grace. It gives
// the job their numbers as its span, so that a failure is known by the keys which it concerns.
func (s *State) checkCollection(job *logpb.Job, clock Clock) error {
	if first := s.tombstones.first; job.CollectBelow > first && job.CollectBelow <= min(s.tombstones.end, first+MaxCollect) {
		for tombstone := range s.Tombstones() {
			if !tombstone.Due(clock) {
				break
			}
			if tombstone.Number+1 == job.CollectBelow {
				job.MinTime, job.MaxTime = int64(first), int64(tombstone.Number)
				return nil
			}
		}
	}
	return model.Refuse(model.Conflict, "the tombstones below number %d are not a batch that is due", job.CollectBelow)
}

// requeue moves the tombstones of a parked collection to the back, so that an object which the bucket
// will not delete blocks no other. The setback goes with them, and stays until they are deleted. It
// belongs to no term, since a new grace takes the place of its back-off.
func (s *State) requeue(parked *logpb.Setback, clock Clock) {
	before, below := s.View, parked.Job.CollectBelow
	for tombstone := range before.Tombstones() {
		if tombstone.Number >= below {
			break
		}
		s.buryKey(tombstone.Key, clock)
	}
	s.tombstones.forget(below)
	parked.Job, parked.Term = proto.CloneOf(parked.Job), 0
	parked.Job.MinTime, parked.Job.MaxTime = int64(before.tombstones.end), int64(s.tombstones.end)-1
}

// Sweep returns the progress of the search for orphans. The caller must not change it.
func (v *View) Sweep() *logpb.Sweep { return v.sweep }

func (s *State) holdSweep(held bool) {
	s.sweep = &logpb.Sweep{Held: held, Founded: s.sweep.Founded}
}

func (s *State) checkSweep() error {
	if s.sweep.Held {
		return model.Refuse(model.Conflict, "the sweep is held")
	}
	return nil
}

// Barred reports whether no change can register a key from now on: it has the form of a file's
// key, its id is past the horizon, and no open job has reserved it. If it is not live either, then
// it never will be.
func (v *View) Barred(key string, clock Clock) bool {
	id, err := model.KeyID(key)
	return err == nil && v.barred(key, id, clock)
}

func (v *View) barred(key string, id model.ID, clock Clock) bool {
	// Ids count milliseconds, and one of the horizon's own millisecond is still accepted.
	return id.Timestamp().Before(time.Unix(0, clock.Horizon).Truncate(time.Millisecond)) &&
		!slices.ContainsFunc(v.open, func(job *logpb.Job) bool { return slices.Contains(job.Outputs, key) })
}

// landSweep condemns orphans. The catalog has no index by key, so that they are neither live nor in
// grace is the finding of this term's leader, made in a state in which they were already barred.
func (s *State) landSweep(result *logpb.JobResult, clock Clock) error {
	if err := s.checkSweep(); err != nil {
		return err
	}
	if len(result.Orphans) > MaxFiles || slices.ContainsFunc(result.Orphans, func(key string) bool { return !s.Barred(key, clock) }) {
		return model.Refuse(model.Invalid, "the sweep names too many keys, or one that could still be registered")
	}
	if err := s.checkBurial(len(result.Orphans)); err != nil {
		return err
	}
	for _, key := range result.Orphans {
		s.buryKey(key, clock)
	}
	s.sweep = proto.CloneOf(s.sweep)
	s.sweep.Cursor, s.sweep.Next = result.Cursor, result.Next
	return nil
}
