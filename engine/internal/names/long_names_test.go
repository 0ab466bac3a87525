package names

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/engine/internal/enginetest"
	"github.com/tidewell-grid/keelson/engine/internal/executor"
	"github.com/tidewell-grid/keelson/engine/internal/ingest"
	"github.com/tidewell-grid/keelson/engine/internal/query"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

func TestNamesAreChargedAsEachFileIsOpened(t *testing.T) {
	t.Parallel()
	const files, nameBytes = 600, 60_000
	n := enginetest.New(ingest.New, query.New, executor.New)
	for i := range files {
		n.MustLoad(t, fmt.Sprintf("m f%d%s=1 1", i, strings.Repeat("x", nameBytes)))
	}
	snapshot, err := n.Queries.Snapshot(t.Context(), model.Freshness{})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	defer n.LeaveRoom(model.QueryMemory, 2<<20)()
	index := NewIndex(budget.New(budget.Config{Heap: 1 << 20}))
	filled := index.current.Load()
	_, err = index.Schema(t.Context(), snapshot, "m", model.AllTime())
	if model.ReasonOf(err) != model.Overloaded || filled.bytes > files*nameBytes/2 {
		t.Errorf("it held %d MiB of names, and ended with %v", filled.bytes>>20, err)
	}
}
