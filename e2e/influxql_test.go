package e2e_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/sample"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/model"
)

// influxUser is what a user of InfluxDB's tools is told of a reader. The tokens and the authority are empty without TLS.
type influxUser struct {
	cluster
	host, port, authority string
	reading, ingesting    string
}

func withAndWithoutTLS(t *testing.T, test func(*testing.T, influxUser)) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := influxUser{cluster: start(t, local.Config{Writers: 1, Readers: 1, TLS: secure})}
			u.host, u.port, _ = net.SplitHostPort(u.Nodes(model.Reader)[0].Listen)
			if secure {
				u.authority = filepath.Join(u.Credentials(identity.AdminDir), "ca.crt")
				u.reading, u.ingesting = u.issue("token", "analyst", "--right", "read"), u.issue("token", "gateway", "--right", "ingest")
			}
			test(t, u)
		})
	}
}

// catchUp returns once the reader has all that was saved.
func (u influxUser) catchUp() { u.files("wind", u.Nodes(model.Reader)...) }

func TestTheInfluxShell(t *testing.T) {
	program := need.Program(t, "influx")
	withAndWithoutTLS(t, func(t *testing.T, u influxUser) {
		shell := func(token, commands string) outcome {
			return run(t, []string{"HOME=" + t.TempDir(), "SSL_CERT_FILE=" + u.authority, "INFLUX_USERNAME=any", "INFLUX_PASSWORD=" + token},
				program, "-host", u.host, "-port", u.port, fmt.Sprint("-ssl=", u.authority != ""), "-database", "grid", "-format", "csv", "-execute", commands)
		}
		shell(u.ingesting, "CREATE DATABASE grid\nINSERT wind,turbine=a power=1.5 1000000000\nINSERT wind,turbine=b power=2.5 2000000000").expect(t, 0)
		u.catchUp()
		shell(u.reading, "USE grid\nSHOW TAG VALUES WITH KEY = turbine").expect(t, 0, "wind,turbine,a\nwind,turbine,b")
		shell(u.reading, "precision rfc3339\nSELECT last(power), turbine FROM wind").expect(t, 0, "wind,1970-01-01T00:00:02Z,2.5,b")
		shell(u.reading, "DROP MEASUREMENT wind").expect(t, 1, "keelson drop")
		if u.authority != "" {
			shell(u.ingesting, "SELECT * FROM wind").expect(t, 1, "needs the read right")
			shell("forged", "SELECT * FROM wind").expect(t, 1)
		}
	})
}

// pythonSession is given the host, the port, the authority, a token and then one statement of Python.
const pythonSession = `import sys, influxdb
host, port, authority, token, statement = sys.argv[1:]
db = influxdb.InfluxDBClient(host, int(port), "any", token, "grid", ssl=bool(authority), verify_ssl=authority)
exec(statement)`

func TestInfluxDBsPythonClient(t *testing.T) {
	program := need.Program(t, "influxdb-python")
	withAndWithoutTLS(t, func(t *testing.T, u influxUser) {
		python := func(token, statement string) outcome {
			return run(t, []string{"HOME=" + t.TempDir()}, program, "-c", pythonSession, u.host, u.port, u.authority, token, statement)
		}
		python(u.ingesting, `db.create_database("grid"); db.write_points([
			{"measurement": "wind", "tags": {"turbine": t}, "time": n, "fields": {"power": n}} for n, t in enumerate("aab")], "s")`).expect(t, 0)
		u.catchUp()
		for statement, want := range map[string]string{
			`print(db.ping(), db.get_list_database(), db.get_list_measurements())`:                                     "1.8.10 [{'name': 'grid'}] [{'name': 'wind'}]",
			`print(*db.query("SELECT power FROM wind WHERE turbine = $t", bind_params={"t": "b"}, epoch="s")["wind"])`: "{'time': 2, 'power': 2}",
			`print([len(list(c["wind"])) for c in db.query("SELECT * FROM wind", chunked=True, chunk_size=2)])`:        "[2, 1]",
		} {
			python(u.reading, statement).expect(t, 0, want)
		}
		python(u.reading, `db.drop_database("grid")`).expect(t, 1, "keelson drop")
	})
}

