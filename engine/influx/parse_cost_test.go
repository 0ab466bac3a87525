package influx

import (
	"context"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// charging admits what a reader would, and counts what that would charge.
type charging struct{ bytes int64 }

func (*charging) take(int) error                            { return nil }
func (*charging) awaitCore(context.Context) (func(), error) { return func() {}, nil }

func (c *charging) admit(text string, parameters map[string]any) (err error) {
	c.bytes, err = weighText(text, parameters)
	return err
}

// allocatedBeyondCharge parses a text, and returns the bytes that it has allocated beyond those that its patterns were charged.
func allocatedBeyondCharge(text string) int64 {
	var before, after runtime.MemStats
	var charged charging
	runtime.ReadMemStats(&before)
	_, _ = parseStatements(text, `{"p":"text","r":{"regex":"a+"}}`, &charged)
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc-before.TotalAlloc) - charged.bytes
}

// A costly text is a beginning, a few tokens over and over, and an end that may close what they have opened.
func TestParsingFollowsTheLengthOfAnyStatement(t *testing.T) {
	need.Long(t)
	heads := []string{"", "SELECT ", "SELECT v FROM ", "SELECT v FROM m WHERE ", "SELECT max(v) FROM m GROUP BY time(1mo),", "SHOW TAG VALUES FROM ", "SHOW MEASUREMENTS WHERE "}
	tokens := []string{"v", "v", "1", "'s'", ",", ",", "+", "*", "-", " AND ", " OR ", "=", "=~/a+/", "/./", "(", "max(", "time(1y)", "$p", "=~$r", "::tag",
		"(SELECT v FROM ", "SELECT max(v) FROM m GROUP BY time(1mo);", "/*", "--\n", `"`, "'", `\`, "\xff", " "}
	ends := []string{"", "v", "m", "v FROM m", "m GROUP BY time(1mo)", " GROUP BY time(1mo)"}
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	for range 1000 {
		head, unit, end := pick(heads), "", pick(ends)
		for range 1 + random.IntN(4) {
			unit += pick(tokens)
		}
		checkParsingCost(t, head, unit, end)
	}
}

func TestCalendarStepsAreCountedWithNoCopyOfEachSubquery(t *testing.T) {
	checkParsingCost(t, "SELECT v FROM ", "(SELECT v FROM ", "m GROUP BY time(1mo)")
}

func checkParsingCost(t *testing.T, head, unit, end string) {
	t.Helper()
	const length = 8 << 10
	textOf := func(length int) string {
		body := strings.Repeat(unit, length/len(unit))
		return head + body + end + strings.Repeat(")", max(0, strings.Count(body, "(")-strings.Count(body, ")")))
	}
	if small, large := allocatedBeyondCharge(textOf(length)), allocatedBeyondCharge(textOf(4*length)); large > 8*max(small, 0)+16<<20 {
		t.Errorf("%q, %q over and over, and %q: %d bytes are allocated, and %d for four times the text", head, unit, end, small, large)
	}
}
