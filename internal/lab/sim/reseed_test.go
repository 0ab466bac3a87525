package sim

import "testing"

func TestTheScriptsOfMaintenancePassInOtherSeeds(t *testing.T) {
	Reseed(t, "circling_test.go", "slow_test.go", "stuck_trial_test.go")
}
