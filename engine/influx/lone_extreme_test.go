package influx_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// Each minute is of another day and has a file of its own, and a rollup does not record when in its window the minimum was.
func TestALoneMinimumReadsTheRawPointsOfOnlyItsOwnWindow(t *testing.T) {
	need.Long(t)
	t.Parallel()
	const pumps = 20
	c := startCluster(t)
	for minute := range 10 {
		var lines []string
		for i := range pumps * 30 {
			second := i / pumps * 2
			lines = append(lines, fmt.Sprintf("pumps,pump=p%d bar=%d %d", i%pumps, (60*minute+second+250)%600, 24*3_600_000*minute+second*1000))
		}
		c.write(lines...)
	}
	c.rollUp("pumps", "pumps_1m", time.Minute)
	c.awaitWhole("pumps_1m", time.Unix(10*86_400, 0))
	var raw atomic.Int64
	c.onGet.Store(new(func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/pumps/") {
			raw.Add(1)
		}
	}))
	const ofTenDays = " FROM pumps WHERE time >= 0 AND time < 10d GROUP BY pump"
	c.ask("SELECT min(bar), count(bar)" + ofTenDays)
	beside := raw.Load()
	got := c.ask("SELECT min(bar)" + ofTenDays)
	if alone := raw.Load() - beside; alone > 1 || fmt.Sprint(got.Series[0].Values) != "[[432050000 0]]" {
		t.Errorf("it made %d requests for raw points, and has %s", alone, spell(got))
	}
}
