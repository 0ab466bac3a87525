package influx_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

// BenchmarkPanels times whole requests whose files are in the reader's cache.
func BenchmarkPanels(b *testing.B) {
	const fleet = 14_000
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
