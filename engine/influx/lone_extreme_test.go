package influx_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

func TestALoneMinimumOfWholeWindowsReadsNoRawPoint(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := startCluster(t)
	var lines []string
	for second := range 600 {
		lines = append(lines, fmt.Sprintf("pumps,pump=a bar=%d %d", (second+250)%600, second*1000))
	}
	c.write(lines...)
	c.rollUp("pumps", "pumps_1m", time.Minute)
	c.awaitWhole("pumps_1m", time.Unix(600, 0))
	var raw atomic.Int64
	c.onGet.Store(new(func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/pumps/") {
			raw.Add(1)
		}
	}))
	const ofTenMinutes = " FROM pumps WHERE time >= 0 AND time < 10m GROUP BY pump"
	c.ask("SELECT min(bar), count(bar)" + ofTenMinutes)
	beside := raw.Load()
	c.ask("SELECT min(bar)" + ofTenMinutes)
	var wrong error
	if alone := raw.Load() - beside; alone > 0 {
		wrong = fmt.Errorf("it made %d requests for raw points, and beside a count %d", alone, beside)
	}
	known.Bug(t, wrong, "requests for raw points")
}
