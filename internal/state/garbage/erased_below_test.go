package garbage

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

func TestADeleteFromARollupWaitsForAnUndeletedObjectOfATableBelow(t *testing.T) {
	erasure := &logpb.Erasure{Table: "hours", Delete: &logpb.RowDelete{}, Parts: []*logpb.Erasure_Part{{Table: "hours"}}, Below: []string{"wind"}, Tombstones: 1}
	for table, waits := range map[string]bool{"wind": true, "solar": false} {
		bin := Bin{requeued: &logpb.Requeued{Tables: []string{table}}}
		bin.tombstones.Push([]byte{1})
		bin.tombstones.Forget(1)
		if bin.Deleted(erasure) == waits || bin.HeldByUndeleted(erasure) != waits {
			t.Errorf("with an object of %s left, its objects count as deleted: %v", table, bin.Deleted(erasure))
		}
	}
}
