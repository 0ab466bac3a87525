package sim

import "testing"

func TestTheScriptsOfMaintenancePassInOtherSeeds(t *testing.T) {
	mostMisses := map[string]int{"TestAStarvedHostSoonCostsNoTerm": 2, "TestThrottlingKeepsTheRequestsWithinTheirBudget": 2}
	Reseed(t, mostMisses, "circling_test.go", "slow_test.go", "stuck_trial_test.go")
}
