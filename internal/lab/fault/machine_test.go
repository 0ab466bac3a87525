package fault

import (
	"testing"
	"time"
)

func TestTimeInWhichSeveralCoresWereWithheldCountsOnce(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(int64(ms)) }
	var m Machine
	m.woke(at(195), at(230))
	m.woke(at(95), at(150))
	m.woke(at(105), at(120))
	m.woke(at(135), at(160))
	m.woke(at(170), at(179)) // the usual delay
	for _, c := range []struct{ from, to, want int }{{0, 100, 0}, {0, 300, 90}, {155, 210, 15}, {160, 200, 0}} {
		if got := m.Withheld(at(c.from), at(c.to)); got != time.Duration(c.want)*time.Millisecond {
			t.Errorf("from %d to %d ms, %v were withheld, want %d ms", c.from, c.to, got, c.want)
		}
	}
}
