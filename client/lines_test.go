package client

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/txn"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestWriteLinesReturnsOnlyOnceNoAttemptCanStillTakeItsPlace(t *testing.T) {
	for first, waits := range map[string]bool{"silence": true, "<html>a proxy's 503</html>": true, `{"error": "this writer is overloaded"}`: false} {
		for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				c, err := New(Config{URLs: []string{"https://first", "https://second"}})
				if err != nil {
					t.Fatal(err)
				}
				clusterTime := func() time.Time { return time.Now().Add(skew) }
				var deadline time.Time
				c.routed.transport = roundTripFunc(func(r *http.Request) (*http.Response, error) {
					answer := &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody, Header: http.Header{txn.TimeHeader: {clusterTime().Format(time.RFC3339Nano)}}}
					if r.URL.Path == "/ping" || r.URL.Host == "second" {
						return answer, nil
					}
					if deadline, _ = txn.StatedDeadline(r.Header); deadline.Sub(clusterTime()) < txn.Patience {
						t.Errorf("at %v the deadline is %v", clusterTime(), deadline)
					}
					if time.Sleep(time.Second); first == "silence" {
						return nil, errors.New("the connection is silent")
					}
					answer.StatusCode, answer.Body = http.StatusServiceUnavailable, io.NopCloser(strings.NewReader(first))
					return answer, nil
				})
				_, err = c.WriteLines(t.Context(), Lines{Text: []byte("m f=1 1")})
				if err != nil || clusterTime().After(deadline) != waits {
					t.Errorf("after %q it returns %v at %v, and the deadline is %v", first, err, clusterTime(), deadline)
				}
			})
		}
	}
}
