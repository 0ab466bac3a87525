package lead

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// succession is the followers of writer 1, each with its own policy.
type succession struct {
	now       time.Duration
	followers []Writer
	policies  []Policy
}

func newSuccession(writers int) *succession {
	s := &succession{policies: make([]Policy, writers-1)}
	for id := range uint64(writers - 1) {
		s.followers = append(s.followers, follower(id+2, health{}))
	}
	return s
}

// heirsAfter returns those that take themselves for heirs once so much time has passed.
func (s *succession) heirsAfter(d time.Duration) (heirs []uint64) {
	for end := s.now + d; s.now < end; s.now += timers.Clock {
		for i, self := range s.followers {
			o := &Observation{Now: s.now, Leader: 1, Self: self, Peers: slices.Delete(slices.Clone(s.followers), i, i+1)}
			for id := range uint64(len(s.followers) + 1) {
				o.Voters.New = append(o.Voters.New, id+1)
			}
			s.policies[i].now = s.now
			s.policies[i].judgeHeirship(o)
		}
	}
	for i, self := range s.followers {
		if s.policies[i].Heir() {
			heirs = append(heirs, self.ID)
		}
	}
	return heirs
}

func TestAnHeirOutlivesAnyMinority(t *testing.T) {
	for writers, want := range map[int][]uint64{2: {2}, 3: {2, 3}, 5: {2, 3}, 7: {2, 3, 4}} {
		if got := newSuccession(writers).heirsAfter(2 * heirAfter); !slices.Equal(got, want) {
			t.Errorf("%d writers have the heirs %v, and not %v", writers, got, want)
		}
	}
}

func TestTheFirstVotersOfAClusterAreNoHeirsForHavingBeenFew(t *testing.T) {
	s := newSuccession(5)
	for i, self := range s.followers {
		o := &Observation{Leader: 1, Self: self}
		o.Voters.New = []uint64{1}
		s.policies[i].judgeHeirship(o)
	}
	if got, want := s.heirsAfter(2*heirWhileFew), []uint64{2, 3}; !slices.Equal(got, want) {
		t.Errorf("the heirs are %v, and not %v", got, want)
	}
}

func TestHeirsFollowTheRanksAndIgnoreTheirNoise(t *testing.T) {
	s := newSuccession(5)
	s.heirsAfter(time.Minute)
	for _, step := range []struct {
		load    float64
		lasting time.Duration
		want    []uint64
	}{
		{2, heirAfter / 2, []uint64{2, 3}},
		{0, time.Minute, []uint64{2, 3}},
		{2, heirByTroubleAfter - heirAfter, []uint64{2, 3}},
		{2, 2 * heirAfter, []uint64{2, 3, 4}},
		{2, heirFor, []uint64{3, 4}},
	} {
		s.followers[0] = follower(2, health{Load: step.load})
		if got := s.heirsAfter(step.lasting); !slices.Equal(got, step.want) {
			t.Errorf("after a load of %v for %v the heirs are %v, and not %v", step.load, step.lasting, got, step.want)
		}
	}
}

func TestARestartedWriterIsAnHeirBeforeItRanksFirstAgain(t *testing.T) {
	s := newSuccession(5)
	for i := 1; i < len(s.followers); i++ {
		s.followers[i].Age = time.Hour
	}
	if got, want := s.heirsAfter(2*heirAfter), []uint64{2, 3}; !slices.Equal(got, want) {
		t.Errorf("the heirs are %v, and not %v", got, want)
	}
}

// Writers that share their cores are strained in turn.
func TestAPassingSlowdownLeavesNoMoreHeirs(t *testing.T) {
	s := newSuccession(5)
	before := s.heirsAfter(time.Minute)
	for i, self := range s.followers {
		s.followers[i] = follower(self.ID, health{CPU: 2})
		s.followers[(i+1)%len(s.followers)].Health.Cpu = 1
		s.heirsAfter(5 * time.Second)
		s.followers = newSuccession(5).followers
	}
	if after := s.heirsAfter(20 * time.Second); !slices.Equal(after, before) {
		t.Errorf("the heirs were %v, and are now %v", before, after)
	}
}

func TestAnHeirThatIsGoneIsReplacedAndOneThatFallsSilentIsNot(t *testing.T) {
	s := newSuccession(5)
	s.heirsAfter(time.Minute)
	s.followers[0].Live = false
	if early, late := s.heirsAfter(heirByTroubleAfter/2), s.heirsAfter(heirByTroubleAfter); slices.Contains(early, 4) || !slices.Contains(late, 4) {
		t.Errorf("the heirs are %v, and then %v", early, late)
	}
}

func warm(p *pulse) { p.Warm = true }

func TestAFormerLeaderThatIsWarmSparesAnotherWriterItsFolds(t *testing.T) {
	s := newSuccession(5)
	s.followers[2], s.followers[3] = follower(4, health{}, warm), follower(5, health{}, warm)
	s.followers[3].Led = 7
	if got, want := s.heirsAfter(time.Hour/6), []uint64{4, 5}; !slices.Equal(got, want) {
		t.Errorf("the heirs are %v, and not %v", got, want)
	}
}

func TestAThirdWarmFollowerSoonStopsFolding(t *testing.T) {
	s := newSuccession(5)
	for i := range 3 {
		s.followers[i].Warm, s.policies[i].heirship.until = true, heirFor
	}
	if got, want := s.heirsAfter(spareHeirFor+time.Second), []uint64{2, 3}; !slices.Equal(got, want) {
		t.Errorf("the heirs are %v, and not %v", got, want)
	}
}

func TestAnElectionPrefersAWarmWriterUnlessThatIsSick(t *testing.T) {
	for strain, want := range map[float64]uint64{0: 3, 0.7: 3, 1: 2} {
		p, o := leading(follower(2, health{}), follower(3, health{CPU: strain}, warm))
		if got := p.rank(o)[0].ID; got != want {
			t.Errorf("with a strain of %v on the warm writer, %d is first", strain, got)
		}
	}
}
