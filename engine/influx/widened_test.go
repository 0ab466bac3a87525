package influx_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// In the second hour, only the hourly window has the first ten minutes. Of t1, only the minutes have anything.
func TestAWidenedWindowAnswersWithWhatAFinerRollupKeepsOfTheDeletedSeries(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"wind", "wind_1m"} {
		t.Run("hours of "+source, func(t *testing.T) {
			t.Parallel()
			c, minute := startCluster(t), func(n int) time.Time { return time.Unix(int64(n)*60, 0) }
			var lines []string
			for i := range 2 * 180 {
				lines = append(lines, fmt.Sprintf("wind,turbine=t%d kw=%d %d", i%2, i/2, minute(i/2).UnixMilli()))
			}
			c.write(lines...)
			c.rollUp("wind", "wind_1m", time.Minute)
			c.rollUp(source, "wind_1h", time.Hour)
			c.awaitWhole("wind_1m", hour(3))
			c.awaitWhole("wind_1h", hour(3))
			c.expire("wind", hour(1000), hour(3))
			c.expire("wind_1m", minute(70).Add(5*time.Second), minute(60))
			_, err := c.Maintenance.Delete(t.Context(), connect.NewRequest(&api.DeleteRequest{
				Id: model.NewID().String(), Table: "wind", Tags: map[string]string{"turbine": "t1"}, CutWindows: "widen",
				MinTime: api.TimeOf(minute(100).UnixNano()), MaxTime: api.TimeOf(minute(101).Add(30 * time.Second).UnixNano()),
			}))
			check(t, err)
			const secondHour = " WHERE time >= 1h AND time < 2h"
			c.answers("SELECT count(kw), first(kw) FROM wind"+secondHour+" AND turbine = 't0'", "wind [3600000 60 60]")
			eventually(t, func(context.Context) error { // The minutes go on expiring.
				kept := spell(c.ask("SELECT count(kw), last(kw) FROM wind_1m" + secondHour + " AND turbine = 't1' GROUP BY turbine"))
				want := "wind map[turbine:t0] [3600000 60 119]; " + strings.Replace(kept, "wind_1m", "wind", 1)
				if got := spell(c.ask("SELECT count(kw), last(kw) FROM wind" + secondHour + " GROUP BY turbine")); got != want {
					return fmt.Errorf("got %s, want %s", got, want)
				}
				return nil
			})
		})
	}
}
