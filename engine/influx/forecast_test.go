package influx_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/internal/lab/known"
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
func (c cluster) abandon(statement, function string) {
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
	const fit = "HoltWintersReducer).Emit"
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Cores: 1})
	var lines []string
	for second := range 2000 {
		lines = append(lines, fmt.Sprintf("m v=%d %d000", 1+second*7919%101, second))
	}
	c.write(lines...)
	c.answers("SELECT count(v) FROM m", "m [0 2000]")
	c.abandon("SELECT holt_winters(max(v), 10, 24) FROM m WHERE time >= 0 AND time < 2000s GROUP BY time(1s)", fit)
	c.answers("SELECT count(v) FROM m", "m [0 2000]")
	time.Sleep(100 * time.Millisecond)
	var wrong error
	if runs(fit) == nil {
		wrong = errors.New("the other query was answered, and the forecast goes on")
	}
	known.Bug(t, wrong)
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
	for name, function := range map[string]string{"k": "keepMatches", "s": "samplesOf"} {
		c.abandon("SELECT s FROM m WHERE "+name+" =~ /"+slow+"/", function)
		awaitEndOf(t, function)
	}
}
