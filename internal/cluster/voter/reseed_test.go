package voter_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestTheScriptsOfTheLeadPassInOtherSeeds(t *testing.T) {
	mostMisses := map[string]int{
		"TestALeaderHandsOverBeforeItStops":                9,
		"TestAShortPauseCostsNoTermOnDisksThatTakeSeconds": 5,
		"TestASickWriterWithTheOnlyFullLogStillStands":     5,
		"TestOnlyALeadersOwnPausesLengthenTheWaitForIt":    5,
		"TestPausesThatAllWritersShareSoonCostNoTerm":      8,
	}
	sim.Reseed(t, mostMisses, "election_test.go", "handover_test.go", "hardship_test.go", "loops_test.go", "results_test.go", "service_test.go", "terms_test.go", "transfer_test.go")
}
