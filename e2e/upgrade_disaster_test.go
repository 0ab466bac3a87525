package e2e_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// Until the finish there is no archive, so only the release's own restore and take-back bring the last points back. This
// build must have left them what they need, and must apply their entries as the release does.
func TestADisasterInMidUpgradeLosesNoMoreThanTheReleaseWould(t *testing.T) {
	b := fromLevelFour(t)
	t.Parallel()
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3, Flags: shortGrace})
	writers, sold := c.Nodes(model.Writer), turbineNames[0]
	c.switchTo(b.current, writers...)
	c.awaitLevel(level.Four)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.keelson("policy", "retention", "wind", "30d")
	backup, _ := c.backUp()

	// The old rows expire, so their rollup is their only record. The last ones are in no checkpoint.
	expired, erased, last := readings(hoursAgo(100), 5), readings(hoursAgo(2), 5), readings(hoursAgo(1), 5)
	c.write("wind", expired)
	old := c.files("wind")
	c.keelson("policy", "retention", "wind", "2d", "--yes")
	c.awaitGone(old)
	c.write("wind", erased)
	c.keelson("delete", "wind", "--from", "now-1d", "--to", "now", "--tag", "turbine="+sold, "--yes")
	c.write("wind", last)
	for _, w := range writers {
		w.Kill()
	}
	for _, w := range writers {
		c.check(w.Wipe())
	}

	c.tryRestore("--yes").expect(t, 1, "nothing was changed", "no whole archive", "Only release 79c5c2f")
	run(t, c.Environ(), b.released, "restore", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL, "--from", backup, "--yes").expect(t, 0)
	c.check(c.Start(c.ctx()))
	c.try("status").expect(t, 3, "take-back")
	c.try("upgrade", "finish", "--yes").expect(t, 1, "take-back")
	c.switchTo(b.released, writers[0])
	c.leadWith(writers[1])
	c.keelson("policy", "retention", "wind", "2d", "--yes")
	c.try("job", "release-sweep", "--url", writers[1].URL()).expect(t, 1, "will be deleted")
	run(t, c.Environ(), b.released, "take-back", "--yes", "--url", writers[0].URL()).expect(t, 0)

	raw := slices.Concat(except(sold, erased), last)
	c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, raw))
	c.awaitRollups(c.client(), "wind_1m", slices.Concat(expired, raw))
	c.checkSameState()
	c.keelson("job", "release-sweep")
}
