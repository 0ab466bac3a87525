package tables_test

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/tables"
	"github.com/tidewell-grid/keelson/model"
)

func TestTheCopyOfARollupTakesNoRawFileAndExpiresByItsWindows(t *testing.T) {
	p := plannerAt(t, level.Six)
	p.must(p.writeFrom(tables.OriginOfCopy(time.Hour), 0, "copy"))
	p.refused(p.write("copy", p.minuteAgo(day)), model.Precondition, "copy of a rollup")
	p.equal("its grain", p.jobs().ExpiryGrain(p.jobs().Table("copy")), int64(time.Hour))
}
