package garbage

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// No state lists that file, so the first pass after a move takes its object for an orphan.
func TestABackupOfAnEndedHistoryKeepsAnOriginalThatAMoveHasCarried(t *testing.T) {
	id := model.NewID()
	for taken, keeps := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		backup := &logpb.Hold{Lost: true, At: id.Timestamp().Add(taken).UnixNano(), Until: 2}
		bin := Bin{move: &logpb.Move{}, holds: []hold{{Hold: backup}}}
		orphan := Tombstone{Key: model.CarriedPrefix + id.String(), Burial: &logpb.Burial{Orphan: true}}
		if keeper, _ := bin.keeperOf(orphan, &logpb.Collection{Now: 1}); (keeper == 0) != keeps {
			t.Errorf("a backup from %v after its adoption keeps it: %v", taken, !keeps)
		}
	}
}
