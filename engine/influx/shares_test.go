package influx_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/api"
)

// The planner holds 200,000 rows, and each step has more. Every third device is silent in the second.
func TestAnExportOfManySeriesHasNoLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const devices = 210_000
	for from := 0; from < devices; from += devices / 6 {
		var lines []string
		for i := from; i < from+devices/6; i++ {
			if lines = append(lines, fmt.Sprintf("m,device=d%d v=%[1]di 0", i)); i%3 > 0 {
				lines = append(lines, fmt.Sprintf("m,device=d%d v=%di 1000", i, 2*i))
			}
		}
		c.write(lines...)
	}
	c.refuses("SELECT last(v) FROM m GROUP BY device", "over 200000 rows")
	for statement, rowsOf := range map[string][2]func(i int) string{
		"SELECT max(v) FROM m WHERE time >= 0 AND time < 2s GROUP BY time(1s), device": {
			func(i int) string { return fmt.Sprintf("[0 %d][1000 <nil>]", i) },
			func(i int) string { return fmt.Sprintf("[0 %d][1000 %d]", i, 2*i) },
		},
		"SELECT last(v) FROM m GROUP BY device": {
			func(i int) string { return fmt.Sprintf("[0 %d]", i) },
			func(i int) string { return fmt.Sprintf("[1000 %d]", 2*i) },
		},
		"SELECT difference(max(v)) FROM m WHERE time >= 0 AND time < 2s GROUP BY time(1s), device": {
			func(int) string { return "" },
			func(i int) string { return fmt.Sprintf("[1000 %d]", i) },
		},
	} {
		r := c.askAs(api.Parquet, statement)
		_, rows, err := readTable(api.Parquet, r.body)
		if err != nil {
			t.Fatalf("%s: %v: %.200s", statement, err, r.body)
		}
		byDevice := map[any][]string{}
		for _, row := range rows {
			byDevice[row[1]] = append(byDevice[row[1]], fmt.Sprint(slices.Delete(slices.Clone(row), 1, 2)))
		}
		for i := range devices {
			if got, want := strings.Join(byDevice[fmt.Sprint("d", i)], ""), rowsOf[min(i%3, 1)](i); got != want {
				t.Fatalf("%s\ndevice %d has %s, want %s", statement, i, got, want)
			}
		}
	}
}
