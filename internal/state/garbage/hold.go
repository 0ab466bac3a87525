package garbage

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxHolds bounds the holds that stand at once.
	MaxHolds = 256
	// MaxHoldNameBytes bounds a hold's name.
	MaxHoldNameBytes = 255
	// idLead is how far an id that is accepted may be ahead of the clock.
	idLead = 5 * time.Minute

	givenUpBy   = "restore"
	givenUpName = "what a restore gave up, until the sweep is released"
	givenUpKeep = 365 * 24 * time.Hour
)

// A hold keeps the objects of one earlier state, such as a backup's, and no others.
//
// It costs nothing until a file of that state leaves the catalog. Its tombstone then says which holds it
// falls under. A collection that reaches it moves it to the queue of one that still stands, and does not
// delete it. When that hold has ended, its queue is collected by the same rule, so the object goes with
// the last hold that keeps it.
type hold struct {
	*logpb.Hold
	kept cow.Queue
}

// Stands reports whether a hold still keeps its objects, at a destructive time.
func Stands(h *logpb.Hold, now int64) bool { return now < h.Until }

// Holds yields the holds, oldest first, with the number of objects that wait for each to end. One that
// has ended stays until those are gone.
func (v *Bin) Holds(clock jobs.Clock) iter.Seq2[*logpb.Hold, uint64] {
	return func(yield func(*logpb.Hold, uint64) bool) {
		for _, h := range v.holds {
			if !h.spent(clock.Now) && !yield(h.Hold, h.kept.Len()) {
				return
			}
		}
	}
}

// HoldsBefore returns the holds that may keep an object which had left the catalog by an index.
func (v *Bin) HoldsBefore(index uint64, clock jobs.Clock) (holds []*logpb.Hold) {
	for h := range v.Holds(clock) {
		if h.Index < index || h.Lost { // the index of a history that a restore ended says nothing of this one
			holds = append(holds, h)
		}
	}
	return holds
}

// Needed yields the dead keys without which a backup that is still called whole would not be.
func (v *Bin) Needed(clock jobs.Clock) iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		for t := range v.marked(clock) {
			needs := func(h hold) bool { return !h.Late && Stands(h.Hold, clock.Now+1) && fallsUnder(t.Burial, h.Hold) }
			if slices.ContainsFunc(v.holds, needs) && !yield(t) {
				return
			}
		}
	}
}

// Hold returns the hold with an id, or nil.
func (v *Bin) Hold(id []byte) *logpb.Hold {
	if i := v.findHold(id); i >= 0 {
		return v.holds[i].Hold
	}
	return nil
}

func (v *Bin) findHold(id []byte) int {
	return slices.IndexFunc(v.holds, func(h hold) bool { return bytes.Equal(h.Id, id) })
}

func (h hold) spent(now int64) bool { return !Stands(h.Hold, now) && h.kept.Len() == 0 }

// keeperOf returns the place of the hold that keeps a tombstone of a batch the longest, or -1. It also
// returns the tombstone with every such hold in its burial, so that it can be given another number.
func (v *Bin) keeperOf(t Tombstone, batch *logpb.Collection) (keeper int, _ Tombstone) {
	keeper, named := -1, v.NamedBy(t.Key)
	if len(v.holds) == 0 || strings.HasPrefix(named, model.OwnPrefix) && !model.IsAlias(named) {
		return keeper, t
	}
	burial, earliest := t.Burial, int64(0)
	for i := range v.holds {
		switch h := v.holds[i].Hold; {
		case !Stands(h, batch.Now):
			continue
		case h.Lost:
			if earliest == 0 {
				earliest = earliestUse(named)
			}
			if earliest > h.At {
				continue
			}
		case fallsUnder(burial, h):
		case len(batch.Hold) == 0 && h.FirstTombstone <= t.Number && t.Number < h.EndTombstone && !burial.GetOrphan():
			t.Burial = widened(t.Burial, h.Index)
		default:
			continue
		}
		if keeper < 0 || v.holds[i].Until > v.holds[keeper].Until {
			keeper = i
		}
	}
	return keeper, t
}

func fallsUnder(b *logpb.Burial, h *logpb.Hold) bool {
	return b != nil && b.HeldFrom <= h.Index && h.Index <= b.HeldTo
}

