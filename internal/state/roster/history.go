package roster

import (
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxEvents = 256
	maxLost   = 256
	maxGaps   = 16
	// minGap is many times the leader's interval between two readings of the clock.
	minGap = 2 * time.Second
)

// Event is something that happened to a member.
type Event struct {
	Index uint64
	At    time.Time
	Name  string
	Role  model.Role
	What  string
}

// Note returns the roster with a record of what a command has just made of the one before. It is kept from level 3.
//
// Readers and compactors come and go too often to record. Only one that fell silent is remembered, as
// lost, until another of its role joins.
func (r Roster) Note(before Roster, cmd *logpb.RosterCommand, index uint64, now time.Time) Roster {
	event := func(m Member, what string) Event { return Event{index, now.UTC(), m.Name, m.Role, what} }
	for _, id := range cmd.GetEnrol().GetSilent() {
		if m, was := before.Member(id); was && m.Role != model.Writer {
			r.Lost = appendBounded(r.Lost, event(m, "fell silent"), maxLost)
		}
	}
	for _, joined := range cmd.GetEnrol().GetAdd() {
		i := slices.IndexFunc(r.Lost, func(e Event) bool { return e.Name == joined.GetName() })
		if i < 0 {
			i = slices.IndexFunc(r.Lost, func(e Event) bool { return string(e.Role) == joined.GetRole() })
		}
		if i >= 0 {
			r.Lost = slices.Delete(slices.Clone(r.Lost), i, i+1)
		}
	}
	if cmd.GetEnrol() != nil {
		return r
	}
	for _, m := range r.Writers() {
		if old, was := before.Member(m.ID); m.Seat == Voter && (!was || old.Seat != Voter) {
			r.Events = appendBounded(r.Events, event(m, "became a voter"), maxEvents)
		} else if was && old.Address != m.Address {
			r.Events = appendBounded(r.Events, event(m, "moved to "+m.Address), maxEvents)
		}
	}
	for _, m := range before.Writers() {
		if retired, gone := r.Retirement(m.ID); gone && retired.Replaced {
			r.Events = appendBounded(r.Events, event(m, "lost its place to a new disk of the same name"), maxEvents)
		} else if gone {
			r.Events = appendBounded(r.Events, event(m, Removed), maxEvents)
		}
	}
	return r
}

// NoteTick returns the roster with a record of the time between two readings of the clock in a term, if the log stood
// still for that long, as when every writer is frozen. The gap before a term's first reading is in the term's own record.
func (r Roster) NoteTick(term uint64, before, now int64) Roster {
	if n := len(r.Terms); r.Level >= level.Five && now-before > int64(minGap) && n > 0 && r.Terms[n-1].Term == term && before > r.Terms[n-1].After {
		r.Gaps = appendBounded(r.Gaps, &logpb.Gap{Term: term, Since: before, Until: now}, maxGaps)
	}
	return r
}

func eventsProto(events []Event) (stored []*logpb.MemberEvent) {
	for _, e := range events {
		stored = append(stored, &logpb.MemberEvent{Index: e.Index, At: e.At.UnixNano(), Name: e.Name, Role: string(e.Role), What: e.What})
	}
	return stored
}

func eventsFromProto(stored []*logpb.MemberEvent) (events []Event) {
	for _, e := range stored {
		events = append(events, Event{e.GetIndex(), time.Unix(0, e.GetAt()).UTC(), e.GetName(), model.Role(e.GetRole()), e.GetWhat()})
	}
	return events
}

// Removed is the What of a writer's removal.
const Removed = "was removed"
