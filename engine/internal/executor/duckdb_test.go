package executor

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestDuckDBReadsTheFiles(t *testing.T) {
	need.Program(t, "duckdb")
	n := newFakeNode()
	expect := func(table, want string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "file.parquet")
		if err := os.WriteFile(path, n.Objects[n.FilesOf(table, model.AllTime())[0].Key], 0o600); err != nil {
			t.Fatal(err)
		}
		command := exec.Command("duckdb", "-csv", "-nullvalue", "", "-c", "select * replace (epoch_us(time) as time) from '"+path+"'")
		got, err := command.CombinedOutput()
		if err != nil || strings.ReplaceAll(string(got), "\r", "") != want {
			t.Errorf("%v\n got %s\nwant %s", err, got, want)
		}
	}
	n.MustWrite(t, `m,site=b on=true,count=-2i,big=18446744073709551615u,note="hi" 2000`+"\nm,site=a power=1.5 1000\nm power=2i 3000")
	expect("m", `time,site,big,count,note,on,power,power::integer
3,,,,,,,2
1,a,,,,,1.5,
2,b,18446744073709551615,-2,hi,true,,
`)
	n.MustWrite(t, "w,site=a power=1 1000\nw,site=a power=9 2000")
	n.MustWrite(t, "w,site=a power=3 2000")
	n.MustRewrite(t, n.FilesOf("w", model.AllTime()))
	expect("w", "time,site,power,_version\n1,a,1.0,2\n2,a,3.0,3\n")
	n.MustRollUp(t, model.RollupTask{Table: "w", Into: "r", Window: 10_000, Span: model.AllTime()})
	expect("r", "time,site,power_count,power_sum,power_min,power_max\n0,a,2,4.0,1.0,3.0\n")
}

const wholeMicroseconds = "set variable whole_microseconds = true"

// askDuckDB runs a query after the documented script.
func askDuckDB(t *testing.T, n *fakeNode, table, query string, settings ...string) string {
	out, err := runDuckDB(t, n, table, query, settings...)
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return out
}

func runDuckDB(t *testing.T, n *fakeNode, table, query string, settings ...string) (string, error) {
	folder, files := t.TempDir(), n.FilesOf(table, model.AllTime())
	for i := range files {
		body := n.Objects[files[i].Key]
		if files[i].Key = filepath.Base(files[i].Key); os.WriteFile(filepath.Join(folder, files[i].Key), body, 0o600) != nil {
			t.Fatal("cannot write to", folder)
		}
	}
	listing, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(&api.ListFilesResponse{Files: api.FilesOf(files)})
	if err != nil || os.WriteFile(filepath.Join(folder, "listing.json"), listing, 0o600) != nil {
		t.Fatal("cannot write the listing", err)
	}
	variables := fmt.Sprintf("set variable listing = '%s/listing.json'; set variable folder = '%[1]s/'", folder)
	out, err := exec.Command("duckdb", "-csv", "-noheader", "-nullvalue", "", "-c", strings.Join(append(settings, variables), "; "), "-c", ".read ../../../docs/points.sql", "-c", query).CombinedOutput()
	return strings.ReplaceAll(string(out), "\r", ""), err
}

func TestTheDocumentedScriptSaysThatAListingHasNoFiles(t *testing.T) {
	need.Program(t, "duckdb")
	if out, err := runDuckDB(t, newFakeNode(), "m", "from points('power')"); err == nil || !strings.Contains(out, "the listing has no files") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestTheDocumentedScriptGivesKeelsonsAnswer(t *testing.T) {
	need.Program(t, "duckdb")
	n, random := nodeAtLevel6(), rand.New(rand.NewPCG(1, 2))
	hide := func(table string) {
		for i := range n.Files {
			if file := &n.Files[i]; file.Table == table {
				file.Expired = []model.Span{{Min: 0, Max: 4999}}
				file.PendingDeletes = append(file.PendingDeletes,
					model.Delete{ID: model.NewID(), Span: model.AllTime(), Tags: map[string]string{"turbine": "t1"}},
					model.Delete{ID: model.NewID(), Span: model.Span{Min: 10_000, Max: 14_999}, Tags: map[string]string{"site": "", "turbine": "t2"}},
					model.Delete{ID: model.NewID(), Span: model.Span{Min: 15_000, Max: 19_999}, Striping: model.Striping{Tag: "turbine", Stripes: 0xF0F0F0F0F0F0F0F0}})
			}
		}
	}
	for write := range 12 {
		var text string
		for range 200 {
			text += fmt.Sprintf("m%s,turbine=t%d %s=%d %d\n", []string{"", ",site=s1"}[random.IntN(2)], random.IntN(12),
				[]string{"power", "wind"}[random.IntN(2)], random.IntN(1000), 1000*random.IntN(25))
		}
		switch n.MustWrite(t, text); write {
		case 4:
			n.MustRewrite(t, []model.File{n.Files[0], n.Files[3]})
		case 8:
			hide("m")
		}
	}
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 5000, Span: model.AllTime()})
	hide("r")
	for table, query := range map[string]string{
		"m": "count(power), sum(power)::int, min(power)::int, max(power)::int from points('power')",
		"r": "sum(power_count), sum(power_sum)::int, min(power_min)::int, max(power_max)::int from visible",
	} {
		rows, err := n.Query(&api.QueryRequest{Table: table, Field: "power", GroupBy: []string{"turbine", "site"}})
		var want string
		for _, r := range rows {
			want += fmt.Sprintf("%s,%s,%d,%v,%v,%v\n", r.Tags["site"], r.Tags["turbine"], r.Count, r.Sum, r.Min, r.Max)
		}
		if got := askDuckDB(t, n, table, "select site, turbine, "+query+" group by all order by all nulls first"); err != nil || got != want || len(rows) < 20 {
			t.Errorf("%s: %v\n got %s\nwant %s", table, err, got, want)
		}
	}
}

