package e2e_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/local/localtest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestAPolicyFileIsAppliedBehindTheGuardRailsAndUndone(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := cluster{localtest.NewAsShipped(t, local.Config{Writers: 1}), t, nil}
	c.check(c.Start(c.ctx()))
	c.writeLines("wind power=1 1767225600000000000")
	c.writeLines("sun power=1")
	c.keelson("policy", "rollup", "wind", "--into", "wind_1d", "--window", "1d", "--integral", "power")
	c.keelson("policy", "retention", "sun", "9d")
	before, file := c.keelson("policy", "export"), filepath.Join(t.TempDir(), "policies.yaml")
	apply := func(text string, flags ...string) outcome {
		c.check(os.WriteFile(file, []byte(text), 0o600))
		return c.try(append([]string{"policy", "apply", file}, flags...)...)
	}
	unchanged := func(after string) {
		if now := c.keelson("policy", "export"); now != before {
			t.Fatalf("after %s, the policies are:\n%s", after, now)
		}
	}

	apply("tables: [{name: wind}]").expect(t, 1, "cleared", "--yes")
	apply("tables: [{name: wind, retention: 1h, rollups: [{into: wind_1d, window: 1d, integral: [power]}]}]").expect(t, 1, "large change")
	apply("tables: [{name: wind, rollups: [{into: wind_1d, window: 1d}]}]").expect(t, 1, "stops keeping an integral")
	apply("tables: [{name: wind, rollups: [{into: wind_1d, window: 1d, integral: [power, Power]}]}]").expect(t, 1, `wind has no field "Power"`, "--yes")
	apply(before).expect(t, 0, "The cluster has the policies of the file")
	apply("tables: [{name: sun, retention: 1h}]", "--dry-run").expect(t, 0, "~ sun: keep 1h, in place of keep 9d")
	apply("tables: [{name: sun, retention: 1h, rollups: [{into: wind, window: 1h}]}]").expect(t, 1, "Applied 0 of 2 changes")
	apply(`tables: [{name: "*", retention: 6m}]`).expect(t, 1, "shorter retention from a pattern", "--yes")
	apply(`tables: [{name: "*", retention: 7d}, {name: audit}]`, "--yes").expect(t, 1, "would let its points expire")
	unchanged("refusals")

	swapped := "tables: [{name: wind, rollups: [{into: wind_1d, window: 1d, percentiles: [power]}]}]"
	apply(swapped, "--yes").expect(t, 0, "Applied 1 of 1")
	apply(swapped).expect(t, 0, "The cluster has the policies of the file")
	apply(before, "--yes").expect(t, 0, "Applied 1 of 1")
	unchanged("a file and the earlier one")

	applied := apply(`tables: [{name: wind, retention: 1h}, {name: sun}, {name: "*", retention: 1d, rollups: [{into: "*_1h", window: 1h}]}]`, "--yes").expect(t, 0, "Applied 5 of 5")
	c.keelson("undo", "--yes", regexp.MustCompile(`keelson undo ([\d,]+)`).FindStringSubmatch(applied.err)[1])
	c.writeLines("tide level=1")
	unchanged("the undo")
	c.try("delete", "wi*", "--from", "2026-01-01", "--to", "2026-01-03", "--dry-run").expect(t, 0, "reaches no table")
	c.try("query", "SELECT count(power) FROM wind").expect(t, 0, " 1")
}
