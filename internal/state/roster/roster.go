// Package roster is the replicated record of who belongs to the cluster, in which role, and who
// votes. Raft's configuration is derived from it, so there is no second source of authority.
package roster

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Limits on the size of a roster.
const (
	MaxWriters = 15
	MaxMembers = 5000
	maxAddress = 300
	maxTerms   = 64
	maxRetired = 256
)

// Seat is a member's part in elections and commits.
type Seat uint32

// The seats. Incoming and Outgoing exist only in a joint configuration.
const (
	Learner  Seat = iota // replicates the log and has no vote
	Voter                // votes
	Incoming             // votes in the new half only
	Outgoing             // votes in the old half only
)

// Member is a node. A writer's ID belongs to one data directory; any other ID, to one process.
type Member struct {
	ID      uint64
	Name    string
	Role    model.Role
	Address string
	Seat    Seat
}

// Votes reports whether the member votes in either half of the configuration.
func (m Member) Votes() bool { return m.Seat != Learner }

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// Validate checks the fields of one member.
func (m Member) Validate() error {
	switch {
	case m.ID == 0:
		return errors.New("a member needs an id")
	case !validName.MatchString(m.Name):
		return fmt.Errorf("name %q must be 1 to 128 letters, digits, dots, dashes or underscores", m.Name)
	case m.Role != model.Writer && m.Role != model.Reader && m.Role != model.Compactor:
		return fmt.Errorf("role %q is not writer, reader or compactor", m.Role)
	case m.Address == "" || len(m.Address) > maxAddress:
		return fmt.Errorf("%s needs an address of at most %d bytes", m.Name, maxAddress)
	case m.Seat > Outgoing:
		return fmt.Errorf("%s has the unknown seat %d", m.Name, m.Seat)
	}
	return nil
}

// ValidateZone checks the name of a zone, which may be empty.
func ValidateZone(zone string) error {
	if zone != "" && !validName.MatchString(zone) {
		return fmt.Errorf("zone %q must be 1 to 128 letters, digits, dots, dashes or underscores", zone)
	}
	return nil
}

// Term records that a writer took the lead, and why.
type Term struct {
	Term   uint64
	Leader string
	Reason string
	Since  time.Time
	// ForHealth is set when the last leader handed over because it was sick.
	ForHealth bool
	// First is the index of the term's first entry, or zero if it began below level 3.
	First uint64
	// After is the last time, in Unix nanoseconds, that the term before is known to have worked. It too is
	// zero below level 3.
	After int64
}

// Retired is a writer's id that may never be a member again.
type Retired struct {
	ID uint64
	// Replaced is set when another directory took over its name, and not by an operator's removal.
	Replaced bool
}

// Roster is an immutable value: its slices are never changed in place.
type Roster struct {
	Cluster string
	// Epoch rises with each restore.
	Epoch uint64
	// Level says which behaviour and formats every member keeps to. It never falls within an epoch.
	Level level.Level
	// Raised is the log index at which the level last rose, or zero.
	Raised uint64
	// reachedFive is ArchivedAfter, from level 6. Up to level 5 Raised says that.
	reachedFive uint64
	// reachedSeven is RecordedAfter, from level 8.
	reachedSeven  uint64
	ExpectWriters int
	// Formed turns true, for good, once ExpectWriters vote. No client's change is accepted before.
	Formed bool
	// Reconfigured is the log index of the last change to the Raft configuration.
	Reconfigured uint64
	// Members are sorted by ID.
	Members []Member
	// Terms and Retired hold the newest records, oldest first.
	Terms   []Term
	Retired []Retired
	// Events holds the newest changes of the writers, and Lost the learners that none has replaced. See Note.
	Events, Lost []Event
	// Gaps holds the newest, oldest first. See NoteTick.
	Gaps []*logpb.Gap
	// Priorities holds those that are not the default.
	Priorities []*logpb.Priority
}

// Found returns the roster of a new cluster, at the newest level, in which the founder alone votes.
func Found(cluster string, epoch uint64, founder Member, expectWriters int) Roster {
	founder.Seat = Voter
	return Roster{
		Cluster: cluster, Epoch: epoch, Level: level.Newest, ExpectWriters: expectWriters,
		Formed: expectWriters <= 1, Members: []Member{founder},
	}
}

