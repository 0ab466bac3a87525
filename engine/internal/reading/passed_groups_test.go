package reading

import (
	"runtime"
	"testing"
	"weak"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestARowGroupThatWasVisitedIsNotKeptUntilItsFileEnds(t *testing.T) {
	rows, schema := &points.Vectors{Times: []int64{1}}, parquetfile.NewSchema()
	rows.AddColumn("kw", points.Float).Add(0, 0)
	schema.Add(rows)
	w, err := parquetfile.NewWriter("wind", schema)
	for i := 0; i < 2*groupsAhead && err == nil; i++ {
		err = w.Write(rows)
	}
	if err != nil {
		t.Fatal(err)
	}
	output, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	request := Request{Selection: Selection{Span: model.AllTime()}, Files: []*model.File{new(output.File(model.NewID(), "key", "wind"))}}
	var first weak.Pointer[parquetfile.Group]
	err = NewReader(budget.New(budget.Config{}), model.QueryWork, oneObject(output.Body), 0).Each(t.Context(), request, func(g *Group) error {
		err := g.AwaitTurn()
		switch g.Number {
		case 0:
			first = weak.Make(g.stored)
		case groupsAhead / 2:
			runtime.GC()
			if first.Value() != nil {
				t.Error("the first row group is still in memory")
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
