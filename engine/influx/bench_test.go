package influx_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

const fleet = 14_000

// BenchmarkPanels times whole requests whose files are in the reader's cache.
func BenchmarkPanels(b *testing.B) {
	c := startCluster(b)
	var lines, all []string
	for n := range fleet {
		lines, all = append(lines, fmt.Sprintf("m,site=s%d,turbine=t%d power=%d.25 %d", n/100, n, n, n%100*600_000)), append(all, fmt.Sprint("t", n))
	}
	c.write(lines...)
	for _, panel := range [][2]string{
		{"latest", "SELECT last(power) FROM m GROUP BY turbine"},
		{"sites", "SELECT mean(power) FROM m WHERE time >= 0 AND time < 1d GROUP BY time(10m), site"},
		{"one", "SELECT mean(power) FROM m WHERE turbine =~ /^t7$/ AND time >= 0 AND time < 1d GROUP BY time(1m)"},
		{"all", "SELECT mean(power) FROM m WHERE turbine =~ /^(" + strings.Join(all, "|") + ")$/"},
		{"values", "SHOW TAG VALUES FROM m WITH KEY = turbine"},
	} {
		b.Run(panel[0], func(b *testing.B) {
			if got := c.ask(panel[1]); len(got.Series) == 0 {
				b.Fatal(got.Error)
			}
			for b.Loop() {
				c.send(http.MethodPost, "/query?epoch=ms", "q="+url.QueryEscape(panel[1]))
			}
		})
	}
}

// BenchmarkTagValues has a daily point of each turbine for three years, in a bucket that takes 40 ms.
func BenchmarkTagValues(b *testing.B) {
	const days, perWrite = 1095, 15
	c := startCluster(b)
	for first := 0; first < days; first += perWrite {
		var lines []string
		for n := range fleet * perWrite {
			lines = append(lines, fmt.Sprintf("m,site=s%d,turbine=t%d power=%d.25 %d", n%fleet/100, n%fleet, n, (first+n/fleet)*86_400_000))
		}
		c.write(lines...)
	}
	c.onGet.Store(new(func(*http.Request) { time.Sleep(40 * time.Millisecond) }))
	ask := func() {
		if got := c.ask("SHOW TAG VALUES FROM m WITH KEY = turbine"); len(got.Series) != 1 || len(got.Series[0].Values) != fleet {
			b.Fatalf("%.200s", spell(got))
		}
	}
	began := time.Now()
	ask()
	cold, gets := time.Since(began), c.gets.Load()
	for b.Loop() {
		ask()
	}
	b.ReportMetric(cold.Seconds(), "cold-s")
	b.ReportMetric(float64(gets), "cold-GETs")
	b.ReportMetric(float64(len(c.list(b.Context(), "m", model.AllTime()).Files)), "files")
}