func TestTheQueryCommandTakesInfluxQL(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Writers: 1, TLS: true})
	c.check(c.postLines(c.ctx(), c.leader(), "wind,turbine=a power=9007199254740993i 1000000000"))
	c.try("query", "SELECT max(power) FROM wind GROUP BY turbine", "--linearizable").
		expect(t, 0, "wind turbine=a", "1970-01-01T00:00:01Z  9007199254740993", "1 row (index", "linearizable")
	c.try("query", "SHOW MEASUREMENTS", "--json").expect(t, 0, `"values":[["wind"]]`)
	c.try("query", "SELECT FROM").expect(t, 1, "error parsing query")
	c.try("query", "DELETE FROM wind").expect(t, 1, "keelson delete")
	c.try("query", "wind").expect(t, 2, "a table and a field")
	c.try("query", "SELECT * FROM wind", "--every", "1m").expect(t, 2, "put them in the statement")
	dir := t.TempDir()
	c.try("query", "SELECT * FROM wind", "--out", dir+"/wind.CSV").expect(t, 0, "Wrote ", "wind.CSV (index")
	if got, err := os.ReadFile(dir + "/wind.CSV"); string(got) != "time,power,turbine\n1970-01-01T00:00:01Z,9007199254740993,\"a\"\n" {
		t.Errorf("the file has %q: %v", got, err)
	}
	c.try("query", "SELECT * FROM wind", "--out", dir+"/wind.xlsx").expect(t, 2, ".csv or .parquet")
	c.try("query", "SELECT * FROM wind", "--out", dir+"/none/wind.csv").expect(t, 1, "no such file or directory")
	c.try("query", "wind", "power", "--out", dir+"/wind.csv").expect(t, 2, "takes InfluxQL")
}

