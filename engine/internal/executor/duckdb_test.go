package executor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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

func nodeAtLevel6() *fakeNode {
	n := newFakeNode()
	n.AtLevel, n.Unversioned = 6, false
	return n
}

// askDuckDB runs a query in which the variable paths lists the files of the table m.
func askDuckDB(t *testing.T, n *fakeNode, query string) (string, error) {
	var paths []string
	for _, file := range n.FilesOf("m", model.AllTime()) {
		path := filepath.Join(t.TempDir(), "file.parquet")
		if err := os.WriteFile(path, n.Objects[file.Key], 0o600); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, "'"+path+"'")
	}
	out, err := exec.Command("duckdb", "-csv", "-noheader", "-c", "set variable paths = ["+strings.Join(paths, ",")+"]", "-c", query).CombinedOutput()
	return strings.ReplaceAll(string(out), "\r", ""), err
}

func TestDuckDBReadsTheFractionsAndNanosecondsOfADenseFile(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, "m power=1.25 1001")
	n.MustWrite(t, "m power=-0.1 1002")
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	got, err := askDuckDB(t, n, "select 1000 * epoch_us(time) + _nanoseconds, power.numerator / power.denominator from read_parquet(getvariable('paths')) order by 1")
	if err != nil || got != "1001,1.25\n1002,-0.1\n" {
		t.Errorf("got %s and %v", got, err)
	}
}

func TestDuckDBReadsFilesOfFineAndWholeTimesTogether(t *testing.T) {
	need.Program(t, "duckdb")
	n := nodeAtLevel6()
	n.MustWrite(t, "m power=1 1001")
	n.MustWrite(t, "m power=1 2000")
	const read = "select count(columns(*)) from read_parquet(getvariable('paths')%s)"
	if out, err := askDuckDB(t, n, fmt.Sprintf(read, ", union_by_name = true")); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var wrong error
	if out, err := askDuckDB(t, n, fmt.Sprintf(read, "")); err != nil && strings.Contains(out, "schema mismatch") {
		wrong = fmt.Errorf("it says %s", out)
	}
	known.Bug(t, wrong, "schema mismatch")
}

func TestDuckDBReadsCopiedRowGroups(t *testing.T) {
	need.Program(t, "duckdb")
	n, fine := nodeAtLevel6(), fullPiece(1)
	fine.start += 7
	n.MustMerge(t, model.Merge{Inputs: []model.File{fullPiece(0).store(t, n), fine.store(t, n)}}, "turbine")
	got, err := askDuckDB(t, n, "select _nanoseconds, count(distinct turbine), sum(t.numerator / t.denominator) from read_parquet(getvariable('paths')) f group by 1 order by 1")
	if err != nil || got != "0,560,2856000.0\n7,560,2856000.0\n" {
		t.Errorf("got %s and %v", got, err)
	}
}
