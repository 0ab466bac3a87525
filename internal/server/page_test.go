package server

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/roster"
)

// render returns the page's DOM once Chromium has run its scripts.
func (r *rig) render() string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		r.t.Skip("chromium is not on PATH")
	}
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + r.t.TempDir(), "--virtual-time-budget=2500", "--dump-dom", r.url,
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
	members, reports := fleet(7, 400)
	members.Reigns[0].Reason = "<script>alert(1)</script>"
	reports[3] = roster.Report{Silence: time.Minute}
	reports[5] = roster.Report{Live: true, Health: roster.Health{Disk: 2}}
	reports[7+123] = roster.Report{Live: true, Staleness: 4 * time.Second}
	r := startWith(t, members, nil)
	r.solo.change(func(s *solo) { s.news.Reports, s.news.Tolerance = reports, 2 })
	r.setRollup("<img src=x onerror=alert(1)>")

	dom := r.render()
	for phrase, want := range map[string]int{
		`>Live<`:                               1,
		`<i class="reader good"`:               399,
		`title="reader-123: 4 s"`:              1,
		"1 thing needs a person":               1,
		"writer-3 is down":                     1,
		"voter, sick":                          1,
		"6 of 7 voters live":                   2, // and its tooltip
		"&lt;img src=x onerror=alert(1)&gt;":   1,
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
