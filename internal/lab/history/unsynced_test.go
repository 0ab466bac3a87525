package history

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestHistoriesThatLoseUnsyncedWrites(t *testing.T) {
	need.Long(t)
	if reached := search(t, DrawRash, *first, *seeds/4); reached[unsyncedIsLost] == 0 && !t.Failed() {
		t.Error("no seed lost a write")
	}
}

func TestPlantedBugsOfUnsyncedWritesAreFound(t *testing.T) {
	findPlants(t, []plant{
		{"an unsynced write leaves no trace", uncounted, []edit{{recoveryCode + "restore/unsynced.go", "if !r.EveryCommit {", "if false {"}}},
	}, "^TestHistoriesThatLoseUnsyncedWrites$", "-seeds")
}
