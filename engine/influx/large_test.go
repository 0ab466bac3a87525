package influx_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// writeMany writes so many lines, in requests of a usual size.
func (s server) writeMany(count int, line func(i int) string) {
	lines := make([]string, count)
	for i := range lines {
		lines[i] = line(i)
	}
	for some := range slices.Chunk(lines, 50_000) {
		s.write(some...)
	}
}

func TestTheHighestOfALargeFleetIsFound(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const turbines = 70_000
	c.writeMany(4*turbines, func(i int) string {
		return fmt.Sprintf("wind,turbine=t%d kw=%d %d", i%turbines, i, 1000+i/turbines*1000)
	})
	c.answers("SELECT top(kw, turbine, 1) FROM wind", "wind [4000 279999 t69999]")
}

// A node's budget follows the heap of the whole process, so this does not run in parallel.
func TestALimitReadsLittleBesideAStrayPoint(t *testing.T) {
	need.Long(t)
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Memory: 256 << 20})
	const start = 1_600_000_000_000
	c.write("m v=-1 0", fmt.Sprint("m v=-2 ", start+100*start/1000))
	for day := range 40 {
		c.writeMany(500, func(i int) string { return fmt.Sprintf(`m s="%08000d",v=%d %d`, i, day, start+day*86_400_000+i) })
	}
	for order, want := range map[string][]any{"ASC": {"-1", "0"}, "DESC": {"-2", "39"}} {
		got := c.ask("SELECT v, s FROM m ORDER BY time " + order + " LIMIT 2")
		if len(got.Series) != 1 || len(got.Series[0].Values) != 2 || fmt.Sprint(got.Series[0].Values[0][1], " ", got.Series[0].Values[1][1]) != fmt.Sprint(want[0], " ", want[1]) {
			t.Errorf("in the order %s it got %.200s", order, spell(got))
		}
	}
}

func TestAPartWithOnlyStringsHasNullsInItsArithmetic(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m kw=1,rpm=1 0", `m kw="n/a",rpm=2 1000`, `m kw="n/a",rpm=3 2000`, "m kw=4,rpm=4 3000")
	c.addReader(2).answers("SELECT kw * 1000, rpm FROM m", "m [0 1000 1] [1000 <nil> 2] [2000 <nil> 3] [3000 4000 4]")
	c.answers("SELECT kw * 1000, rpm FROM m WHERE time = 1s", "m [1000 <nil> 2]")
}

const manySteps = 210_000

// exportManySteps returns the lines of a table of a mean for each second, of which one in a hundred has no point.
func exportManySteps(t *testing.T, clauses ...string) (tables [][]string) {
	c := startCluster(t)
	c.writeMany(manySteps, func(i int) string { return fmt.Sprintf("m v=1 %d", max(i-i%100/99, 5)*1000) })
	for _, clause := range clauses {
		r := c.askAs(api.CSV, fmt.Sprintf("SELECT mean(v) FROM m WHERE time < %ds GROUP BY time(1s) %s", manySteps, clause))
		if r.status != http.StatusOK && !strings.Contains(r.body, "over 200000 rows") {
			t.Fatalf("with %q it got %d %.200s", clause, r.status, r.body)
		}
		unquoted := strings.ReplaceAll(r.body, `"`, "") // Each piece of a table ends within quotes.
		tables = append(tables, strings.Split(strings.TrimSpace(unquoted), "\n")[1:])
	}
	return tables
}

func TestManyStepsAreExportedInFallingOrder(t *testing.T) {
	t.Parallel()
	tables := exportManySteps(t, "", "ORDER BY time DESC")
	if slices.Reverse(tables[1]); len(tables[0]) != manySteps-5 || len(tables[1]) != len(tables[0]) {
		t.Fatalf("it has %d rows rising, and %d falling", len(tables[0]), len(tables[1]))
	}
	for i, rising := range tables[0] {
		if tables[1][i] != rising {
			t.Fatalf("a row is %q rising, and %q falling", rising, tables[1][i])
		}
	}
}

// Their rows depend on those of other parts.
func TestManyStepsAreExportedWithALimitOrAFillFromNeighbours(t *testing.T) {
	t.Parallel()
	tables := exportManySteps(t, "", "LIMIT 10 OFFSET 205000", "fill(previous)", "fill(linear)")
	if !slices.Equal(tables[1], tables[0][205_000:][:10]) {
		t.Errorf("the page is %.3q", tables[1])
	}
	_, one, _ := strings.Cut(tables[0][0], ",")
	for _, filled := range tables[2:] {
		// The last step has no later neighbour.
		if i := slices.IndexFunc(filled, func(row string) bool { return !strings.HasSuffix(row, one) }); len(filled) != manySteps-5 || i >= 0 && i < len(filled)-1 {
			t.Errorf("it has %d rows, and row %d is not %q", len(filled), i, one)
		}
	}
}

// A row of one function can wait for the part with its next value, but the other columns of that row would have to be held.
func TestManyStepsOfTwoFunctionsAreExportedWithALinearFill(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeMany(manySteps, func(i int) string { return fmt.Sprintf("m v=1 %d", i*1000) })
	var wrong error
	if r := c.askAs(api.CSV, fmt.Sprintf("SELECT min(v), max(v) FROM m WHERE time < %ds GROUP BY time(1s) fill(linear)", manySteps)); r.status != http.StatusOK {
		wrong = fmt.Errorf("it got %d %.200s", r.status, r.body)
	}
	known.Bug(t, wrong, "over 200000 rows")
}

// A node's budget follows the heap of the whole process, so this does not run in parallel.
func TestALargeLimitIsSentInParts(t *testing.T) {
	need.Long(t)
	const rows, fields, page = 200_000, 40, 10
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Memory: 256 << 20})
	var others string
	for field := range fields - 1 {
		others += fmt.Sprintf(",f%d=1", field)
	}
	c.writeMany(rows, func(i int) string { return fmt.Sprintf("m v=%d%s %d", i, others, i) })
	r := c.askAs(api.CSV, fmt.Sprintf("SELECT * FROM m LIMIT %d OFFSET %d", page, rows-2*page))
	if lines := strings.Fields(strings.ReplaceAll(r.body, `"`, "")); r.status != http.StatusOK || len(lines) != 1+page || !strings.HasSuffix(lines[page], fmt.Sprint(",", rows-page-1, ".0")) {
		t.Errorf("it got %d %.500s", r.status, r.body)
	}
}

// With some of these amounts its points fit, and leave too little for the text that is held back.
// A node's budget follows the heap of the whole process, so this does not run in parallel.
func TestAnExportThatOnlyJustFitsTheFreeMemoryIsMadeInShares(t *testing.T) {
	const series, times = 200, 6000
	c := startCluster(t)
	c.writeMany(series*times, func(i int) string {
		return fmt.Sprintf("m,s=%d v=1 %d", i/times, detailedStart.UnixMilli()+int64(i%times))
	})
	for free := int64(32 << 20); free <= 48<<20; free += 4 << 20 {
		memory := c.reader.Resources().Memory(model.QueryMemory)
		others := memory.Empty()
		if !others.Grow(memory.Size()*4/3 - free) { // Its Size is three quarters of its limit.
			t.Fatal("the memory is in use")
		}
		r := c.askAs(api.CSV, "SELECT cumulative_sum(v) FROM m GROUP BY s")
		if others.Release(); strings.Count(r.body, "\n") != 1+series*times {
			t.Errorf("with %d MiB free it got %d %.100s", free>>20, r.status, r.body)
		}
	}
}