// RaisedTo returns the roster at a level that the entry at an index has asked for. A level never falls.
func (r Roster) RaisedTo(to level.Level, index uint64) Roster {
	if to <= r.Level {
		return r
	}
	switch {
	case r.Level >= level.Five:
		r.reachedFive = r.ArchivedAfter()
	case to >= level.Six:
		r.reachedFive = index
	}
	if r.Level >= level.Seven {
		r.reachedSeven = r.RecordedAfter()
	}
	r.Level, r.Raised = to, index
	return r
}

// ArchivedAfter returns the index of the raise that gave a cluster of level 5 or above its archive, or zero if its epoch
// began with one. A later raise leaves the archive as it is.
func (r Roster) ArchivedAfter() uint64 {
	if r.Level < level.Six {
		return r.Raised
	}
	return r.reachedFive
}

// RecordedAfter returns the index of the raise from which a cluster of level 7 or above has recorded what its orders
// take, and has let them be undone. It is zero if its epoch began so.
func (r Roster) RecordedAfter() uint64 {
	if r.Level < level.Eight {
		return r.Raised
	}
	return r.reachedSeven
}

func (r Roster) find(id uint64) (int, bool) {
	return slices.BinarySearchFunc(r.Members, id, func(m Member, id uint64) int { return cmp.Compare(m.ID, id) })
}

// Member looks a member up by id.
func (r Roster) Member(id uint64) (Member, bool) {
	if i, ok := r.find(id); ok {
		return r.Members[i], true
	}
	return Member{}, false
}

// Named looks a member up by name. While a writer is being replaced, it returns the one that votes.
func (r Roster) Named(name string) (found Member, ok bool) {
	for _, m := range r.Members {
		if m.Name == name && (!ok || m.Votes()) {
			found, ok = m, true
		}
	}
	return found, ok
}

// Writers returns the writers, whether they vote yet or not.
func (r Roster) Writers() []Member {
	var writers []Member
	for _, m := range r.Members {
		if m.Role == model.Writer {
			writers = append(writers, m)
		}
	}
	return writers
}

// Removed reports whether an operator has removed the writer of a directory, which has had some former ids, newest first.
// The newest id that the roster knows decides. One that was only replaced is removed once its name has gone too.
func (r Roster) Removed(name string, id uint64, former []uint64) bool {
	for _, id := range append([]uint64{id}, former...) {
		if _, member := r.Member(id); member {
			return false
		}
		if retired, gone := r.Retirement(id); gone {
			_, named := r.Named(name)
			return !retired.Replaced || !named
		}
	}
	return false
}

// Retirement reports whether id has left the cluster for good.
func (r Roster) Retirement(id uint64) (Retired, bool) {
	if i := slices.IndexFunc(r.Retired, func(x Retired) bool { return x.ID == id }); i >= 0 {
		return r.Retired[i], true
	}
	return Retired{}, false
}

// Voters returns the Raft configuration.
func (r Roster) Voters() Voters {
	var v Voters
	for _, m := range r.Members {
		if m.Seat == Voter || m.Seat == Incoming {
			v.New = append(v.New, m.ID)
		}
		if m.Seat == Voter || m.Seat == Outgoing {
			v.Old = append(v.Old, m.ID)
		}
	}
	if slices.Equal(v.New, v.Old) {
		v.Old = nil
	}
	return v
}

// validate holds the rule that only a writer votes. Every roster that is applied or restored passes
// through it.
func (r Roster) validate() error {
	for i, m := range r.Members {
		if m.Votes() && m.Role != model.Writer {
			return fmt.Errorf("%s is a %s, and only writers vote", m.Name, m.Role)
		}
		if i > 0 && r.Members[i-1].ID >= m.ID {
			return fmt.Errorf("the id of %s is out of order or used twice", m.Name)
		}
	}
	switch {
	case len(r.Voters().New) == 0:
		return errors.New("no voter would be left")
	case len(r.Writers()) > MaxWriters:
		return fmt.Errorf("a cluster has at most %d writers", MaxWriters)
	case len(r.Members) > MaxMembers:
		return fmt.Errorf("a cluster has at most %d members", MaxMembers)
	}
	return nil
}
