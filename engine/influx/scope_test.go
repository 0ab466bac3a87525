package influx_test

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/patch"
	"github.com/tidewell-grid/keelson/model"
)

// scopingNode also takes a scope from the path, since these clusters have no credentials.
type scopingNode struct{ *keelson.Node }

func (n scopingNode) HandleScoped(pattern string, right model.Right, handler http.Handler) {
	n.Node.HandleScoped(pattern, right, handler)
	if pattern != "POST /query" {
		return
	}
	n.Node.HandleScoped("POST /within/{scope}/query", right, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var scope model.Scope
		if err := json.NewDecoder(hex.NewDecoder(strings.NewReader(r.PathValue("scope")))).Decode(&scope); err != nil {
			panic(err)
		}
		handler.ServeHTTP(w, r.WithContext(model.WithScope(r.Context(), scope)))
	}))
}

// within returns the server as a caller with a scope sees it.
func (s server) within(scope model.Scope) server {
	text, err := json.Marshal(scope)
	check(s.t, err)
	return server{s.t, s.url + "/within/" + hex.EncodeToString(text)}
}

// twins are a cluster with all points, and one that is sent only those of a scope. Both get every order.
type twins struct {
	all, own cluster
	scope    model.Scope
}

func (w twins) each(do func(cluster)) {
	do(w.all)
	do(w.own)
}

// write judges a line by its text, and so shares no code with the product.
func (w twins) write(database string, lines ...string) {
	for batch := range slices.Chunk(lines, 2500) {
		w.all.writeTo("db="+database, batch...)
		own := slices.DeleteFunc(slices.Clone(batch), func(line string) bool {
			series, _, _ := strings.Cut(line, " ")
			parts := strings.Split(series, ",")
			for name, value := range w.scope.Tags {
				if !slices.Contains(parts[1:], name+"="+value) {
					return true
				}
			}
			return len(w.scope.Tables) > 0 && !strings.HasPrefix(parts[0], "turbines")
		})
		if len(own) > 0 {
			w.own.writeTo("db="+database, own...)
		}
	}
}

// play has rollups, a delete, an expiry and late points. The site s0 also has a tag, a field, a type, a table and a database of its own.
func (w twins) play(d draws) {
	var first, late []reading
	for _, r := range d.readings() {
		if d.end().Sub(r.at) < 3*time.Hour && d.IntN(3) == 0 {
			late = append(late, r)
		} else {
			first = append(first, r)
		}
	}
	at := d.end().Add(-5 * time.Hour).UnixMilli()
	w.write("grid", linesOf("masts", slices.DeleteFunc(d.readings(), func(r reading) bool { return r.turbine < 5 }))...)
	w.write("grid", append(linesOf("turbines", first), fmt.Sprintf(`turbines,site=s0,turbine=t0,owner=secret price=7,wind="calm" %d`, at))...)
	w.write("secret", fmt.Sprintf("turbines_secret,site=s0 price=7 %d", at))
	w.all.answers("CREATE DATABASE planned", "")
	from := d.end().Add(-9 * time.Hour)
	edge := d.start.Add(3 * time.Hour)
	w.each(func(c cluster) {
		// A scope is told only in which windows points have expired. These make that the same as their instants.
		for _, at := range []int64{d.start.UnixNano(), edge.UnixNano() - 1} {
			line := fmt.Sprintf("turbines,site=%s,turbine=t1,vendor=v0 power=-100 %d", cmp.Or(w.scope.Tags["site"], "s1"), at)
			if r := c.offer("/write?db=grid", line); r.status != http.StatusNoContent {
				c.t.Fatal(r.body)
			}
		}
		check(c.t, c.setDetails("turbines", "fine", 5*time.Minute, &api.Details{Integral: []string{"power"}, States: []string{"state"}, Percentiles: []string{"power"}}, nil))
		c.rollUp("fine", "turbines_1h", time.Hour)
		c.rollUp("masts", "turbines_of_masts", time.Hour)
		c.awaitWhole("turbines_1h", d.end())
		c.awaitWhole("turbines_of_masts", d.end())
		c.delete("turbines", map[string]string{"turbine": "t4"}, model.Span{Min: from.UnixNano(), Max: from.Add(2*time.Hour).UnixNano() - 1})
		c.awaitWhole("turbines_1h", d.end())
		c.expire("turbines", edge.Add(time.Minute), edge)
		check(c.t, c.clearPolicy("turbines", "retention", ""))
		c.pauseRollup("turbines")
	})
	w.write("grid", linesOf("turbines", late)...)
}