func TestTheDocumentedScriptReadsAFieldWhateverItsColumnIsCalled(t *testing.T) {
	need.Long(t)
	need.Program(t, "duckdb")
	const tags = "m,site=a,turbine=t1 "
	for name, c := range map[string]struct {
		writes []string
		// then changes the files.
		then        func(*fakeNode)
		field, want string
	}{
		"a deleted value of another type": {writes: []string{tags + "kw=9007199254740993i 1000\nm,site=a,turbine=test kw=1.5 1000"}, field: "kw", want: "1,9007199254740993\n", then: func(n *fakeNode) {
			n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Span: model.AllTime(), Tags: map[string]string{"turbine": "test"}}}
			n.MustRewrite(t, n.Files[:1])
		}},
		"a version that is in two files": {writes: []string{tags + "kw=1i 1000"}, field: "kw", want: "1,1\n", then: func(n *fakeNode) {
			twin := n.Files[0]
			twin.Key += ".parquet"
			n.Files, n.Objects[twin.Key] = append(n.Files, twin), n.Objects[n.Files[0].Key]
		}},
		"a float that was corrected": {writes: []string{tags + "kw=1.5 1000\n" + tags + "kw=1u 2000", tags + "kw=9007199254740994i 1000"}, field: "kw", want: "2,9007199254740995\n"},
		"a float and a string that were corrected": {writes: []string{tags + "kw=1.5 1000\n" + tags + `kw="x" 2000`, tags + "kw=9007199254740993i 1000\n" + tags + "kw=2i 2000"},
			field: "kw", want: "2,9007199254740995\n"},
		"a float whose delete is pending": {writes: []string{tags + "kw=9007199254740993i 1000\nm,site=a,turbine=test kw=1.5 1000"}, field: "kw", want: "1,9007199254740993\n", then: func(n *fakeNode) {
			n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Span: model.AllTime(), Tags: map[string]string{"turbine": "test"}}}
		}},
		"two types in one file": {writes: []string{tags + "kw=1i 1000\n" + tags + "kw=1.5 2000"}, field: "kw", want: "2,2.5\n"},
		"beside fields of many types": {writes: []string{tags + "kw=1i,a=1,b=1,c=1i,d=true 1000\n" + tags + `kw=2i,a="x",b=true,c=1u,d="x" 2000` + "\n" + tags + "c=true 3000", tags + `a=1u,b="x",c=1.5,d=1i 4000`},
			field: "kw", want: "2,3\n"},
		"a string that was corrected": {writes: []string{tags + "kw=9i 1000", tags + `kw="n/a" 2000`, tags + "kw=10i 2000"}, field: "kw", want: "2,19\n"},
		"a string over a number":      {writes: []string{tags + "kw=9i 1000\n" + tags + "kw=5i 2000", tags + `kw="n/a" 2000`}, field: "kw", want: "1,9\n"},
		"series that differ in any tag": {writes: []string{"m,host=a kw=1i 1000\nm,host=b kw=2i 1000\nm,Host=b kw=4i 1000\nm,host=c kw=8i 1000"}, field: "kw", want: "3,7\n", then: func(n *fakeNode) {
			n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Span: model.AllTime(), Tags: map[string]string{"host": "c"}}}
		}},
		"no tags":                   {writes: []string{"m kw=1i,_tags=5 1000", "m kw=2i 1000"}, field: "kw", want: "1,2\n"},
		"names that differ in case": {writes: []string{tags + "kw=1i 1000", tags + "kW=5i 2000", tags + "kw=2i,kW=7i 3000"}, field: "kw::2", want: "2,3\n"},
		"the script's own names":    {writes: []string{tags + "kw=1i,_version=9i,r=1,filename=1,_row=1 1000", tags + "kw=2i,_version=1i 1000"}, field: "kw", want: "1,2\n"},
	} {
		n := nodeAtLevel6()
		for _, text := range c.writes {
			n.MustWrite(t, text)
		}
		if c.then != nil {
			c.then(n)
		}
		if got := askDuckDB(t, n, "m", fmt.Sprintf(`select count(%q), sum(%[1]q) from points('%[1]s')`, c.field)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestTheDocumentedScriptFindsARollupsBoundsThatNoDoubleHolds(t *testing.T) {
	need.Program(t, "duckdb")
	for values, want := range map[string]string{
		"0i 1799244000123456789i":                        "0,1799244000123456789",
		"-9223372036854775807i 5i 18446744073709551615u": "-9223372036854775807,18446744073709551615",
		"9007199254740993i":                              "9007199254740993,9007199254740993",
	} {
		n := newFakeNode()
		for i, value := range strings.Fields(values) {
			n.MustWrite(t, fmt.Sprintf("m,site=a,turbine=t1 at=%s %d", value, 5000*i))
		}
		n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 5000, Span: model.AllTime()})
		if got := askDuckDB(t, n, "r", fmt.Sprintf("select (min(at_min)::double, max(at_max)::double) = (%s)::struct(a double, b double) from visible", want)); got != "true\n" {
			t.Errorf("%s: the bounds are %s", values, askDuckDB(t, n, "r", "select min(at_min), max(at_max) from visible"))
		}
	}
}

