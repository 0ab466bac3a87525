package influx_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"runtime/pprof"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// runs returns an error unless some goroutine is in a function. So a test that uses it may not be parallel.
func runs(function string) error {
	var stacks strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&stacks, 1); err != nil || strings.Contains(stacks.String(), function) {
		return err
	}
	return fmt.Errorf("nothing runs %s", function)
}

// abandon sends a statement, and hangs up once it has reached a function.
func (c cluster) abandon(statement, function string, meanwhile func()) {
	ctx, hangUp := context.WithCancel(c.t.Context())
	defer hangUp()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/query?q="+url.QueryEscape(statement), nil)
	check(c.t, err)
	go func() {
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	eventually(c.t, func(context.Context) error { return runs(function) })
	meanwhile()
}

func awaitEndOf(t *testing.T, function string) {
	eventually(t, func(context.Context) error {
		if runs(function) == nil {
			return fmt.Errorf("%s still runs", function)
		}
		return nil
	})
}

func TestAForecastHoldsUpNoOtherQueryAndStopsWithItsClient(t *testing.T) {
	need.Long(t)
	const fit = "smoothing.fit"
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Cores: 1})
	var lines []string
	for second := range 10_000 {
		lines = append(lines, fmt.Sprintf("m v=%d %d000", 1+second*7919%101, second))
	}
	c.write(lines...)
	c.answers("SELECT count(v) FROM m", "m [0 10000]")
	c.abandon("SELECT holt_winters(max(v), 10, 400) FROM m WHERE time >= 0 AND time < 10000s GROUP BY time(1s)", fit, func() {
		c.answers("SELECT count(v) FROM m", "m [0 10000]")
		check(t, runs(fit))
	})
	awaitEndOf(t, fit)
}

func TestASlowPatternStopsWithItsClient(t *testing.T) {
	need.Long(t)
	c := startCluster(t)
	var lines []string
	for i := range 10_000 {
		lines = append(lines, fmt.Sprintf(`m,k=%0200[1]d s="%0200[1]d" 0`, i))
	}
	c.write(lines...)
	c.answers("SELECT count(s) FROM m", "m [0 10000]")
	slow := strings.Repeat("(?:.?){1000}", 100) + "x" // It would take hours.
	for start, function := range map[string]string{"k": "patternTests", "k = '' OR k": "keepMatches", "s": "rowByRow"} {
		c.abandon("SELECT s FROM m WHERE "+start+" =~ /"+slow+"/", function, func() {})
		awaitEndOf(t, function)
	}
}

func TestOneLongMatchStopsWithItsClient(t *testing.T) {
	need.Long(t)
	c, long := startCluster(t), strings.Repeat("a", 60_000)
	c.write(`text s="`+long+`" 0`, "tag,k="+long+" v=1 0", "key,"+long+"=x v=1 0", "field "+long+"=1 0")
	c.answers(`SELECT count(v) FROM "tag"`, "tag [0 1]")
	slow := "/" + strings.Repeat("(?:.?){1000}", 150) + "x/" // One match would take minutes.
	for _, statement := range []string{
		"SELECT s FROM text WHERE s =~ %s", `SELECT count(v) FROM "tag" WHERE k !~ %s`, `SHOW SERIES FROM "tag" WHERE k =~ %s`,
		`SELECT v FROM "key" GROUP BY %s`, `SHOW TAG VALUES FROM "key" WITH KEY =~ %s`, `SELECT max(%s) FROM "field"`,
	} {
		c.abandon(fmt.Sprintf(statement, slow), "regexp.(*machine).match", func() {})
		awaitEndOf(t, "regexp.(*machine).match")
	}
}
