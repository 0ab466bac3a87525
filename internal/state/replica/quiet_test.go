package replica_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/statetest"
	"github.com/tidewell-grid/keelson/model"
)

func TestOnlyAChangeToItsTableEndsAWait(t *testing.T) {
	log, r := follow(t)
	add := func(table string) uint64 {
		return log.Commit([]model.File{log.File(table, "0", model.Span{})}, nil).Index
	}
	broken := func(q *replica.Quiet) bool {
		select {
		case <-q.Broken:
			return true
		default:
			return false
		}
	}
	wind, _ := r.AwaitChange("wind")
	solar, _ := r.AwaitChange("solar")
	before := add("other")
	add("wind")
	last := add("other")
	if !broken(wind) || r.EndWait(wind) != before || broken(solar) || r.EndWait(solar) != last {
		t.Errorf("broken: wind %t, solar %t", broken(wind), broken(solar))
	}
	solar, _ = r.AwaitChange("solar")
	if r.Restore(statetest.New(t).State); !broken(solar) || r.EndWait(solar) != 0 {
		t.Error("a wait vouches for a state that was replaced")
	}
}
