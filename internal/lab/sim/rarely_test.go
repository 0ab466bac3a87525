package sim

import "testing"

func TestAStarvedHostRarelyCostsAFurtherTerm(t *testing.T) {
	Rarely(t, 0.02, func(t *testing.T, seed uint64) bool {
		s := Start(t, Config{Writers: 5, Seed: seed})
		return s.starveTheHost(s.withPolicies())
	})
}

// The rollup is late in about one seed in two hundred, which is an open bug.
func TestALeaderThatIsThrottledMoreThanTheOthersMostlyGivesWayInTime(t *testing.T) {
	Rarely(t, 0.01, func(t *testing.T, seed uint64) bool { return rollupGapAmongTheThrottled(t, seed) > leadWithin })
}
