package state

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxAhead is how far the time in an id may be ahead of the voters' clock.
	MaxAhead = 5 * time.Minute
	// maxRemembered bounds how far ahead an id may be for its refusal to be remembered. One that is
	// further would stay in memory too long.
	maxRemembered = 24 * time.Hour
)

// once applies a client's command unless its id has an answer already.
//
// Refusals are remembered too. Consensus re-sends a command when the lead changes, so a second
// copy can follow the first in the log. Judged afresh, it might be applied after the client was
// told that it certainly had not been.
func (s *State) once(id model.ID, data []byte, apply func() error) Outcome {
	if id.IsZero() {
		return s.outcome(model.Refuse(model.Invalid, "the request has no id"))
	}
	if s.clock.expired(id) {
		return Outcome{Position: s.position, Expired: true}
	}
	if !s.ids.covers(id) {
		return s.outcome(apply()) // A writer has found that this is the first copy.
	}
	body := xxhash.Sum64(data)
	if first, firstBody, ok := s.ids.answer(id); ok {
		if firstBody != body {
			return s.outcome(model.Refuse(model.Invalid, "id %s was already used, at index %d, by a request with another body", id, first.Index))
		}
		return first
	}
	err := s.checkOpen(id)
	if err == nil {
		err = apply()
	}
	outcome := s.outcome(err)
	if s.clock.Wall == 0 || !s.clock.aheadBy(id, maxRemembered) {
		s.ids.remember(id, body, outcome)
	} else {
		outcome.Position = model.Position{} // The clock may be put right while another copy is on its way.
	}
	return outcome
}

// AnswerTo returns the answer to a change of files that has been applied already, under the same id
// and with the same body. It is what a second copy in the log would get.
func (v *View) AnswerTo(data []byte) (Outcome, bool) {
	change, isChange := cutChange(data)
	if !isChange || v.clock.expired(change.id) {
		return Outcome{}, false
	}
	key := memoryKey(change.id, requestKind)
	record, found := v.ids.Get(key[:])
	first, body := answerIn(record)
	return first, found && body == xxhash.Sum64(data)
}

// checkOpen refuses a request that has come too early.
func (s *State) checkOpen(id model.ID) error {
	if !started(s.roster, s.clock) {
		return model.Refuse(model.Precondition, "the cluster has not formed yet")
	}
	return s.clock.checkNotAhead("id", id)
}

// checkUnused refuses an id that a file may have had. So a key is never used twice, and an object
// that the sweep took for an orphan can never be registered.
func (s *State) checkUnused(id model.ID) error {
	if s.clock.expired(id) {
		return model.Refuse(model.Invalid, "file id %s was made at %s, before the id horizon %s; upload the file under a new id",
			id, stamp(id.Timestamp()), stamp(time.Unix(0, s.clock.Horizon)))
	}
	if s.ids.used(id) {
		return model.Refuse(model.Conflict, "file id %s has been used; ids and keys are never used twice", id)
	}
	return s.clock.checkNotAhead("file id", id)
}

// Ids count milliseconds, and reach further than nanoseconds can.
func milliseconds(ns int64) uint64 { return uint64(ns) / uint64(time.Millisecond) }

func (c Clock) expired(id model.ID) bool { return id.Time() < milliseconds(c.Horizon) }

// reached is the latest time vouched for. One slow clock in a bare majority sets Wall back, but not Now.
// A restore on a machine whose clock is fast puts the horizon ahead of both, and from level 3 that counts.
func (c Clock) reached() int64 {
	if c.CountsDown {
		return c.Present().UnixNano()
	}
	return max(c.Wall, c.Now)
}

func (c Clock) aheadBy(id model.ID, d time.Duration) bool {
	return id.Time() > milliseconds(c.reached())+milliseconds(int64(d))
}

func (c Clock) checkNotAhead(what string, id model.ID) error {
	if !c.aheadBy(id, MaxAhead) {
		return nil
	}
	return model.Refuse(model.Invalid, "%s %s was made at %s, over %s ahead of the cluster's clock %s",
		what, id, stamp(id.Timestamp()), MaxAhead, stamp(time.Unix(0, c.reached())))
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }
