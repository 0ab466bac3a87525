package roster

import (
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Proto returns the stored form of the roster.
func (r Roster) Proto() *logpb.Roster {
	p := &logpb.Roster{
		Cluster: r.Cluster, Epoch: r.Epoch, ExpectWriters: uint32(r.ExpectWriters),
		Formed: r.Formed, Reconfigured: r.Reconfigured, Level: r.Level.Stored(), Raised: r.Raised, ReachedFive: r.reachedFive, ReachedSeven: r.reachedSeven,
		Events: eventsProto(r.Events), Lost: eventsProto(r.Lost), Priorities: r.Priorities, Gaps: r.Gaps,
	}
	for _, m := range r.Members {
		p.Members = append(p.Members, m.Proto())
	}
	for _, term := range r.Terms {
		p.Terms = append(p.Terms, term.Proto())
	}
	for _, x := range r.Retired {
		p.Retired = append(p.Retired, &logpb.Retired{Id: x.ID, Replaced: x.Replaced})
	}
	return p
}

// FromProto restores a roster, and refuses one that breaks an invariant.
func FromProto(p *logpb.Roster) (Roster, error) {
	r := Roster{
		Cluster: p.GetCluster(), Epoch: p.GetEpoch(), ExpectWriters: int(p.GetExpectWriters()),
		Formed: p.GetFormed(), Reconfigured: p.GetReconfigured(),
		Level: level.FromStored(p.GetLevel()), Raised: p.GetRaised(), reachedFive: p.GetReachedFive(), reachedSeven: p.GetReachedSeven(),
		Events: eventsFromProto(p.GetEvents()), Lost: eventsFromProto(p.GetLost()), Priorities: p.GetPriorities(), Gaps: p.GetGaps(),
	}
	if err := r.Level.Check(); err != nil {
		return Roster{}, err
	}
	for _, m := range p.GetMembers() {
		r.Members = append(r.Members, MemberFromProto(m))
		if err := r.Members[len(r.Members)-1].Validate(); err != nil {
			return Roster{}, fmt.Errorf("invalid roster: %w", err)
		}
	}
	for _, term := range p.GetTerms() {
		r.Terms = append(r.Terms, termFromProto(term))
	}
	for _, x := range p.GetRetired() {
		r.Retired = append(r.Retired, Retired{x.GetId(), x.GetReplaced()})
	}
	if err := r.validate(); err != nil {
		return Roster{}, fmt.Errorf("invalid roster: %w", err)
	}
	return r, nil
}

// Proto returns the stored form of the member.
func (m Member) Proto() *logpb.Member {
	return &logpb.Member{Id: m.ID, Name: m.Name, Role: string(m.Role), Address: m.Address, Seat: uint32(m.Seat)}
}

// MemberFromProto reads a member without checking it.
func MemberFromProto(p *logpb.Member) Member {
	return Member{p.GetId(), p.GetName(), model.Role(p.GetRole()), p.GetAddress(), Seat(p.GetSeat())}
}

// Proto returns the stored form of the term.
func (r Term) Proto() *logpb.Term {
	return &logpb.Term{Term: r.Term, Leader: r.Leader, Reason: r.Reason, Since: r.Since.UnixNano(), ForHealth: r.ForHealth, First: r.First, After: r.After}
}

func termFromProto(p *logpb.Term) Term {
	return Term{p.GetTerm(), p.GetLeader(), p.GetReason(), time.Unix(0, p.GetSince()).UTC(), p.GetForHealth(), p.GetFirst(), p.GetAfter()}
}