// prying holds statements that look for what play has given to others.
var prying = []string{
	"SHOW DATABASES", "SHOW RETENTION POLICIES ON secret", "SHOW MEASUREMENTS", "SHOW MEASUREMENTS ON *.*", "SHOW MEASUREMENTS ON secret",
	"SHOW FIELD KEYS", "SHOW TAG KEYS", "SHOW SERIES", "SHOW TAG VALUES WITH KEY =~ /.*/", "SHOW SERIES WHERE price = '7'",
	"SHOW FIELD KEYS FROM turbines_1h", "SHOW SERIES FROM turbines_of_masts", "SHOW TAG KEYS FROM turbines_secret",
	"SELECT * FROM turbines_secret", "SELECT * FROM secret..turbines_secret", "SELECT * FROM turbines ORDER BY time DESC LIMIT 1",
	"SELECT last(*) FROM /.*/ GROUP BY *", "SELECT max(power) FROM turbines_of_masts", "SELECT max(power) FROM fine GROUP BY site",
	"SELECT count(power) FROM turbines WHERE site = 's0' OR site != 's0'", "SELECT count(power) FROM turbines WHERE site = 's0'",
	"SELECT count(power) FROM turbines WHERE price = ''", "SELECT count(power) FROM turbines GROUP BY * SLIMIT 1",
	"SELECT duration_in(state, 'run', 1m) FROM turbines", "SELECT integral(power, 1h) FROM turbines GROUP BY *", "SELECT percentile(power, 90), stddev(power) FROM turbines",
}

var modelScopes = []model.Scope{
	{Tables: []string{"turbines*"}, Tags: map[string]string{"site": "s1"}},
	{Tags: map[string]string{"site": "s2"}},
	{Tables: []string{"turbines", "turbines_secret"}},
	{Tags: map[string]string{"site": "s1", "vendor": "v0"}},
}

func saidIn(result client.InfluxResult) string { return fmt.Sprint(result.Error, result.Messages) }

func TestAScopedAnswerIsThatOfADatabaseWithOnlyTheScopesPoints(t *testing.T) {
	need.Long(t)
	for seed := range need.Seeds(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, d := twins{startClusterInMemory(t), startClusterInMemory(t), modelScopes[seed%uint64(len(modelScopes))]}, newDraws(seed)
			w.play(d)
			scoped, inParts, ownInParts := w.all.within(w.scope), w.all.addReader(2000).within(w.scope), w.own.addReader(2000)
			others := []server{w.all.server, w.all.within(model.Scope{Tags: map[string]string{"site": "s0"}})}
			statements, answered := slices.Clone(prying), 0
			for range 300 {
				statements = append(statements, d.statement())
			}
			for i, statement := range statements {
				others[i%2].ask(statement) // It leaves its own results in the caches.
				want, got := w.own.ask(statement), scoped.ask(statement)
				if wrong := difference(got, want); wrong != "" {
					t.Errorf("the scoped answer differs: %s\n%s", statement, wrong)
				}
				media := everyMedia[i%len(everyMedia)] // An answer that has begun to leave cannot move its range, with a scope or without.
				if wrong := inParts.differenceAs(media, statement, want); wrong != "" && wrong != ownInParts.differenceAs(media, statement, want) {
					t.Errorf("the scoped export differs: %s\n%s", statement, wrong)
				}
				if saidIn(got) != saidIn(want) {
					t.Errorf("the scoped message differs: %s\n got %s\nwant %s", statement, saidIn(got), saidIn(want))
				}
				answered += min(1, len(want.Series))
			}
			if answered < len(statements)/3 {
				t.Errorf("only %d of %d statements have rows", answered, len(statements))
			}
			if w.all.answers("SELECT count(price) FROM turbines", "turbines [0 1]"); len(w.all.ask("SHOW SERIES").Series[0].Values) <= turbineCount {
				t.Error("a caller with no scope is given the series of one")
			}
		})
	}
}

