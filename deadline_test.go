package keelson

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/txn"
)

func TestADeadlineFollowsWhatTheClientOrItsProxySays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The three clocks differ, as after the writers' have been set back, on a machine whose own is wrong.
		wall := time.Date(2027, 1, 10, 8, 0, 0, 0, time.UTC)
		now := wall.Add(time.Hour)
		d := &deadlines{now: func() time.Time { return now }, wall: func() (time.Time, bool) { return wall, true }}
		const body = 20 * time.Second
		start := wall.Add(-body - 3*time.Second)
		for _, c := range []struct {
			header, value string
			left          time.Duration
		}{
			{"Other", "", txn.Patience},
			{txn.DeadlineHeader, "2027-01-10T08:00:01.5Z", 1500 * time.Millisecond},
			{txn.DeadlineHeader, "2027-01-10T09:00:30+01:00", 30 * time.Second},
			{txn.DeadlineHeader, "2027-01-10T07:59:00Z", -time.Minute},
			{txn.DeadlineHeader, "soon", -time.Hour},
			{txn.StartHeader, fmt.Sprintf("t=%d.000", start.Unix()), time.Second},
			{txn.StartHeader, fmt.Sprint(start.UnixMilli()), time.Second},
			{txn.StartHeader, fmt.Sprint("t=", start.UnixMicro()), time.Second},
			{txn.StartHeader, fmt.Sprint(wall.Add(time.Hour).Unix()), txn.Patience},
			{txn.StartHeader, "t=0", txn.Patience - time.Hour},
			{txn.StartHeader, "NaN", txn.Patience - time.Hour},
			{txn.StartHeader, fmt.Sprint(start.UnixNano()), time.Second},
			{txn.DeadlineHeader, "0001-01-01T00:00:00Z", -time.Hour},
			{"X-Request-Start", fmt.Sprint("t=", start.Add(-time.Minute).Unix()), txn.Patience},
		} {
			header, seen := http.Header{c.header: {c.value}}, time.Now().Add(-body)
			if left := d.of(header, seen, now).Sub(now); left != c.left {
				t.Errorf("%s: %s leaves %v, not %v", c.header, c.value, left, c.left)
			}
		}
	})
}

func TestOnlyReservationsThatStaySlowLengthenADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(deadlines)
		for _, c := range []struct {
			took time.Duration
			// together is how many waited through that same time.
			together int
			patience time.Duration
		}{
			{10 * time.Second, 5, txn.Patience},
			{time.Millisecond, 1, txn.Patience},
			{2 * time.Second, 3, txn.Patience},
			{3 * time.Second, 1, 8 * time.Second},
			{time.Millisecond, 1, txn.Patience},
		} {
			began := time.Now()
			time.Sleep(c.took)
			for range c.together {
				d.noteReservation(began)
			}
			if got := d.patience(); got != c.patience {
				t.Errorf("after %v the patience is %v, not %v", c.took, got, c.patience)
			}
		}
	})
}
