package e2e_test

import (
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestRepeatsAreRefusedThroughAWriterOfTheLastRelease(t *testing.T) {
	need.Long(t)
	b := fromTheLastRelease(t)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3})
	rows := c.parquetOf(readings(hoursAgo(5), 60))
	c.upload("old/wind/site=a/f.parquet", rows)
	c.upload("old/wind/site=b/f.parquet", rows)
	c.adopt("wind", "old/wind", "--yes").expect(t, 1, "--allow-repeats", "upgrade")

	old, upgraded := c.Nodes()[0], c.Nodes()[2]
	c.switchTo(b.current, upgraded)
	both := old.URL() + "," + upgraded.URL()
	c.adopt("wind", "old/wind", "--yes", "--url", both).expect(t, 3, "Refused: 2", "--tag site")
	c.adopt("wind", "old/wind", "--yes", "--url", both, "--tag", "site").expect(t, 0, "Adopted 2 files")
}
