package influx_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cli"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func (s server) givesAs(media, statement, want string) {
	s.t.Helper()
	if r := s.askAs(media, statement); r.status != http.StatusOK || r.body != want {
		s.t.Errorf("%s\n got %d %.500q\nwant %q", statement, r.status, r.body, want)
	}
}

func TestATableHasItsTagsAsColumnsAndOneKindInEach(t *testing.T) {
	t.Parallel()
	c := startQuickCluster(t)
	c.write(`m,site=a,turbine=t1 kw=1,n=2i,ok=true,state="run" 1`, `m,turbine=t2 kw=2i,state="" 2`, `other,kw=x v=1 3`,
		"wide v=9007199254740993i 1", "wide v=0.5 2", `odd v=1 1`, `odd v=2 2`, `odd v="n/a" 3`)
	for statement, want := range map[string]string{
		"SELECT * FROM m":                               "time,kw,n,ok,site,state,turbine\n1,1.0,2,true,\"a\",\"run\",\"t1\"\n2,2.0,,,,\"\",\"t2\"\n",
		"SELECT kw FROM m GROUP BY *":                   "time,site,turbine,kw\n2,,\"t2\",2.0\n1,\"a\",\"t1\",1.0\n",
		"SELECT n, turbine FROM m GROUP BY turbine":     "time,turbine_1,n,turbine\n1,\"t1\",2,\"t1\"\n",
		"SELECT count(v) FROM odd, other":               "time,measurement,count\n0,\"odd\",3\n0,\"other\",1\n",
		"SELECT n FROM m WHERE n > 5":                   "time,n\n",
		"SELECT v FROM wide":                            "time,v\n1,\"9007199254740993\"\n2,\"0.5\"\n",
		"SELECT v FROM wide WHERE time < 2ms":           "time,v\n1,9007199254740993\n",
		"SELECT v FROM odd":                             "time,v\n1,1.0\n2,2.0\n3,\n",
		"SHOW TAG VALUES FROM m WITH KEY = site":        "measurement,key,value\n\"m\",\"site\",\"a\"\n",
		"SELECT n * 4611686018427387904 AS big FROM m ": "time,big\n1,9223372036854775808\n",
	} {
		c.givesAs(api.CSV, statement, want)
		names, rows, err := readTable(api.Parquet, c.askAs(api.Parquet, statement).body)
		if header, _, _ := strings.Cut(want, "\n"); err != nil || strings.Join(names, ",") != header || len(rows) != strings.Count(want, "\n")-1 {
			t.Errorf("%s\nas Parquet it has %v and %v: %v", statement, names, rows, err)
		}
	}
	for _, statement := range []string{"SELECT v FROM odd", "SELECT v FROM wide"} {
		if r := c.askAs(api.Parquet, statement); !strings.Contains(r.header.Get(api.WarningHeader), `the column "v"`) {
			t.Errorf("%s has no warning: %v", statement, r.header)
		}
	}
	for statement, phrase := range map[string]string{"SELECT mean(state) FROM m": "unsupported type", "SELECT n FROM m; SELECT n FROM m": "one statement"} {
		if r := c.askAs(api.CSV, statement); r.status != http.StatusBadRequest || !strings.Contains(r.body, phrase) {
			t.Errorf("%s\ngot %d %s", statement, r.status, r.body)
		}
	}
	for accept, want := range map[string]string{
		"TEXT/CSV; charset=utf-8": "text/csv; charset=utf-8", "application/json;q=0.5, application/csv": influxCSV,
		"*/*": "application/json", "text/csv;q=0": "application/json", "application/x-msgpack": "application/json",
	} {
		if got := c.askAs(accept, "SELECT n FROM m").header.Get("Content-Type"); got != want {
			t.Errorf("Accept: %s got %s", accept, got)
		}
	}
}

