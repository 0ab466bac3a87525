package executor

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// passesOver adopts a shuffled file that repeats some rows, and returns the bytes that its rollup reads, in units of its size.
func passesOver(t *testing.T, repeated int) float64 {
	const distinct, turbines, groups = 40_000, 200, 40
	random, rows := rand.New(rand.NewPCG(1, 1)), make([]foreignRow, distinct+repeated)
	for place, i := range random.Perm(len(rows)) {
		point := i % distinct
		rows[place] = foreignRow{int64(point / turbines), fmt.Sprint("t", point%turbines), new(random.Float64()), new(random.Int64N(1 << 40))}
	}
	n := newFakeNode()
	n.Unversioned, n.AtLevel = false, 5
	adopt(t, n, rows, parquet.MaxRowsPerRowGroup(distinct/groups))
	size, before := n.Files[0].Bytes, n.Fetched
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: distinct, Span: model.AllTime()})
	read := n.Fetched - before
	if got, err := n.Query(&api.QueryRequest{Table: "r", Field: "kw"}); err != nil || len(got) != 1 || got[0].Count != distinct {
		t.Fatalf("the rollup gives %v and %v, want a count of %d", got, err, distinct)
	}
	return float64(read) / float64(size)
}

func TestRepeatedRowsDoNotMultiplyTheReadsOfAnAdoptedFile(t *testing.T) {
	if plain, repeating := passesOver(t, 0), passesOver(t, 2000); repeating > 4 {
		t.Errorf("the rollup reads %.1f times the file's size, and %.1f times if no row is repeated", repeating, plain)
	}
}
