package influx_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
)

func TestAFinerRollupWithoutADetailBlocksNoneThatHasIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	at := func(minute int) int64 { return detailedStart.Add(time.Duration(minute) * time.Minute).UnixMilli() }
	var lines []string
	for minute := 0; minute <= 270; minute += 10 {
		lines = append(lines, fmt.Sprintf("m kw=60 %d", at(minute)))
	}
	c.write(lines...)
	check(t, c.setDetails("m", "m_1h", time.Hour, &api.Details{Integral: []string{"kw"}}, nil))
	c.rollUp("m", "m_1m", time.Minute)
	c.awaitWhole("m_1h", detailedHour(5))
	c.awaitWhole("m_1m", detailedHour(5))
	c.expire("m", detailedHour(3).Add(30*time.Minute), detailedHour(3))

	for _, from := range []int{0, 60} {
		during := fmt.Sprintf("SELECT integral(kw, 1m) FROM m WHERE time >= %dms AND time <= %dms", at(from), at(270))
		c.answers(during, fmt.Sprintf("m [0 %d]", 60*(270-from)))
	}
}

func TestARollupThatBeganInAnExpiredWindowStandsInForNoFinerOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeHours(48)
	c.rollUp("wind", "wind_1h", time.Hour)
	c.expire("wind", hour(30).Add(time.Minute), hour(30))
	check(t, c.setDetails("wind", "wind_1d", day, &api.Details{Percentiles: []string{"kw"}}, nil))
	c.expire("wind", hour(72), hour(48))
	c.vouchForTwoDays()
	c.refuses("SELECT percentile(kw, 50) FROM wind WHERE time >= 1d AND time < 2d", "--percentiles")
}