func TestNoColumnOfATableCanBeTakenForAnother(t *testing.T) {
	t.Parallel()
	c := startQuickCluster(t)
	c.write("cased kw=1i,kW=2i,KW_1=3i,Time=4i 1", "tagged,x=a,x_1=b v=1i 1")
	for statement, want := range map[string]string{
		"SELECT * FROM cased":                "time,KW_1,Time_1,kW_2,kw_3\n1,3,4,2,1\n",
		"SELECT kw, kW AS other FROM cased":  "time,kw,other\n1,1,2\n",
		"SELECT v, x FROM tagged GROUP BY *": "time,x_2,x_1,v,x\n1,\"a\",\"b\",1,\"a\"\n",
	} {
		c.givesAs(api.CSV, statement, want)
		names, _, err := readTable(api.Parquet, c.askAs(api.Parquet, statement).body)
		if header, _, _ := strings.Cut(want, "\n"); err != nil || strings.Join(names, ",") != header {
			t.Errorf("%s\nas Parquet it has %v: %v", statement, names, err)
		}
	}
}

func TestASpreadsheetRunsNoTextOfACSV(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for i, text := range [][2]string{
		{"=1+1", "'=1+1"}, {"+cmd|x", "'+cmd|x"}, {"@SUM(A1)", "'@SUM(A1)"}, {"-2+3", "'-2+3"}, {" =1", "' =1"}, {"'=1", "''=1"},
		{"-5.5", "-5.5"}, {"-", "-"}, {"a=b", "a=b"}, {`a,\"b\"`, `a,""b""`},
	} {
		c.write(fmt.Sprintf(`m%d \=f="%s" 1`, i, text[0]))
		c.givesAs(api.CSV, fmt.Sprint("SELECT * FROM m", i), fmt.Sprintf("time,'=f\n1,\"%s\"\n", text[1]))
		if _, rows, err := readTable(api.Parquet, c.askAs(api.Parquet, fmt.Sprint("SELECT * FROM m", i)).body); err != nil || rows[0][1] != strings.ReplaceAll(text[0], `\"`, `"`) {
			t.Errorf("as Parquet, %s is %v: %v", text[0], rows, err)
		}
	}
}

func TestInfluxDBsOwnCSVIsTheSame(t *testing.T) {
	t.Parallel()
	influxDB, c := startInfluxDB(t), startCluster(t)
	lines := []string{`m,site=a\ b,turbine=t\,1 kw=1.5,n=2i,ok=true,state="=a,\"b\"" 1`, `m,turbine=t2 kw=2,state=" x" 2`}
	c.write(lines...)
	influxDB.write(lines...)
	for _, statement := range []string{"SELECT * FROM m", "SELECT * FROM m GROUP BY *", "SELECT max(kw) FROM m; SELECT n FROM m WHERE n > 5; SHOW FIELD KEYS"} {
		send := func(s server) string {
			return s.send(http.MethodPost, "/query?db=grid", "q="+url.QueryEscape(statement), "Accept", influxCSV, api.LinearizableHeader, "true").body
		}
		if got, want := send(c.server), send(influxDB); got != want {
			t.Errorf("%s\n got %q\nwant %q", statement, got, want)
		}
	}
}

