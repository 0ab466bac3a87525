package executor

import (
	"testing"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/engine/internal/reading"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/model"
)

// Each pile that a merge writes is one row group.
func TestAMergeHoldsLittleEvenWhenEveryFileOverlaps(t *testing.T) {
	need.Long(t)
	t.Parallel()
	n := newFakeNode()
	n.WriteSeries(t, 60, 100)
	n.Executor.pileBytes = 20_000 // the rows take over 500,000
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	file, err := reading.Open(t.Context(), n, &n.Files[0])
	if err != nil || file.Rows() != 6000 {
		t.Fatal(err, n.Files)
	}
	for group := range file.Spans() {
		var rows points.Vectors
		if err := file.Group(group, parquetfile.Projection{}).Read(t.Context(), &rows); err != nil || len(rows.Times) > 600 {
			t.Fatalf("error %v, %d rows at once", err, len(rows.Times))
		}
	}
}

func TestNarrowQueryFetchesLittleOfALargeFile(t *testing.T) {
	t.Parallel()
	n := newFakeNode()
	n.Rules.Window, n.Executor.pileBytes = 5000, 1<<20
	n.WriteSeries(t, 2, 100_000)
	n.MustRewrite(t, n.FilesOf("m", model.AllTime()))
	n.Fetched = 0
	rows, err := n.Query(&api.QueryRequest{Table: "m", Field: "g", MinTime: api.TimeOf(10), MaxTime: api.TimeOf(19)})
	if err != nil || rows[0].Count != 20 || n.Fetched > int64(n.Files[0].Bytes)/4 {
		t.Fatalf("rows %v, error %v, fetched %d of %d bytes", rows, err, n.Fetched, n.Files[0].Bytes)
	}
	if count := n.Total(t, "m", "f").Sum; count != 200_000 {
		t.Fatalf("%v points", count)
	}
}
