package sim

import "testing"

func TestAStarvedHostRarelyCostsAFurtherTerm(t *testing.T) {
	Rarely(t, 0.02, func(t *testing.T, seed uint64) bool {
		s := Start(t, Config{Writers: 5, Seed: seed})
		return s.starveTheHost(s.withPolicies())
	})
}