// The sample's raw points have partly expired, and one of its turbines is erased.
func TestEachQueryOfTheDashboardShowsTheSampleData(t *testing.T) {
	need.Long(t)
	t.Parallel()
	c := start(t, local.Config{Writers: 1, Readers: 1, Compactors: 1})
	seeded, err := sample.Seed(c.ctx(), c.client(), local.URLs(c.Nodes(model.Writer)))
	c.check(err)
	reader := c.Nodes(model.Reader)[0]
	c.files("turbines", reader)

	source, err := os.ReadFile("../deploy/grafana/datasource.yaml")
	c.check(err)
	setting := func(name string) string { return string(regexp.MustCompile(name + `: (.*)`).FindSubmatch(source)[1]) }
	var dashboard struct {
		Templating struct {
			List []struct{ Name, Query string }
		}
		Panels []struct{ Targets []struct{ Query string } }
	}
	text, err := os.ReadFile("../deploy/grafana/turbines.json")
	c.check(err)
	c.check(json.Unmarshal(text, &dashboard))

	now := time.Now()
	variables := []string{"$__interval", setting("timeInterval"), "$timeFilter", fmt.Sprintf("time >= %dms and time <= %dms", now.Add(-30*time.Minute).UnixMilli(), now.UnixMilli())}
	ask := func(query string) []client.InfluxSeries {
		form := url.Values{"q": {strings.NewReplacer(variables...).Replace(query)}}
		request, err := http.NewRequestWithContext(c.ctx(), setting("httpMode"), reader.URL()+"/query?epoch=ms&db="+setting("dbName"), strings.NewReader(form.Encode()))
		c.check(err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set(setting("httpHeaderName1"), setting("httpHeaderValue1"))
		response, err := c.HTTP.Do(request)
		c.check(err)
		defer response.Body.Close()
		var answer struct{ Results []client.InfluxResult }
		if c.check(json.NewDecoder(response.Body).Decode(&answer)); len(answer.Results) != 1 || len(answer.Results[0].Series) == 0 {
			t.Fatalf("%s got %s and %v", query, response.Status, answer)
		}
		if strings.Contains(fmt.Sprint(answer), seeded.Erased) {
			t.Errorf("%s names the erased turbine", query)
		}
		return answer.Results[0].Series
	}
	for _, variable := range dashboard.Templating.List {
		var values []string
		for _, row := range ask(variable.Query)[0].Values {
			values = append(values, row[1].(string))
		}
		if want := map[string]int{"site": 1, "turbine": 40}[variable.Name]; len(values) != want {
			t.Errorf("$%s has the values %q, want %d", variable.Name, values, want)
		}
		variables = append(variables, "$"+variable.Name, "("+strings.Join(values, "|")+")")
	}
	for _, panel := range dashboard.Panels {
		for _, series := range ask(panel.Targets[0].Query) {
			filled := map[int]bool{}
			for _, row := range series.Values {
				for column, value := range row {
					filled[column] = filled[column] || value != nil
				}
			}
			for column, name := range series.Columns {
				if !filled[column] {
					t.Errorf("%s has no value of %s for %v", panel.Targets[0].Query, name, series.Tags)
				}
			}
		}
	}
}

// The release kept no schema, so the names of its rows must come from the files, both before and after the upgrade is finished.
func TestInfluxQLReadsWhatTheFourthReleaseWrote(t *testing.T) {
	t.Parallel()
	b := fromLevel(t, level.Four)
	c := start(t, local.Config{Binary: b.released, Writers: 1})
	writer := c.leader()
	c.check(c.postLines(c.ctx(), writer, "wind,retired=yes once=true,count=7i 0"))
	for day := range 40 {
		c.check(c.postLines(c.ctx(), writer, fmt.Sprintf(`wind,turbine=a power=0.5,state="run" %d`, time.Duration(1+day)*24*time.Hour)))
	}
	c.check(c.postLines(c.ctx(), writer, `old,turbine=gone power=1.5,energy=9007199254740993i,state="run" 0`))
	c.check(c.postLines(c.ctx(), writer, "kept x=1i,ok=true 1\nkept x=2.75,ok=false 2"))
	c.keelson("policy", "rollup", "kept", "--into", "kept_1h", "--window", "1h")
	c.eventually("the rollup is made", func(context.Context) error { return c.try("query", "kept_1h", "x").is(0, "3.75") })
	c.check(c.postLines(c.ctx(), writer, "old_mix energy=1i 1\nold_mix energy=2.75 2"))
	for _, table := range []string{"old", "old_mix"} {
		c.keelson("policy", "rollup", table, "--into", table+"_1h", "--window", "1h")
		c.keelson("policy", "retention", table, "30d", "--yes")
	}
	c.eventually("the raw points have expired", func(context.Context) error {
		if files := append(c.files("old"), c.files("old_mix")...); len(files) > 0 {
			return fmt.Errorf("%s is left", files[0].Key)
		}
		return nil
	})
	c.convert(b)

	answers := map[string]string{
		"SELECT * FROM wind LIMIT 1":                                `["time","count","once","power","retired","state","turbine"],"values":[["1970-01-01T00:00:00Z",7,true,null,"yes",null,null]]`,
		"SELECT * FROM wind WHERE time = 40d":                       `["time","count","once","power","retired","state","turbine"]`,
		"SELECT count(power) FROM wind WHERE time = 40d GROUP BY *": `{"retired":"","turbine":"a"}`,
		"SHOW FIELD KEYS FROM kept":                                 `[["ok","boolean"],["x","float"],["x","integer"]]`,
		"SELECT sum(*), max(ok) FROM kept":                          `[["1970-01-01T00:00:00Z",3.75,true]]`,
		"SELECT sum(energy) FROM old_mix":                           `[["1970-01-01T00:00:00Z",3.75]]`,
		"SHOW FIELD KEYS FROM wind":                                 `[["count","integer"],["once","boolean"],["power","float"],["state","string"]]`,
		"SHOW FIELD KEYS FROM old":                                  `[["energy","integer"],["power","float"],["state","string"]]`,
		"SELECT sum(*), count(state) FROM old GROUP BY *":           `{"turbine":"gone"},"columns":["time","sum_energy","sum_power","count"],"values":[["1970-01-01T00:00:00Z",9007199254740993,1.5,1]]`,
	}
	ask := func() {
		t.Helper()
		for statement, want := range answers {
			c.try("query", statement, "--json").expect(t, 0, want)
		}
		c.try("query", "SELECT power FROM wind WHERE time > 35d AND once != 'x'").expect(t, 0, "0 rows")
		c.try("query", "SELECT last(power) FROM old").expect(t, 1, "first and last")
	}
	ask()
	c.keelson("upgrade", "finish", "--yes")
	c.check(c.postLines(c.ctx(), writer, "wind,turbine=b power=2 5"))
	ask()
}
