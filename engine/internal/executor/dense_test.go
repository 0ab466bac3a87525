package executor

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/lab/turbines"
	"github.com/tidewell-grid/keelson/model"
)

func TestSmoothReadingsAreMergedIntoFewBytes(t *testing.T) {
	need.Long(t)
	const seconds = 30
	for shape, most := range map[int]float64{0: 0.55, 2: 1.5} {
		n, feed := newFakeNode(), turbines.Feed{Shape: turbines.Shapes()[shape], Table: "m", Gateways: 1, Start: 1.8e18, Smooth: true}
		for second := range seconds {
			n.MustLoad(t, textsOf(feed, feed.Posts(second))...)
		}
		n.AtLevel = parquetfile.DenseLevel
		n.MustMerge(t, model.Merge{Inputs: slices.Clone(n.Files)}, turbines.TurbineTag)
		if each := float64(bytesOf(n.Files)) / (seconds * turbines.PointsPerPost); each > most {
			t.Errorf("a point of feed %s takes %.2f bytes", feed.Name, each)
		}
	}
}

func TestPartsThatShrankAreNotJoinedAtOnce(t *testing.T) {
	n := newFakeNode()
	start := time.Unix(1.8e9, 0)
	offer := model.Offer{Now: start.Add(2 * time.Minute), StripeTag: "t"}
	for slot := range 6 {
		at := start.Add(time.Duration(slot) * 10 * time.Second)
		for stripe := range model.StripeCount { // as the first merges of the full feed A leave them
			offer.Files = append(offer.Files, model.File{
				ID: model.NewIDAt(at), Table: "m", Bytes: 176_000, Rows: 30_000,
				Span: model.Span{Min: at.UnixNano(), Max: at.UnixNano() + 9e9}, Striping: model.Striping{Tag: "t", Stripes: 1 << stripe},
			})
		}
	}
	if picked := len(n.Executor.PickMerge(offer).Inputs); picked != 0 {
		t.Errorf("%d files are merged", picked)
	}
}

func TestTenDenseMinutesOfAStripeAreKeptByTheMinute(t *testing.T) {
	const minute = int64(time.Minute)
	task := model.RewriteTask{Inputs: []model.File{{Bytes: 10 << 20, Span: model.Span{Max: 10*minute - 1}}}}
	pile := &points.Pile{Vectors: points.Vectors{Times: []int64{0, minute / 2, minute, 9 * minute}}}
	cuts := newParts(task, 18e6, parquetfile.RewriteSchema(), nil, nil, nil).orderOf(pile, model.AllTime()).Cuts
	if !slices.Contains(cuts, minute) || slices.Contains(cuts, minute/2) {
		t.Errorf("they are cut at %v", cuts)
	}
}

func TestDuckDBGivesTheSameValuesFromDenseFiles(t *testing.T) {
	need.Long(t)
	need.Program(t, "duckdb")
	n, quick, random := newFakeNode(), newFakeNode(), rand.New(rand.NewPCG(1, 2))
	quick.AtLevel = parquetfile.DenseLevel
	for write, scale := range []int{0, 1, 3, 6, 2} {
		var text strings.Builder
		for row := range 9000 {
			fmt.Fprintf(&text, "m,t=t%d power=%de-%d,long=%de-%d,odd=%v,wide=%di,top=%du,mixed=%d%s", row/3000, random.Int64N(2e6)-1e6, scale,
				random.Int64N(1e15), 3*write, random.Float64(), int64(random.Uint64())>>(row/128%64), random.Uint64(), row, []string{"i", ".25"}[row%2])
			if row%1000 == 7 && row < 8000 {
				fmt.Fprintf(&text, ",rare=%d.5", row)
			}
			fmt.Fprintf(&text, " %d\n", (write*3000+row%3000)*1000)
		}
		n.MustWrite(t, text.String())
		quick.MustWrite(t, text.String())
	}
	var together strings.Builder // Their times are stored as runs.
	for row := range 9000 {
		fmt.Fprintf(&together, "m,t=u%04d power=%[1]d.5 %d\n", row, row/25*1000)
	}
	n.MustWrite(t, together.String())
	quick.MustWrite(t, together.String())
	// Each file is read by itself, since a field is a fraction in some and a double in others.
	hashes := func(n *fakeNode) string {
		var files []string
		for i := range n.Files {
			files = append(files, fmt.Sprintf("select to_json(r) j from read_parquet(getvariable('paths')[%d]) r", i+1))
		}
		query := "create table rows as " + strings.Join(files, " union all ") + ";"
		for _, field := range []string{"power", "long", "odd", "mixed", "rare", "mixed::integer", "wide", "top"} {
			value := fmt.Sprintf("(j->>'%s')", field)
			if !slices.Contains([]string{"mixed::integer", "wide", "top"}, field) {
				value = fmt.Sprintf("coalesce((j->'%s'->>'numerator')::double / (j->'%[1]s'->>'denominator')::double, try_cast(%s as double))", field, value)
			}
			query += fmt.Sprintf("select count(*), bit_xor(hash(j->>'time', j->>'t', %s)) from rows where %[1]s is not null;", value)
		}
		got, err := askDuckDB(t, n, query)
		if err != nil || strings.Contains(got, "NULL") {
			t.Fatalf("%v: %s", err, got)
		}
		return got
	}
	want := hashes(n)
	if got := hashes(quick); got != want {
		t.Errorf("from dense flushes:\n%swant\n%s", got, want)
	}
	expect := func(when string) {
		if got := hashes(n); got != want {
			t.Errorf("%s:\n%swant\n%s", when, got, want)
		}
	}
	n.AtLevel = parquetfile.DenseLevel
	for i, file := range slices.Clone(n.Files) {
		if n.MustRewrite(t, []model.File{file}); i == 2 {
			expect("with decimals beside doubles")
		}
	}
	expect("with decimals of several scales")
	n.MustRewrite(t, slices.Clone(n.Files))
	expect("in one file")
	if got, _ := askDuckDB(t, n, "select distinct typeof(power.numerator) from read_parquet(getvariable('paths'))"); got != "BIGINT\n" {
		t.Errorf("power is stored as %s", got)
	}
}

// DuckDB gives every file the types of the first, so a scale that was part of a type would round the others.
func TestAPlainReadOfSeveralFilesIsExactOrFails(t *testing.T) {
	need.Program(t, "duckdb")
	files := []struct {
		value    string
		level    int
		fraction bool
	}{{"1.5", 5, true}, {"-7.123456789", 5, true}, {"0.30000000000000004", 5, false}, {"2.71828", 4, false}}
	folder := t.TempDir()
	for i, file := range files {
		n := newFakeNode()
		n.MustWrite(t, "m f="+file.value+" 1000\nm g=1i 2000")
		n.AtLevel = file.level
		n.MustRewrite(t, slices.Clone(n.Files))
		if err := os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), n.Objects[n.Files[0].Key], 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for i, first := range files {
		for j, second := range files {
			value := "f"
			if first.fraction {
				value = "f.numerator / f.denominator"
			}
			query := fmt.Sprintf("select %s from read_parquet(['%s/%d', '%[2]s/%[4]d'])", value, folder, i, j)
			out, err := exec.Command("duckdb", "-csv", "-noheader", "-c", query).CombinedOutput()
			exact := err == nil && slices.Equal(strings.Fields(string(out)), []string{first.value, "NULL", second.value, "NULL"})
			if refused := err != nil && strings.Contains(strings.ToLower(string(out)), "struct"); !exact && (!refused || first.fraction == second.fraction) {
				t.Errorf("%s and then %s: %v: %s", first.value, second.value, err, out)
			}
		}
	}
}
