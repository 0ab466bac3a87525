package e2e_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestGoingBackPastADeleteAndADropLosesNoOtherPointOfACutWindow(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1})
	from := hoursAgo(3)
	deleted, kept := readings(from, 1), readings(from.Add(time.Second), 1)
	c.write("wind", slices.Concat(deleted, kept))
	c.keelson("policy", "rollup", "wind", "--into", "wind_1m", "--window", "1m")
	c.awaitExactly("wind_1m", time.Minute, slices.Concat(deleted, kept))
	backup, _ := c.backUp()
	c.delete(append([]string{"wind"}, between(from, from.Add(time.Second))...)...)
	retire := func() {
		c.awaitExactly("wind_1m", time.Minute, kept)
		c.keelson("policy", "clear", "rollup", "wind")
		c.keelson("drop", "wind", "--yes")
	}
	retire()
	c.killWriters()

	refused := c.tryRestore("--from", backup, "--dry-run")
	refused.expect(t, 1, "nothing was changed", "nobody deleted", "--undo", "--cut-windows widen")
	c.tryRestore("--from", backup, "--dry-run", "--cut-windows", "widen").expect(t, 0, "Nothing was changed")
	drop := regexp.MustCompile(`drop of wind at index (\d+)`).FindStringSubmatch(fmt.Sprint(refused))
	if drop == nil {
		t.Fatalf("it names no drop: %v", refused)
	}
	c.restore("--from", backup, "--undo", drop[1])
	retire()
	c.awaitFileCount("wind", 0)
	c.awaitExactly("wind_1m", time.Minute, kept)
}
