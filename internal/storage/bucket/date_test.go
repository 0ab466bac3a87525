package bucket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestTheStoresClockIsTheHighestBoundThatStillHolds(t *testing.T) {
	const ms = time.Millisecond
	var clock storeClock
	local, remote := time.Now(), time.Unix(1_000_000, 0)
	if got := clock.read(local); !got.IsZero() {
		t.Fatalf("before any reply: %v", got)
	}
	for _, reply := range []struct {
		name                       string
		date, sent, received, want time.Duration
	}{
		{"the first reply counts", 0, 800 * ms, 900 * ms, 0},
		{"one from earlier in its second is tighter", 1000 * ms, 1000 * ms, 1010 * ms, 1000 * ms},
		{"one from later in its second changes nothing", 1000 * ms, 1900 * ms, 1910 * ms, 1900 * ms},
		{"nor does a slow one", 2000 * ms, 2000 * ms, 9010 * ms, 9000 * ms},
		{"a clock that jumps is followed", time.Hour, 10_000 * ms, 10_010 * ms, time.Hour},
		{"and so is one that is put right", 11_000 * ms, 11_000 * ms, 11_010 * ms, 11_000 * ms},
	} {
		clock.note(remote.Add(reply.date), local.Add(reply.sent), local.Add(reply.received))
		if got := clock.read(local.Add(reply.received)).Sub(remote); got != reply.want {
			t.Errorf("%s: at %v, want %v", reply.name, got, reply.want)
		}
	}
}

func TestTheTimeIsTheStoresAndNotThisMachines(t *testing.T) {
	date := time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", date.Format(http.TimeFormat))
		w.WriteHeader(http.StatusNotFound)
	}))
	defer server.Close()
	store, err := Open(t.Context(), Config{URL: "s3://test/k", Endpoint: server.URL, Credentials: Credentials{"key", "secret"}})
	if err != nil {
		t.Fatal(err)
	}
	_, _, _ = store.Get(t.Context(), "absent")
	if since := store.Time().Sub(date); since < 0 || since > time.Minute {
		t.Errorf("the store's time is %v, and it said %v", store.Time(), date)
	}
}
