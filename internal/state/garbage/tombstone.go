package garbage

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// StampBytes is the least that a tombstone's record takes. That is the time of its burial and its key. If it has a Burial, that follows behind a
// zero byte, which no key holds.
const StampBytes = 8

// Tombstone is a key that has left the catalog. Tombstones are numbered in the order of the log,
// and are collected in that order.
type Tombstone struct {
	Number uint64
	Key    string
	// At is when its grace starts, on the destructive clock.
	At int64
	// Burial may be nil.
	Burial *logpb.Burial
}

// Due reports whether the tombstone's grace has passed.
func (t Tombstone) Due(clock jobs.Clock) bool {
	return spans.Plus(t.At, int64(clock.Grace)) <= clock.Now
}

func tombstonesIn(q cow.Queue) iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		number := q.First()
		for record := range q.All() {
			t := tombstoneOf(record)
			if t.Number, number = number, number+1; !yield(t) {
				return
			}
		}
	}
}

// tombstoneOf gives it no Number.
func tombstoneOf(record []byte) Tombstone {
	key, more, found := bytes.Cut(record[StampBytes:], []byte{0})
	t := Tombstone{Key: string(key), At: int64(binary.BigEndian.Uint64(record))}
	if found {
		t.Burial = &logpb.Burial{}
		_ = proto.Unmarshal(more, t.Burial) // the snapshot's checksums cover it
	}
	return t
}

func (t Tombstone) appendTo(record []byte) []byte {
	record = append(binary.BigEndian.AppendUint64(record, uint64(t.At)), t.Key...)
	if t.Burial != nil {
		record = append(append(record, 0), cow.Marshal(t.Burial)...)
	}
	return record
}

func (s *State) pushTombstone(q *cow.Queue, t Tombstone) {
	s.scratch = t.appendTo(s.scratch[:0])
	q.Push(s.scratch)
}

// Tombstones yields the keys that wait out their grace, oldest first.
func (v *Bin) Tombstones() iter.Seq[Tombstone] { return tombstonesIn(v.tombstones) }

// TombstoneCount counts the keys that wait out their grace.
func (v *Bin) TombstoneCount() uint64 { return v.tombstones.Len() }

// IsNearlyFull reports whether three quarters of the room for tombstones are taken.
func (v *Bin) IsNearlyFull() bool { return v.tombstones.Len() > maxTombstones/4*3 }

// NextTombstone returns the number that the next tombstone will get.
func (v *Bin) NextTombstone() uint64 { return v.tombstones.End() }

// LastBurial returns the stamp of the newest tombstone that waits out its grace, or zero.
func (v *Bin) LastBurial() (at int64) {
	if record := v.tombstones.Last(); record != nil {
		at = int64(binary.BigEndian.Uint64(record))
	}
	return at
}

// DeadKeys yields every key that has left the catalog and is not yet deleted, held or not, and counts them.
func (v *Bin) DeadKeys() (keys iter.Seq[string], count uint64) {
	queues := v.deadQueues()
	for _, q := range queues {
		count += q.Len()
	}
	return func(yield func(string) bool) {
		for _, q := range queues {
			for t := range tombstonesIn(q) {
				if !v.revoked(t) && !yield(t.Key) {
					return
				}
			}
		}
	}, count
}

func (v *Bin) deadQueues() []cow.Queue {
	queues := []cow.Queue{v.tombstones}
	for _, h := range v.holds {
		queues = append(queues, h.kept)
	}
	return queues
}

// CollectionLate is how long the oldest tombstone that no hold keeps has been due, by the caller's clock. It leaves out
// those that a paged reader does not hold.
func (v *Bin) CollectionLate(grace time.Duration, now time.Time) (late time.Duration) {
	note := func(q cow.Queue, notBefore int64) {
		if q.HasStubs() {
			return
		}
		for oldest := range tombstonesIn(q) {
			late = max(late, now.Sub(time.Unix(0, max(spans.Plus(oldest.At, int64(grace)), notBefore))))
			break
		}
	}
	note(v.tombstones, 0)
	for _, h := range v.holds {
		note(h.kept, h.Until)
	}
	return late
}

// CheckBurial refuses to condemn more keys than there is room for.
func (s *State) CheckBurial(keys int) error {
	if keys > 0 && s.tombstones.Len()+uint64(keys) > maxTombstones {
		return model.Refuse(model.Overloaded, "%d objects wait for deletion, and the limit is %d", s.tombstones.Len(), maxTombstones)
	}
	return nil
}

// Bury takes each key from the catalog's record, so no request can name another object. A file was live
// in the state of every hold from its own index on.
func (s *State) Bury(files []model.File, env jobs.Env) {
	var newest uint64
	for _, h := range s.holds {
		newest = max(newest, h.Index)
	}
	for i := range files {
		burial := burialIn(files[i].Table, env)
		if len(s.holds) > 0 && files[i].Index <= newest {
			burial = &logpb.Burial{HeldFrom: files[i].Index, HeldTo: newest, Table: burial.GetTable(), Index: burial.GetIndex()}
			if env.Level >= level.Six {
				burial.Bytes = files[i].Bytes
			}
		}
		if model.IsKept(files[i].Key) || model.IsAlias(files[i].Key) && env.Level >= level.Six {
			burial.Original = keptOriginal(&files[i], env.Lost)
			if env.Level >= level.Six {
				burial.Original.Meta = files[i].Meta
			}
		}
		s.buryKey(files[i].Key, burial, env.Clock)
	}
}

// burialIn names the table of an object, so that one which cannot be deleted holds up no erasure in another.
func burialIn(table string, env jobs.Env) *logpb.Burial {
	switch {
	case env.Level < level.Four:
		return nil
	case env.Level < level.Five:
		return &logpb.Burial{Table: table}
	}
	return &logpb.Burial{Table: table, Index: env.At.Index}
}

// BuryWritten condemns what a job has uploaded in vain. Left to the sweep, a copy of rows would outlast their
// erasure, and outside the swept prefixes would stay for good.
func (s *State) BuryWritten(job *logpb.Job, keys []string, env jobs.Env) {
	for _, key := range job.Outputs {
		if slices.Contains(keys, key) && s.CheckBurial(1) == nil {
			s.buryKey(key, burialIn(jobs.Written(job), env), env.Clock)
		}
	}
}

func (s *State) buryKey(key string, burial *logpb.Burial, clock jobs.Clock) {
	s.pushTombstone(&s.tombstones, Tombstone{Key: key, At: graceStart(clock), Burial: burial})
}

// graceStart returns the stamp of a tombstone. Below level 3 it is later by the destructive clock's
// lag, which that clock makes up at twice the speed of time, and so by one grace at most.
func graceStart(clock jobs.Clock) int64 {
	if clock.CountsDown {
		return clock.Now
	}
	return spans.Plus(clock.Now, min(max(0, clock.Wall-clock.Now), int64(clock.Grace)))
}
