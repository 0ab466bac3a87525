package engine

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

func TestDuckDBReadsTheFiles(t *testing.T) {
	need.Program(t, "duckdb")
	n := newFakeNode()
	expect := func(table, want string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "file.parquet")
		if err := os.WriteFile(path, n.objects[n.filesOf(table, model.AllTime())[0].Key], 0o600); err != nil {
			t.Fatal(err)
		}
		command := exec.Command("duckdb", "-csv", "-nullvalue", "", "-c", "select * replace (epoch_us(time) as time) from '"+path+"'")
		got, err := command.CombinedOutput()
		if err != nil || strings.ReplaceAll(string(got), "\r", "") != want {
			t.Errorf("%v\n got %s\nwant %s", err, got, want)
		}
	}
	n.mustWrite(t, `m,site=b on=true,count=-2i,big=18446744073709551615u,note="hi" 2000`+"\nm,site=a power=1.5 1000\nm power=2i 3000")
	expect("m", `time,site,big,count,note,on,power,power::integer
3,,,,,,,2
1,a,,,,,1.5,
2,b,18446744073709551615,-2,hi,true,,
`)
	n.mustWrite(t, "w,site=a power=1 1000\nw,site=a power=9 2000")
	n.mustWrite(t, "w,site=a power=3 2000")
	n.mustRewrite(t, n.filesOf("w", model.AllTime()))
	expect("w", "time,site,power,_version\n1,a,1.0,2\n2,a,3.0,3\n")
	n.mustRollUp(t, model.RollupTask{Table: "w", Into: "r", Window: 10_000, Span: model.AllTime()})
	expect("r", "time,site,power_count,power_sum,power_min,power_max\n0,a,2,4.0,1.0,3.0\n")
}
