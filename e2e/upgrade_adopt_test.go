package e2e_test

import (
	"os/exec"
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

func TestFilesThatTheLastReleaseAdoptedAreReadOnce(t *testing.T) {
	need.Long(t)
	t.Parallel()
	b := fromTheLastRelease(t)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(5), 60)))
	c.check(exec.CommandContext(c.ctx(), b.released, "adopt", "wind", "old", "--time", "at", "--tag", "turbine", "--yes", "--url", c.leader().URL()).Run())
	c.switchTo(b.current, c.Nodes()...)
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 1")
	if !c.has("_keelson/copies/of-" + c.files("wind")[0].ID.String()) {
		t.Error("its digest was not noted")
	}
}
