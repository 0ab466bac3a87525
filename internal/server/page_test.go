package server

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// render returns a page's DOM once Chromium has run its scripts. The only name that resolves is
// rebound.example, to loopback.
func (r *rig) render(url string) string {
	chromium := need.Program(r.t, "chromium")
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + r.t.TempDir(), "--virtual-time-budget=2500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it does not start as root otherwise
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Minute)
	defer cancel()
	dom, err := exec.CommandContext(ctx, chromium, args...).Output()
	r.check(err)
	return string(dom)
}

func TestThePageShowsALargeFleetAndKeepsTextAsText(t *testing.T) {
	members, reports := servertest.Fleet(7, 400)
	members.Terms[0].Reason = "<script>alert(1)</script>"
	reports[3] = roster.Report{Silence: time.Minute}
	reports[5] = roster.Report{Live: true, Health: roster.Health{Disk: 2}}
	reports[7+123] = roster.Report{Live: true, Staleness: 4 * time.Second}
	r := startWith(t, members)
	r.solo.Change(func(s *servertest.Solo) { s.News.Near, s.News.Tolerance = reports, 2 })
	r.setRollup("<img src=x onerror=alert(1)>")

	dom := r.render(r.url)
	for phrase, want := range map[string]int{
		`>Live<`:                               1,
		`<i class="reader good"`:               399,
		`title="reader-123: 4 s"`:              1,
		"1 thing needs a person":               1,
		"writer-3 is down":                     1,
		"voter, sick":                          1,
		"6 of 7 voters live":                   2, // and its tooltip
		"&lt;img src=x onerror=alert(1)&gt;":   3, // its row, the figure of lateness, and that tooltip
		"&lt;script&gt;alert(1)&lt;/script&gt": 1,
		"<img":                                 1, // the logo
		"<script":                              1,
		"NaN":                                  0,
		"undefined":                            0,
	} {
		if got := strings.Count(dom, phrase); got != want {
			t.Errorf("%q appears %d times, want %d", phrase, got, want)
		}
	}
	if rows := strings.Count(dom, "<tr"); rows > 30 {
		t.Errorf("the page has %d table rows", rows)
	}
}

func TestABrowserLetsNoOtherPageWrite(t *testing.T) {
	need.Long(t)
	r := start(t)
	var writes atomic.Int32
	r.Handle("POST /write", model.IngestRight, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { writes.Add(1) }))
	writer := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><script>fetch("%s/write", {method: "POST", mode: "no-cors", body: "x"}).then(() => document.write("ans" + "wered"))</script>`, r.url)
	})
	r.Handle("GET /own", model.ReadRight, writer)
	other := httptest.NewServer(writer)
	defer other.Close()

	if dom := r.render(other.URL); !strings.Contains(dom, "answered") || writes.Load() != 0 {
		t.Errorf("another origin's page made %d writes: %s", writes.Load(), dom)
	}
	if dom := r.render(strings.Replace(r.url, "127.0.0.1", "rebound.example", 1) + "/metrics"); !strings.Contains(dom, "permission_denied") {
		t.Errorf("a rebound name got: %.500s", dom)
	}
	if dom := r.render(r.url + "/own"); writes.Load() != 1 {
		t.Errorf("the node's own page made %d writes: %s", writes.Load(), dom)
	}
}
