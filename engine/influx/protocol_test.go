package influx_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

var threePoints = []string{`m,k=a v=1.5,s="<x>" 1000`, `m,k=a v=2 2000`, `m,k=b v=1e30,n=9007199254740993i 3000`}

func TestTheJSONIsInfluxDBsByteForByte(t *testing.T) {
	t.Parallel()
	influxDB, c := startInfluxDB(t), startCluster(t)
	c.write(threePoints...)
	influxDB.write(threePoints...)
	for _, parameters := range []string{"", "epoch=s", "epoch=u", "pretty=true", "chunked=true", "chunked=true&chunk_size=1"} {
		for _, q := range []string{"SELECT * FROM m", "SELECT v FROM m GROUP BY k; SELECT v FROM absent; SELECT sum(n) FROM m", "SELECT v FROM m WHERE k = $k tz('Asia/Tokyo')"} {
			path := "/query?db=grid&" + parameters + "&" + url.Values{"q": {q}, "params": {`{"k":"a"}`}}.Encode()
			if got, want := c.send(http.MethodGet, path, ""), influxDB.send(http.MethodGet, path, ""); got.status != want.status || got.body != want.body {
				t.Errorf("%s with %s\n got %d %s\nwant %d %s", q, parameters, got.status, got.body, want.status, want.body)
			}
		}
	}
}

func TestRequests(t *testing.T) {
	t.Parallel()
	c := startQuickCluster(t)
	c.write(threePoints...)
	q := func(text string) string { return "q=" + url.QueryEscape(text) }

	t.Run("a bad one says what is wrong", func(t *testing.T) {
		for _, bad := range []struct {
			body, phrase string
			status       int
		}{
			{"", `missing required parameter`, 400},
			{q("SELECT FROM"), "error parsing query", 400},
			{"q=%zz", "URL-encoded", 400},
			{q("SHOW DATABASES") + "&epoch=days", "epoch", 400},
			{q("SHOW DATABASES") + "&chunked=true&chunk_size=-1", "chunk_size", 400},
			{q("SHOW DATABASES") + "&params=[", "parameters", 400},
			{q("SELECT " + strings.Repeat("(", 200_000)), "parentheses", 400},
			{q("SELECT v" + strings.Repeat("+v", 1000) + " FROM m"), "terms", 400},
			{q("SELECT v FROM m WHERE k = '" + strings.Repeat("x", 1<<20) + "'"), "bytes", 413},
			{q("DROP MEASUREMENT m; SELECT v FROM m"), `"statement_id":1,"error":"not executed"`, 200},
		} {
			if got := c.send(http.MethodPost, "/query", bad.body); got.status != bad.status || !strings.Contains(got.body, bad.phrase) {
				t.Errorf("%.60s got %d %.200s", bad.body, got.status, got.body)
			}
		}
	})

	t.Run("the label and the demands are in headers", func(t *testing.T) {
		saved := c.list(t.Context(), "m", model.AllTime()).Read.Index
		got := c.send(http.MethodPost, "/query", q("SELECT v FROM m"), api.MinIndexHeader, fmt.Sprint(saved), api.MaxStalenessHeader, "1m")
		if read := api.ParseReadHeaders(got.header); got.status != http.StatusOK || read.Index < saved || read.Term == 0 || read.Staleness > time.Minute || read.Linearizable {
			t.Errorf("got %d with %v", got.status, got.header)
		}
		for limit, status := range map[string]int{"1ns": http.StatusServiceUnavailable, "soon": http.StatusBadRequest} {
			if got := c.send(http.MethodPost, "/query", q("SELECT v FROM m"), api.MaxStalenessHeader, limit); got.status != status || strings.Contains(got.body, "series") {
				t.Errorf("a staleness of %s got %d %s", limit, got.status, got.body)
			}
		}
	})

	for statement, phrase := range map[string]string{
		"DELETE FROM m": "keelson delete", "DROP SERIES FROM m WHERE k = 'a'": "keelson delete",
		"DROP MEASUREMENT m": "keelson drop", "DROP DATABASE grid": "keelson drop",
		"ALTER RETENTION POLICY autogen ON grid DURATION 1h": "keelson policy retention", "CREATE DATABASE d WITH DURATION 1d": "keelson policy retention",
		"SELECT v INTO copy FROM m": "keelson policy rollup", "SHOW SHARDS": "not supported",
		"SELECT mean(s) FROM m": "unsupported", "SELECT moving_average(v, 1000000000000) FROM m": "the limit is",
		"SELECT count(v) FROM m GROUP BY time(1s)": "widen the step",
	} {
		c.refuses(statement, phrase)
	}
	c.answers("CREATE DATABASE telegraf", "")
	c.answers("\uFEFFselect count(v)\r\nfrom m; -- all of them\r\n", "m [0 3]")
}

func TestAQueryThatIsTooLargeIsRefusedBeforeItReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(threePoints...)
	c.refuses("SELECT mean(v) FROM m WHERE time >= 0 GROUP BY time(1ms)", "widen the step")
	c.refuses("SELECT max(x) FROM (SELECT mean(v) AS x FROM m WHERE time >= 0 GROUP BY time(1ms) fill(0))", "widen the step")
	c.refuses("SELECT median(x) FROM (SELECT mean(v) AS x FROM m WHERE time >= 0 AND time < 1d GROUP BY time(10ms) fill(0))", "widen the step")
	if gets := c.gets.Load(); gets > 0 {
		t.Errorf("the reader made %d requests", gets)
	}
}

func TestAQueryStopsWhenItsClientHangsUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(threePoints...)
	ctx, hangUp := context.WithCancel(t.Context())
	abandoned := make(chan struct{})
	abandon := sync.OnceFunc(func() { close(abandoned) })
	c.onGet.Store(new(func(r *http.Request) {
		hangUp()
		<-r.Context().Done()
		abandon()
	}))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/query?q=SELECT+v+FROM+m", nil)
	check(t, err)
	request.Header.Set(api.LinearizableHeader, "true") // A reader that lags would have no file to read.
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		t.Fatal("the query was answered without the bucket")
	}
	<-abandoned
	eventually(t, func(context.Context) error {
		if held := c.reader.Resources().(*budget.Budget).Part(model.QueryMemory).Held(); held > 0 {
			return fmt.Errorf("queries hold %d bytes", held)
		}
		return nil
	})
}

func TestATableIsInTheDatabaseThatItsWritesNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeTo("db=grid", "plain v=1 1")
	c.writeTo("db=grid&rp=weekly", "short v=2 1")
	c.writeTo("db=staging", "staged v=3 1")
	c.writeTo("", "anywhere v=4 1")
	c.answers("SHOW DATABASES", "databases [grid] [keelson] [staging]")
	c.answers("SHOW RETENTION POLICIES", "[autogen 0s 168h0m0s 1 true] [weekly 0s 168h0m0s 1 false]")
	c.answers("SHOW MEASUREMENTS", "measurements [anywhere] [plain] [short]")
	c.answers("SHOW MEASUREMENTS ON staging", "measurements [anywhere] [staged]")
	c.answers("SELECT v FROM /./", "anywhere [1 4]; plain [1 1]")
	c.answers(`SELECT v FROM grid.autogen.plain, weekly.short, staging..staged`, "plain [1 1]; short [1 2]; staged [1 3]")
	c.refuses("SELECT v FROM staged", `written to database "staging"`)
	c.refuses("SELECT v FROM weekly.plain", `retention policy "autogen"`)
}
