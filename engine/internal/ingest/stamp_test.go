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
