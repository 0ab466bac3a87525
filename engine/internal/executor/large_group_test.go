package executor

import (
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/model"
)

// deleteFromOriginal has the least writer rewrite an original, whose row groups have so many rows, without its first row.
func deleteFromOriginal(t *testing.T, rows []foreignRow, perGroup int) error {
	n := newFakeNode()
	adopt(t, n, rows, parquet.MaxRowsPerRowGroup(int64(perGroup)))
	n.Index++
	n.Files[0].PendingDeletes = []model.Delete{{ID: model.NewID(), Index: n.Index}}
	withHeap(n, leastRoom)
	var sink model.Outputs
	task := model.RewriteTask{Inputs: n.Files, Consecutive: true, Budget: model.Budget{Files: 16}}
	account, err := n.Executor.StreamRewrite(t.Context(), n, task, &sink)
	if err == nil && len(account.Deleted) == 0 {
		t.Fatal("no row was deleted")
	}
	return err
}

// The same rows in small row groups show that only the size of the group is at fault.
func TestASmallWriterDeletesFromAVeryLargeRowGroup(t *testing.T) {
	t.Parallel()
	rows, kw := make([]foreignRow, 1_000_000), 1.0
	for i := range rows {
		rows[i] = foreignRow{Time: int64(i), Turbine: "t1", KW: &kw}
	}
	if err := deleteFromOriginal(t, rows, len(rows)/20); err != nil {
		t.Fatal(err)
	}
	err := deleteFromOriginal(t, rows, len(rows))
	if err != nil && !strings.Contains(err.Error(), "MiB for work") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
