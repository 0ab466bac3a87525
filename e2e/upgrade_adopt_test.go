package e2e_test

import (
	"bytes"
	"os/exec"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
)

func TestFilesThatTheFifthReleaseAdoptedAreReadOnce(t *testing.T) {
	need.Long(t)
	t.Parallel()
	b := fromLevel(t, level.Five)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	c.upload("old/f.parquet", c.parquetOf(readings(hoursAgo(5), 60)))
	c.check(exec.CommandContext(c.ctx(), b.released, "adopt", "wind", "old", "--time", "at", "--tag", "turbine", "--yes", "--url", c.leader().URL()).Run())
	c.convert(b)
	c.adopt("wind", "old", "--yes").expect(t, 0, "Adopted before: 1")
	if !c.has("_keelson/copies/of-" + c.files("wind")[0].ID.String()) {
		t.Error("its digest was not noted")
	}
}

func TestANullFolderIsOneSeriesAcrossAnUpgrade(t *testing.T) {
	need.Long(t)
	t.Parallel()
	b := fromLevel(t, level.Five)
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 1})
	type row struct {
		At      time.Time `parquet:"at,timestamp(microsecond)"`
		Turbine string    `parquet:"turbine"`
		Power   float64   `parquet:"power"`
	}
	var body bytes.Buffer
	points := readings(hoursAgo(5), 1)[:1]
	c.check(parquet.Write(&body, []row{{points[0].at, points[0].turbine, points[0].power}}, parquet.CreatedBy("DuckDB", "v1.1.3", "0")))
	c.upload("old/run=1/site=NULL/f.parquet", body.Bytes())
	c.check(exec.CommandContext(c.ctx(), b.released, "adopt", "wind", "old", "--time", "at", "--tag", "turbine", "--tag", "site", "--yes", "--url", c.leader().URL()).Run())
	c.convert(b)
	c.keelson("upgrade", "finish", "--yes")

	c.upload("old/run=2/site=NULL/f.parquet", body.Bytes())
	c.adopt("wind", "old/run=2", "--yes", "--tag", "site").expect(t, 3, "one series would become two")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
	c.awaitDelete(c.dropWind(), "is removed")
	c.adopt("wind", "old", "--yes", "--tag", "site", "--allow-repeats").expect(t, 0, "Adopted 2 files")
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, points))
}
