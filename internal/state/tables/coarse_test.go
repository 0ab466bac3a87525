package tables_test

import (
	"errors"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/internal/state/tables"
)

// The state keeps spans of time, and bounds their number. These tests show what it therefore cannot tell apart.

func TestALongBackfillUnderAClearedRollupMakesNoUntouchedWindowDue(t *testing.T) {
	need.Long(t)
	p, first := byMinute(t, level.Newest)
	p.landOneFile(first, minute(first, 4*tables.MaxWaiting))
	p.must(p.clear())
	for n := range tables.MaxWaiting + 1 {
		p.must(p.write("raw", minute(first, 2*n)))
	}
	var wrong error
	if p.isDue(minute(first, 2*tables.MaxWaiting-1)) {
		wrong = errors.New("a window that got no point is to be made again")
	}
	known.Bug(t, wrong, "is to be made again")
}

func TestAnEmptyWindowBetweenExpiredRowsTakesABackfill(t *testing.T) {
	p, first := byMinute(t, level.Newest)
	p.add("raw", first)
	p.add("raw", minute(first, 2))
	p.begin("minutes", spans.Hull(first, minute(first, 2)))()
	p.equal("the files that expire", p.expire("raw", day), 2)
	p.must(p.retain("raw", 2000*day))
	p.must(p.write("raw", minute(first, 3)))
	known.Bug(t, p.write("raw", minute(first, 1)), "are frozen")
}

// A restore that goes back doubts each loss which is not Counted, and InfluxQL then cannot choose between the table and its rollup.
func TestAnExpiryUnderAnExpiredRollupShowsThatNoPointCameSince(t *testing.T) {
	p, first := byMinute(t, level.Newest)
	p.landOneFile(first, first)
	p.equal("the rollup's files that expire", p.expire("minutes", day), 1)
	backup := p.jobs()
	p.equal("the raw files that expire", p.expire("raw", day), 1)
	var wrong error
	for loss := range p.jobs().LossesSince(backup) {
		if !loss.Counted {
			wrong = errors.New("points may have been given up, though none was written")
		}
	}
	known.Bug(t, wrong, "may have been given up")
}
