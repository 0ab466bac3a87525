package e2e_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// Before the finish, each build must read the segments, witnesses, reports and copies of orders that the other writes.
func TestTheReleaseUndoesAndEitherBuildRestoresFromAnArchiveOfBoth(t *testing.T) {
	need.Long(t)
	b := fromLevel(t, level.Six)
	t.Parallel()
	c := start(t, local.Config{Binary: b.released, BucketBinary: b.current, Writers: 3})
	writers := c.Nodes(model.Writer)
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	var want []point
	hour := time.Duration(20)
	writeAndCheck := func() {
		t.Helper()
		hour--
		points := readings(hoursAgo(hour), 5)
		c.write("wind", points)
		want = slices.Concat(want, points)
		c.check(holdsExactly(c.ctx(), c.client(), "wind", time.Second, want))
		c.awaitRollups(c.client(), "wind_1m", want)
	}
	loseDisks := func(next string) {
		c.killWriters()
		for _, w := range writers {
			c.check(w.Wipe())
			w.Binary = next
		}
	}
	restoreByTheRelease := func(args ...string) {
		t.Helper()
		restore := []string{b.released, "restore", "--yes", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL}
		run(t, c.Environ(), append(restore, args...)...).expect(t, 0)
		c.check(c.Start(c.ctx()))
	}

	// The release undoes a delete that either has archived, and this build goes on from that.
	writeAndCheck()
	for range 2 {
		mistake := fmt.Sprint(c.erase(turbineNames[0]))
		c.switchAllTo(b.current)
		c.try("undo", mistake, "--yes").expect(t, 1, "Only release b27aac5c can undo")
		c.switchAllTo(b.released)
		c.keelson("undo", mistake, "--yes")
		c.switchAllTo(b.current)
		writeAndCheck()
	}
	backup, _ := c.backUp()
	backedUp := want

	mistake := c.erase(turbineNames[0])
	loseDisks(b.released)
	restoreByTheRelease("--undo", fmt.Sprint(mistake))
	writeAndCheck()

	// The release goes on from a restore to a time.
	c.switchAllTo(b.current)
	writeAndCheck()
	dated := time.Now()
	c.write("wind", readings(hoursAgo(1), 5))
	c.keelson("policy", "retention", "wind", "400d")
	c.erase(turbineNames[1])
	want = except(turbineNames[1], want)
	loseDisks(b.released)
	c.restore("--to", dated.Format(time.RFC3339Nano))
	writeAndCheck()

	// The release goes back across that restore by its report.
	loseDisks(b.current)
	restoreByTheRelease("--from", backup)
	want = except(turbineNames[1], backedUp)
	writeAndCheck()
	c.awaitLevel(b.level)
}