// A file of many sparse tags spells each series whole, and has no column for the scope's tag.
func TestAScopeHoldsAmongSparseTags(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	lines := []string{"m,farm=north,own=1 kw=1 1"}
	for i := range 2000 {
		lines = append(lines, fmt.Sprintf("m,farm=south,tag%d=1 kw=7 1", i), fmt.Sprintf("m,tag%d=north kw=7 1", i))
	}
	c.write(lines...)
	north := c.within(model.Scope{Tags: map[string]string{"farm": "north"}})
	north.answers("SELECT * FROM m", "m [1 north 1 1]")
	north.answers("SHOW TAG KEYS", "m [farm] [own]")
	north.answers("SHOW SERIES", "[m,farm=north,own=1]")
}

func TestARefusalTellsAScopeNoTimeOfAnothersPoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,farm=south kw=1 77777", "m,farm=north kw=1 100000", "m,farm=south kw=1 3333333", "m,farm=north kw=1 7200000")
	c.rollUp("m", "m_1h", time.Hour)
	c.awaitWhole("m_1h", time.Unix(3600, 0))
	c.expire("m", time.Unix(3660, 0), time.Unix(3600, 0))
	c.within(model.Scope{Tags: map[string]string{"farm": "north"}}).refuses("SELECT median(kw) FROM m", "from 1970-01-01T00:00:00Z to 1970-01-01T00:59:59.999999999Z")
}

// A file that holds both farms' points spans the times of both.
func TestTheTypeOfAFieldTellsAScopeNoTimeOfAnothersPoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write(`m,farm=north state="run",kw=1 1000`, "m,farm=south other=1 5000")
	north := c.within(model.Scope{Tags: map[string]string{"farm": "north"}})
	for _, from := range []string{"2s", "5s", "6s", "1000h"} {
		north.refuses("SELECT mean(state) FROM m WHERE time >= "+from, "is a string")
		north.answers("SELECT mean(other), mean(kw) FROM m WHERE time >= "+from, "")
	}
}

// The key of an adopted file or of another program's often has the name of its farm.
func TestAFileThatCannotBeReadIsNotNamedToAScope(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("sound,farm=north kw=1 1", "lost,farm=north kw=1 1", "mixed,farm=north kw=1 1")
	for _, table := range []string{"lost", "mixed"} {
		file := c.list(t.Context(), table, model.AllTime()).Files[0]
		file.ID, file.Index = model.NewID(), 0
		file.Key = "south/" + file.ID.String() + ".parquet"
		if table == "mixed" {
			file.Key, file.Meta = "south/"+file.ID.String()+".bin", nil
		}
		_, err := c.Commit(t.Context(), model.Change{ID: model.NewID(), Add: []model.File{file}})
		check(t, err)
	}
	ask := func(s server, statement string) reply {
		return s.send(http.MethodPost, "/query", "q="+url.QueryEscape(statement), "Keelson-Linearizable", "true")
	}
	north := c.within(model.Scope{Tags: map[string]string{"farm": "north"}})
	for _, statement := range []string{"SELECT sum(kw) FROM lost", "SELECT kw FROM lost", "SHOW SERIES FROM lost", "SELECT sum(kw) FROM mixed"} {
		all, scoped := ask(c.server, statement), ask(north, statement)
		if !strings.Contains(all.body, "south/") || scoped.status != all.status || !strings.Contains(scoped.body, "error") || strings.Contains(scoped.body, "south") {
			t.Errorf("%s: with no scope %d %s, and with one %d %s", statement, all.status, all.body, scoped.status, scoped.body)
		}
	}
}

func TestAScopesShowReadsOnlyTheTablesThatItNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("own,farm=north kw=1 1", "others,farm=south kw=1 1")
	onGet := func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/others/") {
			t.Errorf("the reader asks for %s", r.URL.Path)
		}
	}
	c.onGet.Store(&onGet)
	north := c.within(model.Scope{Tags: map[string]string{"farm": "north"}})
	north.answers("SHOW SERIES FROM own", "[own,farm=north]")
	north.answers("SHOW FIELD KEYS FROM /own/", "own [kw float]")
	north.answers("SELECT sum(kw) FROM /own/", "own [0 1]")
}