func TestTheDocumentedScriptGivesARollupsLargeIntegerBoundsExactly(t *testing.T) {
	need.Program(t, "duckdb")
	for values, want := range map[string]string{
		"1i 9007199254740993i":                           "1,9007199254740993\n",
		"-9223372036854775807i 5i 18446744073709551615u": "-9223372036854775807,18446744073709551615\n",
		"2.0 9007199254740993i":                          "2,9007199254740993\n",
		"1.5 1e300 9007199254740993i":                    "1.5,1e+300\n",
		"1i 2i":                                          "1.0,2.0\n",
	} {
		n := newFakeNode()
		for i, value := range strings.Fields(values) {
			n.MustWrite(t, fmt.Sprintf("m at=%s %d", value, 5000*i))
			n.MustRollUp(t, model.RollupTask{Table: "m", Into: "one", Window: 5000, Span: model.Span{Min: 5000 * int64(i), Max: 5000 * int64(i)}})
			n.Files[len(n.Files)-1].Table = "apart"
		}
		n.MustRollUp(t, model.RollupTask{Table: "m", Into: "together", Window: 5000, Span: model.AllTime()})
		for _, table := range []string{"apart", "together"} {
			if got := askDuckDB(t, n, table, "select min(at_min), max(at_max) from visible"); got != want {
				t.Errorf("%s, in files %s: the bounds are %s", values, table, got)
			}
		}
	}
}

func TestTheDocumentedScriptGivesAFieldTheTypeOfItsLastValues(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, `m state=0,kw="n/a",both=1 1000`+"\n"+`m state="a",kw=9,both="x" 2000`)
	n.MustWrite(t, `m state="b",kw=10 1000`)
	for field, want := range map[string]string{"state": "2,2,b\n", "kw": "2,2,10.0\n", "both": "2,1,1.0\n"} {
		if got := askDuckDB(t, n, "m", fmt.Sprintf("select count(*), count(%q), max(%[1]q) from points('%[1]s')", field)); got != want {
			t.Errorf("%s: got %s, want %s", field, got, want)
		}
	}
}

