package chaos

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
)

const (
	// pauseCosts is the most elections that the promises allow for pauses.
	pauseCosts = 3
	// leastPause can leave a leader silent for timers.MinSilence, with the wait for its next heartbeat on either side.
	leastPause = timers.MinSilence - 2*timers.Heartbeat
	// A leader that is short of CPU has lost at least leastStarved within the last starvedWithin.
	leastStarved, starvedWithin = 500 * time.Millisecond, 3 * time.Second
)

// Election is the start of a term. One that the log does not record has no reason and no times.
type Election struct {
	record.Lead
	// after is when the term before is last known to have worked, and won is when this one began.
	after, won time.Time
}

// withheld is [fault.Machine.Withheld].
type withheld func(from, to time.Time) time.Duration

// followsAPause reports whether the machine was seen to do what the election's reason needs.
func (e Election) followsAPause(held withheld) bool {
	switch e.Reason {
	case lead.ReasonSilence, lead.ReasonStepDown, lead.ReasonNoMajority: // A paused leader that wins again says "step-down".
		return held(e.after, e.won) >= leastPause
	case "sick: cpu":
		return held(e.won.Add(-starvedWithin), e.won) >= leastStarved
	}
	return false
}

// unexplained returns an error unless the machine's pauses account for all of the elections.
func unexplained(elections []Election, held withheld) error {
	for _, e := range elections {
		if !e.followsAPause(held) {
			return fmt.Errorf("%s won term %d for the reason %q, and no pause of the machine explains that", e.Leader, e.Term, e.Reason)
		}
	}
	if len(elections) > pauseCosts {
		return fmt.Errorf("the machine's pauses cost %d elections", len(elections))
	}
	return nil
}

// electionsAfter returns, in order, each later term that the log records or in which a node has reported a leader.
func electionsAfter(before uint64, logged []*api.Term, reported []term) (elections []Election) {
	for i, t := range logged {
		e := Election{Lead: record.Lead{Term: t.Term, Leader: t.Leader, Reason: t.Reason}, after: t.Since.AsTime(), won: t.Since.AsTime()}
		if i > 0 && logged[i-1].Until != nil {
			e.after = logged[i-1].Until.AsTime()
		}
		elections = append(elections, e)
	}
	for _, t := range reported {
		if !slices.ContainsFunc(elections, func(e Election) bool { return e.Term == t.Term }) {
			elections = append(elections, Election{Lead: record.Lead{Term: t.Term, Leader: t.Leader}})
		}
	}
	slices.SortFunc(elections, func(a, b Election) int { return cmp.Compare(a.Term, b.Term) })
	return slices.DeleteFunc(elections, func(e Election) bool { return e.Term <= before })
}

// ElectionsAfter returns those that have been won since a term.
func (s *Stage) ElectionsAfter(before uint64) []Election {
	s.AwaitLeader()
	seen := s.known()
	var logged []*api.Term
	s.Await("the log records the latest term", func(ctx context.Context) error {
		status, err := s.AwaitLeader().Status(ctx)
		logged = status.GetTerms()
		if err == nil && !slices.ContainsFunc(logged, func(t *api.Term) bool { return t.Term >= seen.term().Term }) {
			err = fmt.Errorf("it lacks term %d", seen.term().Term)
		}
		return err
	})
	return electionsAfter(before, logged, seen.terms)
}

// ExpectNone ends the run as failed if there was an election, or marks it as spoiled if the machine may have caused that.
// The promises let a pause of the leader cost one, and a script cannot keep the machine from adding a pause to its own faults.
func (s *Stage) ExpectNone(elections []Election) {
	err := unexplained(elections, s.config.Machine.Withheld)
	s.must(err)
	if err == nil && len(elections) > 0 {
		s.say("the run is spoiled: pauses of the machine may explain the terms from %d on", elections[0].Term)
		s.spoiled.Store(true)
	}
}

// Spoiled reports whether an election fell into a pause of the machine. Such a run does not show that the script causes none.
func (s *Stage) Spoiled() bool { return s.spoiled.Load() }
