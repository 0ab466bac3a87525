package voter_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/sim"
)

func TestTheScriptsOfTheLeadPassInOtherSeeds(t *testing.T) {
	sim.Reseed(t, "election_test.go", "handover_test.go", "hardship_test.go", "loops_test.go", "results_test.go", "service_test.go", "silence_test.go", "terms_test.go", "transfer_test.go")
}
