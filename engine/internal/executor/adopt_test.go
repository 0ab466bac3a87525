package executor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

type foreignRow struct {
	Time    int64    `parquet:"at,timestamp(nanosecond)"`
	Turbine string   `parquet:"turbine"`
	KW      *float64 `parquet:"kw"`
	RPM     *int64   `parquet:"rpm"`
}

func adopt[Row any](t enginetest.Failer, n *fakeNode, rows []Row, options ...parquet.WriterOption) {
	var body bytes.Buffer
	if err := parquet.Write(&body, rows, options...); err != nil {
		t.Fatalf("writing: %v", err)
	}
	if _, err := adoptBody(n, body.Bytes()); err != nil {
		t.Fatalf("adopting: %v", err)
	}
}

func adoptBody(n *fakeNode, body []byte, erased ...model.Delete) (model.Original, error) {
	return adoptAs(n, body, model.OriginalTask{Erased: erased, NonFiniteAsNull: true})
}

func adoptAs(n *fakeNode, body []byte, task model.OriginalTask) (model.Original, error) {
	ctx := context.Background()
	alias := model.Alias{Object: "site=north/f.parquet", ID: model.NewID(), ETag: "e"}
	alias.Rank, _ = n.Reserve(ctx)
	n.Objects[alias.Key()] = body
	task.Key, task.Size, task.Mapping = alias.Key(), int64(len(body)), model.Mapping{Time: "at", Tags: []string{"turbine", "site"}}
	found, err := n.Executor.DescribeOriginal(ctx, n, task)
	if found.Companion.Key != "" {
		n.Objects[found.Companion.Key] = found.Companion.Body
	}
	if err == nil {
		file := model.File{ID: alias.ID, Key: alias.Key(), Table: "m", Span: found.Span, Rows: found.Rows, Bytes: uint64(len(body)), Meta: found.Meta}
		err = n.Admit(model.Change{Add: []model.File{file}})
	}
	return found, err
}

// adoptedTable plays adoptions, writes, deletes and merges against a map of points.
type adoptedTable struct {
	node *fakeNode
	want map[adoptedPoint]float64
}

type adoptedPoint struct {
	turbine, field string
	time           int64
}

var (
	someTurbine = rapid.SampledFrom([]string{"t1", "t2", "t3"})
	someRow     = rapid.Custom(func(t *rapid.T) foreignRow {
		value := rapid.Int64Range(1, 1000)
		return foreignRow{
			rapid.Int64Range(0, 7).Draw(t, "time"), someTurbine.Draw(t, "turbine"),
			rapid.Ptr(rapid.Map(value, func(n int64) float64 { return float64(n) }), true).Draw(t, "kw"), rapid.Ptr(value, true).Draw(t, "rpm"),
		}
	})
)

func (a adoptedTable) Adopt(t *rapid.T) {
	rows, options := rapid.SliceOfN(someRow, 1, 30).Draw(t, "rows"), []parquet.WriterOption{parquet.MaxRowsPerRowGroup(rapid.Int64Range(1, 30).Draw(t, "perGroup"))}
	if rapid.Bool().Draw(t, "unbounded") {
		options = append(options, parquet.SkipPageBounds("at"))
	}
	adopt(t, a.node, rows, options...)
	for _, row := range rows {
		if row.KW != nil {
			a.want[adoptedPoint{row.Turbine, "kw", row.Time}] = *row.KW
		}
		if row.RPM != nil {
			a.want[adoptedPoint{row.Turbine, "rpm", row.Time}] = float64(*row.RPM)
		}
	}
}

func (a adoptedTable) Correct(t *rapid.T) {
	row := someRow.Draw(t, "row")
	a.node.MustWrite(t, fmt.Sprintf("m,site=north,turbine=%s kw=5000 %d", row.Turbine, row.Time))
	a.want[adoptedPoint{row.Turbine, "kw", row.Time}] = 5000
}

func (a adoptedTable) Delete(t *rapid.T) {
	a.node.Index++
	d := model.Delete{ID: model.NewID(), Index: a.node.Index, Span: model.Span{Max: rapid.Int64Range(0, 7).Draw(t, "until")}, Tags: map[string]string{"turbine": someTurbine.Draw(t, "turbine")}}
	for i := range a.node.Files {
		a.node.Files[i].PendingDeletes = append(slices.Clip(a.node.Files[i].PendingDeletes), d)
	}
	for p := range a.want {
		if p.turbine == d.Tags["turbine"] && d.Span.Holds(p.time) {
			delete(a.want, p)
		}
	}
}

func (a adoptedTable) Merge(t *rapid.T) {
	files := slices.DeleteFunc(a.node.FilesOf("m", model.AllTime()), func(model.File) bool { return rapid.Bool().Draw(t, "spared") })
	if len(files) > 0 {
		a.node.MustMerge(t, model.Merge{Inputs: files, Files: 2}, "turbine")
	}
}

// Copy rewrites one file in pieces, as a delete does a large one.
func (a adoptedTable) Copy(t *rapid.T) {
	files := a.node.FilesOf("m", model.AllTime())
	if len(files) == 0 {
		return
	}
	var sink model.Outputs
	task := model.RewriteTask{Inputs: files[:1], Consecutive: true, Budget: model.Budget{Files: rapid.IntRange(1, 5).Draw(t, "pieces")}}
	account, err := a.node.Executor.StreamRewrite(context.Background(), a.node, task, &sink)
	if err = cmp.Or(err, account.Check(task.Inputs, sink.All())); err != nil || len(sink.All()) > task.Budget.Files {
		t.Fatalf("copying into %d files: %v", len(sink.All()), err)
	}
	a.node.Land("m", model.Output{}, task.Inputs)
	for _, output := range sink.All() {
		if even := files[0].Rows/uint64(task.Budget.Files) + 1; output.Rows > 2*even {
			t.Fatalf("a piece has %d of %d rows", output.Rows, files[0].Rows)
		}
		a.node.Land("m", output, nil)
	}
}

func (a adoptedTable) Check(t *rapid.T) {
	a.node.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 4, Span: model.AllTime()})
	turbine, field := someTurbine.Draw(t, "asked"), rapid.SampledFrom([]string{"kw", "rpm"}).Draw(t, "field")
	var want api.Row
	for p, value := range a.want {
		if p.turbine == turbine && p.field == field {
			want.Count, want.Sum = want.Count+1, want.Sum+value
		}
	}
	for _, table := range []string{"m", "r"} {
		rows, err := a.node.Query(&api.QueryRequest{Table: table, Field: field, Tags: map[string]string{"site": "north", "turbine": turbine}})
		if got := append(rows, &api.Row{})[0]; err != nil || got.Count != want.Count || got.Sum != want.Sum {
			t.Fatalf("%s of %s in %s: got %v and %v, want %v", field, turbine, table, got, err, &want)
		}
	}
}

func TestAdoptedRowsAreQueriedRolledUpMergedAndErasedLikeWrittenOnes(t *testing.T) {
	need.Long(t)
	rapid.Check(t, func(t *rapid.T) {
		table := adoptedTable{newFakeNode(), map[adoptedPoint]float64{}}
		table.node.Unversioned, table.node.AtLevel = false, 5
		table.Adopt(t)
		for range 5 {
			rapid.SampledFrom([]func(*rapid.T){table.Adopt, table.Correct, table.Delete, table.Merge, table.Copy}).Draw(t, "step")(t)
			table.Check(t)
		}
	})
}