func TestAnAnswerIsCompressedIfItsClientAsks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m s="` + strings.Repeat("abc", 5000) + `" 1`)
	for _, media := range everyMedia {
		ask := func(encoding string) reply {
			return c.send(http.MethodPost, "/query", "q=SELECT+*+FROM+m", "Accept", media, "Accept-Encoding", encoding, api.LinearizableHeader, "true")
		}
		plain, zipped := ask("identity"), ask("gzip")
		if media == api.Parquet {
			continue
		}
		unzipping, err := gzip.NewReader(strings.NewReader(zipped.body))
		check(t, err)
		if text, err := io.ReadAll(unzipping); err != nil || string(text) != plain.body || zipped.header.Get("Content-Encoding") != "gzip" {
			t.Errorf("as %s, %d bytes became %d: %v", media, len(plain.body), len(text), err)
		}
	}
}

// exportWith runs the command, and returns what it says.
func exportWith(t *testing.T, s server, path, statement string) (status int, said string) {
	var text strings.Builder
	status = cli.Run(t.Context(), []string{"query", "--url", s.url, "--linearizable", "--out", path, statement}, &cli.Console{Out: &text, Err: &text})
	return status, text.String()
}

func TestOtherProgramsReadAnExportWithNoOptions(t *testing.T) {
	t.Parallel()
	duckDB, python, c := need.Program(t, "duckdb"), need.Program(t, "pyarrow-python"), startCluster(t)
	var lines []string
	for i := range 30_000 { // The first rows, by which readers guess, have only whole numbers.
		lines = append(lines, fmt.Sprintf("m,turbine=t%d kw=%v,n=%di,big=18446744073709551615u,ok=%t,state=\"a,\\\"é\" %d", i%3, float64(i/29_000)/2, i, i%2 == 0, i))
	}
	c.write(lines...)
	for _, format := range []string{"csv", "parquet"} {
		path := filepath.Join(t.TempDir(), "m."+format)
		if status, said := exportWith(t, c.server, path, "SELECT * FROM m"); status != 0 || !strings.Contains(said, "Wrote ") {
			t.Fatal(said)
		}
		sql := "SELECT count(*), sum(kw), sum(n), sum(ok::int), count(DISTINCT turbine), max(state), max(epoch_ms(time)) FROM '" + path + "'"
		got, err := exec.Command(duckDB, "-list", "-noheader", "-c", sql).CombinedOutput()
		if want := "30000|500.0|449985000|15000|3|a,\"é|29999\n"; err != nil || string(got) != want {
			t.Errorf("DuckDB reads %s from the %s, want %s: %v", got, format, want, err)
		}
		script := fmt.Sprintf("import pyarrow.%s as f; t = getattr(f, 'read_csv', None) or f.read_table; t = t(%q); print(t.num_rows, *t.drop(['big']).schema.types)", format, path)
		got, err = exec.Command(python, "-c", script).CombinedOutput()
		if want := "30000 timestamp[ns, tz=UTC] double int64 bool string string\n"; err != nil || string(got) != want {
			t.Errorf("pyarrow reads %s from the %s, want %s: %v", got, format, want, err)
		}
	}
}

// The planner holds 200,000 rows, and these are half as many again. One turbine is silent for the first half, and one for the second.
func TestAnExportOfStepsHasNoLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const seconds = 150_000
	for from := 0; from < seconds; from += 50_000 {
		var lines []string
		for i := from; i < from+50_000; i++ {
			lines = append(lines, fmt.Sprintf("m,turbine=always v=%d %d000", i, i), fmt.Sprintf("m,turbine=half%d v=1 %d000", i/(seconds/2), i))
		}
		c.write(lines...)
	}
	const statement = "SELECT count(v), max(v) FROM m WHERE time >= 0 AND time < 150000s GROUP BY time(1s), turbine"
	c.refuses(statement, "over 200000 rows")
	_, rows, err := readTable(api.CSV, c.askAs(api.CSV, statement).body)
	check(t, err)
	next := map[any]int{}
	for _, row := range rows {
		i := next[row[1]]
		want := fmt.Sprintf("[%d %s 0 <nil>]", i*1000, row[1])
		switch row[1] {
		case "always":
			want = fmt.Sprintf("[%d always 1 %d.0]", i*1000, i)
		case fmt.Sprint("half", i/(seconds/2)):
			want = fmt.Sprintf("[%d %s 1 1.0]", i*1000, row[1])
		}
		if next[row[1]]++; fmt.Sprint(row) != want {
			t.Fatalf("a row is %v, want %s", row, want)
		}
	}
	if len(rows) != 3*seconds {
		t.Errorf("it has %d rows", len(rows))
	}
	if got := c.ask("SELECT max(v) FROM m WHERE v > 0 AND time < 150000s GROUP BY time(1s), turbine fill(none)"); len(got.Series) != 3 {
		t.Errorf("with a condition, it got %.200s", spell(got))
	}
}

// The first table is too large to read at once, so only the last part finds that the range cuts a window of the second.
func TestATableInPartsSaysThatItLeavesOutAStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const minutes, turbines = 2100, 100
	for turbine := 0; turbine < turbines; turbine += 25 {
		var lines []string
		for i := range 25 * minutes {
			lines = append(lines, fmt.Sprintf("large,turbine=t%d v=1 %d", turbine+i%25, i/25*60_000))
		}
		c.write(lines...)
	}
	const last = minutes * 60_000
	c.write("old v=1 0", fmt.Sprintf("old v=1 %d", last+10_000), fmt.Sprintf("old v=2 %d", last+20_000), fmt.Sprintf("old v=3 %d", last+50_000))
	end := time.UnixMilli(last).Add(time.Hour)
	c.rollUp("old", "old_1m", time.Minute)
	c.awaitWhole("old_1m", end)
	c.expire("old", end.Add(48*time.Hour), end)
	r := c.askAs(api.CSV, fmt.Sprintf("SELECT mean(v) FROM large, old WHERE time >= 0 AND time < %dms GROUP BY time(1m), turbine fill(none)", last+30_000))
	if rows := strings.Count(r.body, "\n") - 1; rows != minutes*turbines+1 || !strings.Contains(r.header.Get(api.WarningHeader), "left out") {
		t.Errorf("it got %d and %d rows, with the warning %q", r.status, rows, r.header.Get(api.WarningHeader))
	}
}

// writeBulk writes a table of 48 MB that does not compress, in a file for each of its days.
func writeBulk(c cluster) {
	d := newDraws(0)
	for day := range 12 {
		var lines []string
		for i := range 500 {
			var text strings.Builder
			for range 500 {
				fmt.Fprintf(&text, "%016x", d.Uint64())
			}
			lines = append(lines, fmt.Sprintf("bulk s=%q,v=%d %d", text.String(), day, day*400*86_400_000+i))
		}
		c.write(lines...)
	}
}

func TestATableThatFailsMidwayDoesNotLookWhole(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	writeBulk(c)
	inParts := c.addReader(200_000)
	lost := c.list(t.Context(), "bulk", model.Span{Min: 11 * 400 * 86_400e9, Max: 1 << 62}).Files[0]
	lost.ID, lost.Shard = model.NewID(), "apart"
	lost.Key = c.writer.Folder() + "data/bulk/" + lost.ID.String() + ".parquet"
	described, _ := c.writer.Policy("bulk").Schema.Describe(nil) // Otherwise a query would begin by reading its names.
	_, err := c.writer.Commit(t.Context(), model.Change{ID: model.NewID(), Add: []model.File{lost}, Schemas: map[string]model.SchemaChange{"bulk": described}})
	check(t, err)
	inParts.answers("SELECT count(v) FROM bulk WHERE time < 1d", "bulk [0 500]")
	// The file is found missing only once some of the answer has come.
	holdBack := func() (release func()) {
		released := make(chan struct{})
		c.onGet.Store(new(func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, lost.Key) {
				select {
				case <-released:
				case <-r.Context().Done():
				}
			}
		}))
		return func() { close(released) }
	}
	for _, media := range everyMedia {
		release := holdBack()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, inParts.url+"/query?q=SELECT+s,v+FROM+bulk+WHERE+time>=0", nil)
		check(t, err)
		request.Header.Set("Accept", media)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		release()
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Contains(body, []byte(api.BrokenOff+"an object is gone")) {
			t.Fatalf("as %s it got %s and %d bytes that end in %q: %v", media, response.Status, len(body), body[max(0, len(body)-200):], err)
		}
		// A node that is killed gives no reason.
		unexplained, _, _ := bytes.Cut(body, []byte(api.BrokenOff))
		for _, kept := range [][]byte{body, unexplained} {
			if _, _, err := readTable(media, string(kept)); err == nil && media != "application/json" {
				t.Errorf("as %s, its %d bytes can be read", media, len(kept))
			}
		}
	}
	path := filepath.Join(t.TempDir(), "bulk.csv")
	check(t, os.WriteFile(path, []byte("older"), 0o600))
	release, ended := holdBack(), make(chan struct{})
	var status int
	var said string
	go func() {
		defer close(ended)
		status, said = exportWith(t, inParts, path, "SELECT s, v FROM bulk")
	}()
	eventually(t, func(context.Context) error {
		partial, _ := filepath.Glob(path + ".*.partial")
		if info, err := os.Stat(strings.Join(partial, "")); err != nil || info.Size() == 0 {
			return errors.New("no row has come")
		}
		return nil
	})
	release()
	<-ended
	left, _ := filepath.Glob(path + "*")
	if kept, _ := os.ReadFile(path); status != 1 || !strings.Contains(said, "broke off: an object is gone") || len(left) != 1 || string(kept) != "older" {
		t.Errorf("the command left %v, and ended with %d: %s", left, status, said)
	}
}

func TestAStatementThatFailsAfterSomeJSONWasSentEndsInItsError(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	writeBulk(c)
	for statement, phrase := range map[string]string{"SELECT s, exp(v * 70) FROM bulk": "infinite", "SELECT s, s, s FROM bulk": "over 128 MiB"} {
		if got := c.ask(statement); !strings.Contains(got.Error, phrase) {
			t.Errorf("%s\ngot the error %q", statement, got.Error)
		}
	}
	if r := c.send(http.MethodPost, "/query?chunked=true&chunk_size=100", "q=SELECT+s,s,s+FROM+bulk"); strings.Count(r.body, "\n") != 60 || strings.Contains(r.body, `"error"`) {
		t.Errorf("in chunks it got %d, and %d bytes", r.status, len(r.body))
	}
}

// A node's budget follows the heap of the whole process, so this does not run in parallel.
func TestStepsOfMorePointsThanFitInMemoryAreAnswered(t *testing.T) {
	need.Long(t)
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Memory: 256 << 20})
	for day := range 40 {
		var lines []string
		for i := range 500 {
			lines = append(lines, fmt.Sprintf("m,site=%c s=\"%08000d\",v=%d %d", "ba"[i%2*(day/20)], i, day, day*86_400_000+i))
		}
		c.write(lines...)
	}
	if r := c.askAs("application/json", "SELECT count(distinct(s)) FROM m GROUP BY site"); r.status != http.StatusTooManyRequests {
		t.Fatalf("all points fit at once: %d %.200s", r.status, r.body)
	}
	var a, b string
	for day := range 40 {
		a += fmt.Sprintf(" [%d %d]", day*86_400_000, day/20*250)
		b += fmt.Sprintf(" [%d %d]", day*86_400_000, 500-day/20*250)
	}
	const bySteps = "/query?db=grid&epoch=ms&q=SELECT+count(distinct(s))+FROM+m+WHERE+time>=0+AND+time<40d+GROUP+BY+time(1d),site"
	var answer reply
	eventually(t, func(context.Context) error { // The compactor's merges are in that heap too, until they end.
		if answer = c.send(http.MethodGet, bySteps, "", api.LinearizableHeader, "true"); answer.status == http.StatusTooManyRequests {
			return errors.New(answer.body)
		}
		return nil
	})
	if got, want := spell(c.resultOf(bySteps, answer)), "m map[site:a]"+a+"; m map[site:b]"+b; got != want {
		t.Errorf("got %.1000s\nwant %s", got, want)
	}
}

// stalledWriter takes nothing until it is told to.
type stalledWriter struct {
	stalled func()
	resume  chan struct{}
}

func (w stalledWriter) Write(p []byte) (int, error) {
	w.stalled()
	<-w.resume
	return len(p), nil
}

func TestAStalledExportHoldsNoCore(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := startClusterWith(t, keelson.Config{Role: model.Reader, Cores: 1})
	writeBulk(c)
	reader, err := client.New(client.Config{URLs: []string{c.url}})
	check(t, err)
	defer reader.Close()
	stalled, ended := make(chan struct{}), make(chan error)
	w := stalledWriter{sync.OnceFunc(func() { close(stalled) }), make(chan struct{})}
	go func() {
		_, err := reader.Export(t.Context(), "SELECT * FROM bulk", api.CSV, model.Freshness{Linearizable: true}, w)
		ended <- err
	}()
	select {
	case <-stalled:
	case err := <-ended:
		t.Fatal("it ended at once: ", err)
	}
	c.answers("SELECT count(v) FROM bulk", "bulk [0 6000]")
	close(w.resume)
	check(t, <-ended)
}
