package influx

import (
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

func TestNowIsTheClustersTimeOnANodeWhoseClockIsWrong(t *testing.T) {
	cluster := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, c := range []struct{ ahead, staleness, want time.Duration }{
		{200 * time.Millisecond, 0, 200 * time.Millisecond},
		{10 * time.Minute, 0, clockStep},
		{-10 * time.Minute, time.Minute, time.Minute + clockStep},
		{10 * time.Minute, 10 * time.Minute, 10 * time.Minute},
		{10 * time.Minute, model.UnknownStaleness, 10 * time.Minute},
	} {
		if got := presentOf(cluster.Add(c.ahead), cluster, c.staleness).Sub(cluster); got != c.want {
			t.Errorf("%+v: it is %v ahead", c, got)
		}
	}
}
