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
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

// openNode serves anyone from a fake catalog, since no real one makes the windows of an old level.
type openNode struct {
	host.Catalog
	routes *http.ServeMux
}

func (n openNode) Handle(pattern string, _ model.Right, h http.Handler) { n.routes.Handle(pattern, h) }

func (openNode) Demand(*http.Request, model.Right, string) error { return nil }

func TestAMeanOfAnOldWindowTakesNoStringForZero(t *testing.T) {
	n := enginetest.New(ingest.New, query.New, executor.New)
	n.MustWrite(t, "m f=0,g=1,h=1 1\nm f=10,g=2 2\nm f=\"on\" 3\nm f=7,h=\"on\" 21")
	n.MustRollUpOld(t, model.RollupTask{Table: "m", Into: "old", Window: 10, Span: model.AllTime()})
	n.Rules.RoundedUntil = 10
	check(t, n.Admit(model.Change{Remove: n.FilesOf("m", model.AllTime())}))
	node := openNode{n, http.NewServeMux()}
	influx.On(node)(n.Queries)
	lacks := func(statement, want string) error {
		answer := httptest.NewRecorder()
		node.routes.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/query?q="+url.QueryEscape(statement), nil))
		if !strings.Contains(answer.Body.String(), want) {
			return fmt.Errorf("%s: got %s, want %s", statement, answer.Body, want)
		}
		return nil
	}
	check(t, lacks("SELECT mean(g) FROM old WHERE time < 10", ",1.5]"))
	check(t, lacks("SELECT mean(f) FROM old WHERE time >= 20", ",7]"))
	check(t, lacks("SELECT mean(h) FROM old", "how many of their points are strings"))
	known.Bug(t, lacks("SELECT mean(f) FROM old WHERE time < 10", "how many of their points are strings"))
}
