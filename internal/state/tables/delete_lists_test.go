package tables_test

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

// A job holds such a listing, and no budget counts it.
func TestFilesBetweenManyDeletesHoldEachDeleteOnlyAFewTimes(t *testing.T) {
	p := newPlanner(t)
	minute := p.minuteAgo(0)
	for range tables.MaxDeletes {
		p.add("raw", minute)
		p.must(p.delete("raw", minute))
	}
	held := map[*model.Delete]bool{}
	for _, file := range p.files("raw", minute) {
		for i := range file.PendingDeletes {
			held[&file.PendingDeletes[i]] = true
		}
	}
	var wrong error
	if len(held) > model.StripeCount*tables.MaxDeletes {
		wrong = fmt.Errorf("%d deletes are held %d times in all", tables.MaxDeletes, len(held))
	}
	known.Bug(t, wrong)
}