func TestADeleteOfOneSeriesCastsNoDoubtOnTheNamesOfAnother(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m,turbine=t1 kw=1 1", "m,turbine=t2 kw=1 1", "m,turbine=t2 kw=1 3000000", "m,turbine=t3 kw=1 7200000")
	c.rollUp("m", "m_1h", time.Hour)
	c.awaitWhole("m_1h", hour(1))
	c.expire("m", hour(1).Add(time.Minute), hour(1))
	c.deleteT1("m", time.Second, "keep")
	own := c.within(model.Scope{Tags: map[string]string{"turbine": "t2"}})
	own.answers("SHOW SERIES", "[m,turbine=t2]")
	own.answers("SHOW SERIES WHERE time > 55m", "")
	own.refuses("SHOW SERIES WHERE time > 10m AND time < 20m", "cuts the window")
	c.answers("SHOW SERIES WHERE turbine != 't1'", "[m,turbine=t2] [m,turbine=t3]")
	c.refuses("SHOW SERIES", "may also count points that were deleted")
}

func TestATableThatDoesNotExistIsInNoWrongPlace(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("m kw=1 1")
	c.answers("SELECT kw FROM grid.weekly.unknown", "")
	c.refuses("SELECT kw FROM grid.weekly.m", "it was written to")
}

func TestTheModelOfScopesCatchesPlantedBugs(t *testing.T) {
	need.Long(t)
	t.Parallel()
	for name, plant := range map[string][3]string{
		"scopes share results":          {"../internal/reading/scope.go", "a.scopeKey + key", "key"},
		"scopes share series":           {"../internal/names/index.go", "key := scope.SeriesKey()", `key := ""`},
		"a condition widens the scope":  {"../internal/reading/scope.go", "return nil, false", "return asked, true"},
		"the schema names all columns":  {"../internal/names/schema.go", "if confinesSeries(snapshot) {", "if false {"},
		"a rollup goes by its own name": {"../internal/query/scope.go", "return s.has(source)", "return s.scope.HasTable(table)"},
	} {
		t.Run(name, func(t *testing.T) {
			p := patch.New(t)
			p.Replace(plant[0], plant[1], plant[2])
			if output := p.Test("-run=TestAScopedAnswerIsThatOf/seed_0$"); !strings.Contains(output, "the scoped answer differs") {
				t.Errorf("it went unnoticed:\n%.2000s", output)
			}
		})
	}
}

// BenchmarkScope asks about a farm of 100 turbines, by a condition and by a scope. Another farm has a field of its own,
// so the scope's names are sought in every file. It counts the requests of the first statement of each kind.
func BenchmarkScope(b *testing.B) {
	for _, turbines := range []int{200, fleet} {
		for _, panel := range [][2]string{
			{"panel", "SELECT mean(power) FROM m WHERE time >= 0 AND time < 1h%s GROUP BY time(10m), turbine"},
			{"values", "SHOW TAG VALUES FROM m WITH KEY = turbine WHERE time >= 0%s"},
		} {
			b.Run(fmt.Sprint(turbines, "/", panel[0], "/condition"), func(b *testing.B) {
				benchmarkFarm(b, turbines, model.Scope{}, fmt.Sprintf(panel[1], " AND farm = 'f1'"))
			})
			b.Run(fmt.Sprint(turbines, "/", panel[0], "/scope"), func(b *testing.B) {
				benchmarkFarm(b, turbines, model.Scope{Tags: map[string]string{"farm": "f1"}}, fmt.Sprintf(panel[1], ""))
			})
		}
	}
}

func benchmarkFarm(b *testing.B, turbines int, scope model.Scope, statement string) {
	c := startCluster(b)
	for minute := range 60 {
		lines := []string{fmt.Sprintf("m,farm=f0,turbine=t0 price=1 %d", minute*60_000)}
		for n := range turbines {
			lines = append(lines, fmt.Sprintf("m,farm=f%d,turbine=t%d power=%d.25 %d", n/100, n, n, minute*60_000))
		}
		c.write(lines...)
	}
	reader := c.within(scope)
	if got := reader.ask(statement); len(got.Series) == 0 {
		b.Fatal(got.Error)
	}
	gets := c.gets.Load()
	for b.Loop() {
		reader.send(http.MethodPost, "/query?epoch=ms", "q="+url.QueryEscape(statement))
	}
	b.ReportMetric(float64(gets), "cold-GETs")
}