func widened(b *logpb.Burial, index uint64) *logpb.Burial {
	if b = proto.CloneOf(cmp.Or(b, &logpb.Burial{})); b.HeldTo == 0 {
		b.HeldFrom = index
	}
	b.HeldFrom, b.HeldTo = min(b.HeldFrom, index), max(b.HeldTo, index)
	return b
}

// earliestUse returns a time before which no history can have listed a key.
func earliestUse(key string) int64 {
	id, err := model.KeyID(key)
	if err != nil {
		return math.MinInt64
	}
	return id.Timestamp().Add(-idLead).UnixNano()
}

// HoldOf returns the order that keeps the objects of this state, which has the given index and clock.
func (v *Bin) HoldOf(id model.ID, name string, keep time.Duration, index uint64, clock jobs.Clock) *logpb.Hold {
	return &logpb.Hold{Id: id[:], Name: name, Keep: int64(keep), Index: index, Now: clock.Now, FirstTombstone: v.tombstones.End()}
}

// ValidateHold returns an Invalid refusal if no state could accept a hold.
func ValidateHold(h *logpb.Hold) error {
	switch {
	case len(h.GetId()) != len(model.ID{}):
		return model.Refuse(model.Invalid, "the hold has no id")
	case h.Keep <= 0:
		return model.Refuse(model.Invalid, "a hold must last longer than zero")
	case len(h.Name) > MaxHoldNameBytes:
		return model.Refuse(model.Invalid, "the name has %d bytes; the limit is %d", len(h.Name), MaxHoldNameBytes)
	}
	return nil
}

// AddHold keeps the objects of a state that is a little older than this one.
func (s *State) AddHold(h *logpb.Hold, by string, env jobs.Env) error {
	standing := len(cow.Without(s.holds, func(h hold) bool { return !Stands(h.Hold, env.Clock.Now) }))
	switch {
	case h.Index == 0 || h.Index >= env.At.Index || h.FirstTombstone > s.tombstones.End():
		return model.Refuse(model.Invalid, "the hold is not of an earlier state of this cluster")
	case s.findHold(h.Id) >= 0:
		return model.Refuse(model.Conflict, "the hold has been placed already")
	case standing >= MaxHolds:
		return model.Refuse(model.Precondition, "%d backups hold their objects, which is the limit: release some with `keelson backups release`", MaxHolds)
	}
	if h.Lost = h.Lost && env.Level >= level.Four; !h.Lost { // One of a history that has ended keeps what is older than its backup.
		h.At = env.Clock.Wall
		if env.Level >= level.Four { // Once the clocks have been set back, ids are later than they are.
			h.At = env.Clock.Latest()
		}
	}
	h.By, h.EndTombstone = by, s.tombstones.End()
	h.Until = spans.Plus(max(env.Clock.Wall, env.Clock.Now), h.Keep)
	// No tombstone is collected, or moved to the back, within its grace.
	h.Late = h.FirstTombstone < s.tombstones.First() || h.FirstTombstone < h.EndTombstone && Tombstone{At: h.Now}.Due(env.Clock)
	s.holds = append(slices.Clip(s.holds), hold{Hold: h})
	if env.Level >= level.Four {
		s.endStays(env.Clock)
	}
	return nil
}

// PostponeHolds lets the holds that were placed at one time last from another, which had truly come by then.
// Destructive time will make up the difference, and would end them early by that.
func (s *State) PostponeHolds(placed, vouched int64) {
	for i, h := range s.holds {
		if h.Until == spans.Plus(placed, h.Keep) {
			s.holds = slices.Clone(s.holds)
			s.holds[i].Hold = proto.CloneOf(h.Hold)
			s.holds[i].Until = spans.Plus(vouched, h.Keep)
		}
	}
}

// ReleaseHold ends a hold with the next tick. An open collection has judged it at this time or before, and
// must find it standing when it lands, or it would forget keys that it did not delete.
func (s *State) ReleaseHold(id []byte, clock jobs.Clock) error {
	i := s.findHold(id)
	if i < 0 || s.holds[i].spent(clock.Now) {
		return model.Refuse(model.NotFound, "no backup with that id holds any objects")
	}
	s.endHold(i, clock)
	return nil
}

