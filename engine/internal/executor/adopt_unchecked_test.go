package executor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

type uncheckedRow struct {
	Time    int64   `parquet:"at,timestamp(nanosecond)"`
	Turbine *string `parquet:"turbine,dict"`
	KW      float64 `parquet:"kw"`
}

// withUnchecked returns a node that has a file as release 13e2537 adopted it.
func withUnchecked(t *testing.T, body []byte, rows int) *fakeNode {
	n, alias := newAdopter(), model.Alias{Object: "f", ID: model.NewID(), ETag: "e"}
	n.Objects[alias.Key()] = body
	file := model.File{
		ID: alias.ID, Key: alias.Key(), Table: "m", Span: model.Span{Max: int64(rows)},
		Rows: uint64(rows), Bytes: uint64(len(body)), Meta: []byte("kpq?tag=turbine&time=at"),
	}
	if err := n.Admit(model.Change{Add: []model.File{file}}); err != nil {
		t.Fatal(err)
	}
	return n
}

func expectPointsOf(t *testing.T, n *fakeNode, tags map[string]string, want uint64) {
	t.Helper()
	got, err := n.Query(&api.QueryRequest{Table: "m", Field: "kw", Tags: tags})
	if err != nil || len(got) != 1 || got[0].Count != want {
		t.Errorf("for %v: got %v and %v, want a count of %d", tags, got, err, want)
	}
}

func TestAQueryOfOneSeriesReadsLittleOfASortedFileThatWasNeverChecked(t *testing.T) {
	const turbines, times = 20, 20_000
	rows := make([]uncheckedRow, turbines*times)
	for i := range rows {
		rows[i] = uncheckedRow{int64(i % times), new(fmt.Sprintf("t%02d", i/times)), rand.Float64()}
	}
	var body bytes.Buffer
	if err := parquet.Write(&body, rows, parquet.MaxRowsPerRowGroup(times)); err != nil {
		t.Fatal(err)
	}
	n := withUnchecked(t, body.Bytes(), len(rows))
	expectPointsOf(t, n, map[string]string{"turbine": "t03"}, times)
	if n.Fetched == 0 || int(n.Fetched) > body.Len()/4 {
		t.Errorf("it read %d of %d bytes", n.Fetched, body.Len())
	}
}

func TestWrongStatisticsOfATagChangeNoAnswerInAFileThatWasNeverChecked(t *testing.T) {
	rows := []uncheckedRow{
		{1, new("a"), 1}, {1, nil, 1}, {1, new("b"), 1}, {1, nil, 1},
		{2, new("a"), 1}, {2, new("z"), 1}, {2, new("z"), 1}, {3, new("z"), 1}, {3, new("b"), 1}, {3, new("z"), 1}, {4, new("c"), 1}, {4, new("z"), 1},
	}
	for name, change := range map[string]func(*format.ColumnMetaData){
		"a bound that is too low": func(c *format.ColumnMetaData) { c.Statistics.MaxValue = c.Statistics.MinValue },
		"no count of nulls":       func(c *format.ColumnMetaData) { c.Statistics.NullCount = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			for want, tags := range map[uint64]map[string]string{9: nil, 3: {"turbine": "z"}} {
				expectPointsOf(t, withUnchecked(t, withFooter(t, rows, 1, change), len(rows)), tags, want)
			}
		})
	}
}
