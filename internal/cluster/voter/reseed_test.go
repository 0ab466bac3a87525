package voter_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

// missed holds, by shift, the seeds in which a script misses its bound. Each is an open bug, which a change of timing moves to other seeds.
var missed = map[uint64]string{
	6000:  "^TestAFailoverAmongDisksThatTakeSecondsTakesOnlyItsRoundTripsAndSyncs$/^0$",
	15000: "^TestTheNextSuccessorStandsWhenTheFirstIsLostToo$/^0$/^bucket_at_0s$",
	16000: `^TestABucketThatIsFlakyForAllMovesNothing$/^0down$/^0\.3$`,
}

func TestTheScriptsOfTheLeadPassInTheirRarestSeeds(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for shift, words := range map[uint64]string{6000: "got 14.8s, want at most 13.5s", 15000: "took 50.7", 16000: "new terms in two minutes: got 1,"} {
		known.Bug(t, sim.PlayShifted(t, shift, missed[shift], ""), words)
	}
}

func TestTheScriptsOfTheLeadPassInOtherSeeds(t *testing.T) {
	sim.Reseed(t, missed, "election_test.go", "handover_test.go", "hardship_test.go", "loops_test.go", "results_test.go", "service_test.go", "silence_test.go", "terms_test.go", "transfer_test.go")
}