func TestTheDocumentedScriptTakesNoTagOrFieldForANameOfItsOwn(t *testing.T) {
	need.Long(t)
	need.Program(t, "duckdb")
	names := strings.SplitSeq("filename,FileName,keelson file,file_row_number,file_index,rowid,field,name,path,index,files,h,r,tags,_filled,_overwritten,digits,first,label,value,text,mark,crc,byte,_tag", ",")
	for name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newFakeNode()
			n.MustWrite(t, strings.ReplaceAll("t,N=a kw=1 1000\nt,N=b kw=2 1000\nt,N=c kw=4 1000\nf N=1 1000\nf N=2 2000\nf kw=1 3000", "N", strings.ReplaceAll(name, " ", `\ `)))
			for i := range n.Files {
				n.Files[i].PendingDeletes = []model.Delete{{ID: model.NewID(), Span: model.AllTime(), Tags: map[string]string{name: "c"}, Striping: model.Striping{Tag: name, Stripes: model.StripeOf("c")}}}
			}
			if got := askDuckDB(t, n, "t", fmt.Sprintf("select (select sum(kw) from visible where %q != 'a'), sum(kw) from points('kw')", name)); got != "2.0,3.0\n" {
				t.Errorf("as a tag: %s", got)
			}
			if got := askDuckDB(t, n, "f", fmt.Sprintf("select count(*), sum(%q) from points('%[1]s')", name)); got != "2,3.0\n" {
				t.Errorf("as a field: %s", got)
			}
		})
	}
}

func TestTheDocumentedScriptTellsPointsOfOneMicrosecondApart(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, "m power=1 1001")
	n.MustWrite(t, "m power=1 1002")
	n.MustWrite(t, "m power=5 1002")
	for range 2 {
		if got := askDuckDB(t, n, "m", "select count(*), sum(power) from points('power')"); got != "2,6.0\n" {
			t.Errorf("%d files give %s", len(n.Files), got)
		}
		n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	}
}

func TestTheDocumentedScriptGuessesNoNanosecondsOfAnOldFile(t *testing.T) {
	need.Program(t, "duckdb")
	const count = "select count(*), sum(power) from points('power')"
	for name, c := range map[string]struct {
		old, later string
		deleted    *model.Span
		// want is empty if the script must fail.
		want string
	}{
		"a near neighbour":                {old: "m power=1 1001\nm power=1 5000", later: "m power=1 1002"},
		"a correction":                    {old: "m power=1 1000\nm power=1 5000", later: "m power=4 1000"},
		"a delete within a microsecond":   {old: "m power=1 1001\nm power=1 5000", later: "m power=1 9000", deleted: &model.Span{Min: 1002, Max: 3999}},
		"another microsecond":             {old: "m power=1 1001\nm power=1 5000", later: "m power=1 2001", want: "3,3.0\n"},
		"another series":                  {old: "m power=1 1001\nm power=1 5000", later: "m,site=a power=1 1001", want: "3,3.0\n"},
		"files that share no nanosecond":  {old: "m power=1 1001", later: "m power=1 1002", want: "2,2.0\n"},
		"a delete of a whole microsecond": {old: "m power=1 1001\nm power=1 5000", later: "m power=1 9000", deleted: &model.Span{Min: 1000, Max: 1999}, want: "2,2.0\n"},
	} {
		n := withOldFile(t, c.old, c.later)
		if c.deleted != nil {
			n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Span: *c.deleted}}
		}
		got, err := runDuckDB(t, n, "m", count)
		if refused := err != nil && strings.Contains(got, filepath.Base(n.Files[0].Key)+" is an old file"); c.want == "" && !refused || c.want != "" && got != c.want {
			t.Errorf("%s: got %s and %v", name, got, err)
		}
	}
}

func TestTheDocumentedScriptTakesTheWordThatOldTimesAreWholeMicroseconds(t *testing.T) {
	need.Program(t, "duckdb")
	n := withOldFile(t, "m power=1 1000\nm power=1 5000", "m power=4 1000\nm power=8 5001")
	if got := askDuckDB(t, n, "m", "select count(*), sum(power) from points('power')", wholeMicroseconds); got != "3,13.0\n" {
		t.Errorf("got %s", got)
	}
}

// withOldFile writes some lines as level 5 did, and then others.
func withOldFile(t *testing.T, old, later string) *fakeNode {
	n := newFakeNode()
	n.AtLevel = 5
	n.MustWrite(t, old)
	n.AtLevel = 6
	n.MustWrite(t, later)
	return n
}

func TestDuckDBReadsFilesOfFineAndWholeTimesTogether(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, "m power=1 1001")
	n.MustWrite(t, "m power=1 2000")
	const read = "select count(columns(*)) from read_parquet(getvariable('paths')%s)"
	askDuckDB(t, n, "m", fmt.Sprintf(read, ", union_by_name = true"))
	var wrong error
	if out, err := runDuckDB(t, n, "m", fmt.Sprintf(read, "")); err != nil && strings.Contains(out, "schema mismatch") {
		wrong = fmt.Errorf("it says %s", out)
	}
	known.Bug(t, wrong)
}
