package sim

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// missed holds, by shift, the seeds in which a script misses its bound. Each is an open bug, which a change of timing moves to other seeds.
var missed = map[uint64]string{
	13000: "^TestThrottlingDoesNotMultiplyTheRequests$",
	15000: "^TestABucketThatFailsMostRequestsOfAllMovesNothing$/^it_fails_in_all_ways$",
}

func TestTheScriptsOfMaintenancePassInTheirRarestSeeds(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for shift, words := range map[uint64]string{13000: "raised the requests from 172 to 436", 15000: "1 terms began, and not 0"} {
		known.Bug(t, PlayShifted(t, shift, missed[shift], ""), words)
	}
}

func TestTheScriptsOfMaintenancePassInOtherSeeds(t *testing.T) {
	Reseed(t, missed, "circling_test.go", "slow_test.go", "stuck_trial_test.go")
}
