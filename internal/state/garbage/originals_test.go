package garbage

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

func TestAnOriginalIsNotFreeBeforeItsOwnTombstoneIsCollected(t *testing.T) {
	original := Tombstone{Key: model.Alias{ID: model.NewID(), Object: "old/1.parquet", Rank: 5}.Key(), Burial: &logpb.Burial{Table: "wind"}}
	for _, collected := range []bool{false, true} {
		var holders Holders
		if holders.add(original, collected, &logpb.Erasure{Table: "wind"}, nil); holders.Uncollected == collected {
			t.Errorf("collected is %t, and the holders are %+v", collected, holders)
		}
	}
}
