package relay

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestIsAsOldAsThePauseThatItMayHaveWaitedIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, request := &Arrivals{Now: time.Now}, httptest.NewRequest(http.MethodPost, "/", nil)
		run := func(d time.Duration) {
			for range d / beat {
				time.Sleep(beat)
				a.note(time.Now(), time.Now())
			}
		}
		expect := func(when string, age, wait time.Duration) {
			t.Helper()
			began := time.Now()
			if got := began.Sub(a.Arrived(request)); got != age || time.Since(began) != wait {
				t.Errorf("%s: it is %v old and waited %v, want %v and %v", when, got, time.Since(began), age, wait)
			}
		}
		run(time.Second)
		expect("with no pause", 0, 0)
		time.Sleep(time.Minute)
		expect("on waking", time.Minute, hangUpLag)
		run(maxBacklog / 2)
		expect("while the backlog is read", time.Minute+hangUpLag+maxBacklog/2, hangUpLag)
		run(maxBacklog)
		expect("afterwards", 0, 0)

		request.Trailer = http.Header{arrivedTrailer: {strconv.FormatInt(time.Now().Add(-time.Hour).UnixNano(), 10)}}
		expect("passed on by another node", time.Hour, hangUpLag)
	})
}

func TestANodeThatKeepsPausingForgetsItsOldPauses(t *testing.T) {
	var a Arrivals
	now := time.Now()
	for range 100 {
		now = now.Add(2 * minPause)
		if earliest, _ := a.note(now, now); now.Sub(earliest) > maxBacklog {
			t.Fatalf("a request is taken to be %v old", now.Sub(earliest))
		}
	}
}

func TestAWriteWaitsForAHangUpThatFollowsItByARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 150 * time.Millisecond
		client, cancel := context.WithTimeout(t.Context(), roundTrip)
		defer cancel()
		far := inspector(func() (socketState, bool) { return socketState{roundTrip: roundTrip}, true })
		request := httptest.NewRequestWithContext(context.WithValue(client, socketKey{}, far), http.MethodPost, "/", nil)
		(&Arrivals{Now: time.Now}).Arrived(request)
		if client.Err() == nil {
			t.Error("its client is taken to be there")
		}
	})
}
