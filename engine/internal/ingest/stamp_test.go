package ingest

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOldReadingOfTheClustersClockStampsNoLine(t *testing.T) {
	for name, c := range map[string]struct {
		line   string
		stands time.Duration
		want   int
	}{
		"the next tick comes": {"m f=1", 300 * time.Millisecond, http.StatusNoContent},
		"none comes":          {"m f=1", time.Hour, http.StatusServiceUnavailable},
		"a line needs none":   {"m f=1 946684800000000000", time.Hour, http.StatusNoContent},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, sent := newFakeNode(), time.Now()
			n.WallKnown = sent.Add(c.stands)
			n.WallClock = func() time.Time {
				if time.Since(sent) < c.stands {
					return sent.Add(-time.Minute)
				}
				return time.Now()
			}
			if reply := n.Post(c.line); reply.Code != c.want {
				t.Errorf("%s: %d %s", name, reply.Code, reply.Body)
			}
			for _, file := range n.Files {
				if at := time.Unix(0, file.Span.Min); !at.Equal(sent) {
					t.Errorf("%s: it is stamped %v early", name, sent.Sub(at))
				}
			}
			time.Sleep(time.Minute) // for the queue's pause
		})
	}
}

// The first line reaches a writer whose clock is 150 ms fast, which is too little to be corrected.
func TestUntimedLinesOfDifferentSecondsBothCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode()
		for _, fast := range []time.Duration{150 * time.Millisecond, 0} {
			time.Sleep(900 * time.Millisecond)
			n.WallClock = func() time.Time { return time.Now().Add(fast) }
			if reply := n.PostTo("/write?precision=s", "m f=1"); reply.Code != http.StatusNoContent {
				t.Fatal(reply.Body)
			}
		}
		if count := n.Total(t, "m", "f").Count; count != 2 {
			t.Errorf("%d of 2 points are left", count)
		}
		time.Sleep(time.Minute) // for the queue's pause
	})
}
