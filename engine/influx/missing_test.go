package influx_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

func TestAMissingObjectIsTriedAgainAndThenLeftToAnotherNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m v=1 0")
	lost := c.list(t.Context(), "m", model.AllTime()).Files[0]
	lost.ID, lost.Shard = model.NewID(), "apart"
	lost.Key = c.writer.Folder() + "data/m/" + lost.ID.String() + ".parquet"
	_, err := c.writer.Commit(t.Context(), model.Change{ID: model.NewID(), Add: []model.File{lost}})
	check(t, err)
	ask := func() reply {
		return c.send(http.MethodPost, "/query?epoch=s", "q=SHOW+DATABASES%3BSELECT+v+FROM+m", api.LinearizableHeader, "true")
	}
	if got := ask(); got.status != http.StatusServiceUnavailable {
		t.Errorf("got %d %s", got.status, got.body)
	}

	remove := sync.OnceFunc(func() {
		at, err := c.writer.Commit(t.Context(), model.Change{ID: model.NewID(), Remove: []model.File{lost}})
		if err == nil {
			_, err = c.reader.List(t.Context(), model.Selection{Table: "m"}, model.Freshness{MinIndex: at.Index})
		}
		if err != nil {
			t.Error(err)
		}
	})
	c.onGet.Store(new(func(*http.Request) { remove() }))
	if got := ask(); !strings.Contains(got.body, "[[0,1]]") || strings.Count(got.body, "statement_id") != 2 {
		t.Errorf("once the file has left the catalog, it got %d %s", got.status, got.body)
	}
}
