package influx_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/influx"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/executor"
	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/model"
)

// openNode serves anyone from a fake catalog, since no real one makes the windows of an old level.
type openNode struct {
	host.Catalog
	routes *http.ServeMux
}

func (n openNode) HandleScoped(pattern string, _ model.Right, h http.Handler) {
	n.routes.Handle(pattern, h)
}

func (openNode) Demand(*http.Request, model.Right, string) error { return nil }

// askOld leaves only a rollup of some lines, whose windows of 10 ns are from below level 3 until a time. Its function
// returns an error unless the answer to a statement holds a text.
func askOld(t *testing.T, lines string, until int64) func(statement, want string) error {
	return askOldWith(t, lines, until, model.Coverage{})
}

func askOldWith(t *testing.T, lines string, until int64, coverage model.Coverage) func(statement, want string) error {
	n := enginetest.New(ingest.New, query.New, executor.New)
	n.MustWrite(t, lines)
	n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "old", Window: 10, Span: model.AllTime()})
	n.Rules.RoundedUntil, n.Coverage["old"] = until, coverage
	check(t, n.Admit(model.Change{Remove: n.FilesOf("m", model.AllTime())}))
	node := openNode{n, http.NewServeMux()}
	influx.On(node)(n.Queries)
	return func(statement, want string) error {
		answer := httptest.NewRecorder()
		node.routes.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/query?q="+url.QueryEscape(statement), nil))
		if !strings.Contains(answer.Body.String(), want) {
			return fmt.Errorf("%s: got %s, want %s", statement, answer.Body, want)
		}
		return nil
	}
}

func TestAMeanIsRefusedIfOneOfItsOldWindowsShowsAString(t *testing.T) {
	// The mean of f is within the bounds of its first window. That of g is not, but it is within those of both.
	lacks := askOld(t, `m f=5,g=100,h=5,tiny=5e-324,huge=-1e308 1
m f=10,g=100,h=10,tiny=1e-323,huge=1e308 2
m f="on",g="on",h=5,tiny=5e-324 3
m f=6,g=1,h=6 11`, 20)
	for _, field := range []string{"f", "g"} {
		check(t, lacks("SELECT mean("+field+") FROM old", "how many of their points are strings"))
		check(t, lacks("SELECT count("+field+") FROM old", ",4]"))
	}
	check(t, lacks("SELECT sum(g) FROM old", ",201]"))
	check(t, lacks("SELECT mean(f) FROM old WHERE time >= 10", ",6]"))
	check(t, lacks("SELECT mean(h) FROM old", ",6.5]"))
	check(t, lacks("SELECT mean(tiny) FROM old", ",5e-324]"))
	check(t, lacks("SELECT mean(huge) FROM old", ",0]"))
}

func TestAMeanOfAnOldWindowTakesNoStringForZero(t *testing.T) {
	const lines = "m f=0,g=1,h=1 1\nm f=10,g=2 2\nm f=\"on\" 3\nm f=7,h=\"on\" 21"
	lacks := askOldWith(t, lines, 10, model.Coverage{TextsUnknown: true})
	for _, mean := range []string{"mean(f) FROM old", "mean(g) FROM old", "2 * mean(f) FROM old", "mean(/^f/) FROM old", "max(m) FROM (SELECT mean(f) AS m FROM old)"} {
		check(t, lacks("SELECT "+mean+" WHERE time < 10", "keelson policy vouch"))
	}
	check(t, lacks("SELECT mean(f) FROM old WHERE time >= 20", ",7]"))
	check(t, lacks("SELECT count(f) FROM old WHERE time < 10", ",3]"))

	vouched := askOld(t, lines, 10)
	check(t, vouched("SELECT mean(g) FROM old WHERE time < 10", ",1.5]"))
	check(t, vouched("SELECT mean(h) FROM old", "how many of their points are strings"))
}

func TestARangeWithinTheLastWindowOfATableWithNoSchemaIsNotEmpty(t *testing.T) {
	lacks := askOld(t, "m f=1 1\nm f=1 5\nm f=1 8", 10)
	check(t, lacks("SELECT count(f) FROM old WHERE time >= 3 AND time < 7", "cuts this rollup's window"))
}
