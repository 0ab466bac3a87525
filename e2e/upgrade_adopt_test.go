package e2e_test

import (
	"fmt"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestRepeatsAreRefusedThroughAWriterOfTheLastRelease(t *testing.T) {
	need.Long(t)
	b := fromTheLastRelease(t)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	rows := c.parquetOf(readings(hoursAgo(5), 60))
	c.upload("old/wind/site=a/f.parquet", rows)
	c.upload("old/wind/site=b/f.parquet", rows)

	adoption := c.adopt("wind", "old/wind", "--yes")
	var wrong error
	if adoption.is(0, "Adopted 2 files") == nil {
		wrong = fmt.Errorf("one site's rows replace the other's: %s", adoption.out)
	} else {
		adoption.expect(t, 1, "--allow-repeats")
	}
	known.Bug(t, wrong)
}