func (s *State) endHold(i int, clock jobs.Clock) {
	s.holds = slices.Clone(s.holds)
	s.holds[i].Hold = proto.CloneOf(s.holds[i].Hold)
	s.holds[i].Until = min(s.holds[i].Until, spans.Plus(clock.Now, 1))
}

// HoldForRestore returns the hold by which a restore that goes back keeps the objects of this state, which it gives up.
func (v *Bin) HoldForRestore(id model.ID, index uint64, clock jobs.Clock) *logpb.Hold {
	h := v.HoldOf(id, givenUpName, givenUpKeep, index, clock)
	h.By, h.At, h.Until = givenUpBy, clock.Latest(), spans.Plus(clock.Latest(), h.Keep)
	return h
}

func isGivenUp(h *logpb.Hold) bool { return h.By == givenUpBy && h.Name == givenUpName }

// ReleaseGivenUp ends the holds of HoldForRestore.
func (s *State) ReleaseGivenUp(clock jobs.Clock) {
	for i, h := range s.holds {
		if isGivenUp(h.Hold) {
			s.endHold(i, clock)
		}
	}
}

// InheritHolds gives a restored state, which had the index, the holds of a later state of the history that the
// restore ends, and some that are newer still. A backup is then as good as it was before another one was restored.
func (s *State) InheritHolds(index uint64, later *Bin, newer []*logpb.Hold, laterClock, clock jobs.Clock) {
	next := spans.Plus(laterClock.Now, 1) // one that has been released stands until then
	for i, h := range s.holds {
		known := later.Hold(h.Id)
		if at := slices.IndexFunc(newer, func(n *logpb.Hold) bool { return bytes.Equal(n.Id, h.Id) }); known == nil && at >= 0 {
			known = newer[at]
		}
		if known == nil || !Stands(known, next) {
			s.endHold(i, clock)
		}
	}
	var holds []*logpb.Hold
	for h := range later.Holds(laterClock) {
		holds = append(holds, h)
	}
	for _, h := range append(holds, newer...) {
		if Stands(h, next) && s.findHold(h.Id) < 0 {
			h = proto.CloneOf(h)
			h.Lost = h.Index != index || isGivenUp(h) // What is given up may go on past the last state that could be rebuilt.
			h.EndTombstone = h.FirstTombstone
			s.holds = append(slices.Clip(s.holds), hold{Hold: h})
		}
	}
}

// Cover follows InheritHolds, for a key that the ended history had listed from an index on. A hold of that history knows
// its keys only by a bound on the times in their ids, and no clock gives that bound, since a key may be from one that was ahead.
func (s *State) Cover(key string, listedFrom uint64) {
	earliest := earliestUse(key)
	for i, h := range s.holds {
		if h.Lost && listedFrom <= h.Index && earliest > h.At {
			s.holds = slices.Clone(s.holds)
			s.holds[i].Hold = proto.CloneOf(h.Hold)
			s.holds[i].At = earliest
		}
	}
}

// CoverDead is Cover for the dead keys of a bin, whose state has the given index.
func (s *State) CoverDead(from *Bin, index uint64, clock jobs.Clock) {
	for t := range from.marked(clock) {
		s.Cover(t.Key, cmp.Or(t.Burial.GetHeldFrom(), index))
	}
}

// NoteAbsent marks as Late each hold that needs a dead key whose object is absent, as one may be from a copy of the bucket.
func (s *State) NoteAbsent(absent map[string]bool, clock jobs.Clock) {
	s.holds = slices.Clone(s.holds)
	for t := range s.marked(clock) {
		for i, h := range s.holds {
			if !h.Late && fallsUnder(t.Burial, h.Hold) && absent[t.Key] {
				s.holds[i].Hold = proto.CloneOf(h.Hold)
				s.holds[i].Late = true
			}
		}
	}
}

// marked yields every tombstone, with a burial that names all the holds which it falls under.
func (v *Bin) marked(clock jobs.Clock) iter.Seq[Tombstone] {
	return func(yield func(Tombstone) bool) {
		for i, q := range v.deadQueues() {
			for t := range tombstonesIn(q) {
				if i == 0 { // A hold may keep it by its number alone.
					_, t = v.keeperOf(t, &logpb.Collection{Now: clock.Now})
				}
				if !yield(t) {
					return
				}
			}
		}
	}
}
