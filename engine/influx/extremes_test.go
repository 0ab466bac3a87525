package influx_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestEachTurbineOfAFleetGetsTheTimeOfItsMaximum(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c, d := startCluster(t), newDraws(0)
	var lines []string
	want := map[string]string{}
	for turbine := range fleet {
		highest := -1
		for hour := range 24 {
			power, at := d.IntN(50), hour*3_600_000+d.IntN(3_600_000)
			if lines = append(lines, fmt.Sprintf("m,turbine=%d power=%d %d", turbine, power, at)); power > highest {
				highest, want[fmt.Sprint(turbine)] = power, fmt.Sprintf("[[%d %d]]", at, power)
			}
		}
	}
	for batch := range slices.Chunk(lines, 100_000) {
		c.write(batch...)
	}
	c.rollUp("m", "m_1h", time.Hour)
	c.awaitWhole("m_1h", time.Unix(86_400, 0))
	got := c.ask("SELECT max(power) FROM m GROUP BY turbine")
	if len(got.Series) != fleet {
		t.Fatalf("got %.300s", spell(got))
	}
	for _, series := range got.Series {
		if want := want[series.Tags["turbine"]]; fmt.Sprint(series.Values) != want {
			t.Fatalf("%v has %v, want %s", series.Tags, series.Values, want)
		}
	}
}
