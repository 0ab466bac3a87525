package executor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// withFooter writes groups of two rows, and changes what the footer says of one column.
func withFooter[Row any](t *testing.T, rows []Row, column int, change func(*format.ColumnMetaData)) []byte {
	var file bytes.Buffer
	if err := parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(2)); err != nil {
		t.Fatal(err)
	}
	body, end := file.Bytes(), file.Len()-8
	start := end - int(binary.LittleEndian.Uint32(body[end:]))
	var footer format.FileMetaData
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), body[start:end], &footer); err != nil {
		t.Fatal(err)
	}
	for _, g := range footer.RowGroups {
		change(&g.Columns[column].MetaData)
	}
	changed, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(body[:start], binary.LittleEndian.AppendUint32(changed, uint32(len(changed))), []byte("PAR1"))
}

func newAdopter() *fakeNode {
	n := newFakeNode()
	n.Unversioned, n.AtLevel = false, 5
	return n
}

func TestAnOriginalThatWouldFailOrMisleadALaterReadIsRefused(t *testing.T) {
	rows := []foreignRow{{1, "a", new(1.0), nil}, {1, "b", new(1.0), nil}, {1, "c", new(1.0), nil}, {9, "d", new(1.0), nil}}
	var values int64
	damaged := withFooter(t, rows, 2, func(c *format.ColumnMetaData) { values = c.DataPageOffset + c.TotalCompressedSize - 1 })
	damaged[values] ^= 1
	for reason, body := range map[string][]byte{
		"outside the bounds": withFooter(t, rows, 0, func(c *format.ColumnMetaData) { c.Statistics.MaxValue = c.Statistics.MinValue }),
		"not UTF-8":          withFooter(t, append(rows, foreignRow{Turbine: "\xff"}), 0, func(*format.ColumnMetaData) {}),
		`column "kw"`:        damaged,
	} {
		if _, err := adoptBody(newAdopter(), body); !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("got %v, want a refusal with %q", err, reason)
		}
	}
}

func TestWrongStatisticsOfATagChangeNoAnswer(t *testing.T) {
	type row struct {
		Time    int64   `parquet:"at,timestamp(nanosecond)"`
		Turbine *string `parquet:"turbine"`
		KW      float64 `parquet:"kw"`
	}
	rows := []row{{1, new("a"), 1}, {1, nil, 1}, {1, new("b"), 1}, {1, nil, 1}, {2, new("a"), 1}, {2, new("z"), 1}}
	for name, change := range map[string]func(*format.ColumnMetaData){
		"a bound that is too low": func(c *format.ColumnMetaData) { c.Statistics.MaxValue = c.Statistics.MinValue },
		"no count of nulls":       func(c *format.ColumnMetaData) { c.Statistics.NullCount = 0 },
	} {
		n := newAdopter()
		if _, err := adoptBody(n, withFooter(t, rows, 1, change)); err != nil {
			t.Fatal(err)
		}
		for want, tags := range map[uint64]map[string]string{5: nil, 1: {"turbine": "z"}} {
			if got, err := n.Query(&api.QueryRequest{Table: "m", Field: "kw", Tags: tags}); err != nil || len(got) != 1 || got[0].Count != want {
				t.Errorf("%s, for %v: got %v and %v, want a count of %d", name, tags, got, err, want)
			}
		}
	}
}

func TestValuesThatGiveNoPointAreRemarkedOn(t *testing.T) {
	found, err := adoptBody(newAdopter(), withFooter(t, []foreignRow{{KW: new(math.Inf(1))}}, 0, func(*format.ColumnMetaData) {}))
	if err != nil || !strings.Contains(fmt.Sprint(found.Remarks), `"kw" holds NaN or infinite`) {
		t.Errorf("got %q and %v", found.Remarks, err)
	}
}

func TestOnlyItsTagsShowThatAnOriginalLacksErasedRows(t *testing.T) {
	body := withFooter(t, []foreignRow{{1, "a", new(1.0), nil}, {1, "", new(2.0), nil}, {5, "b", new(4.0), nil}}, 0, func(*format.ColumnMetaData) {})
	for _, c := range []struct {
		tags  map[string]string
		lacks bool
	}{
		{nil, false},
		{map[string]string{"turbine": "b", "site": "north"}, false},
		{map[string]string{"turbine": "NULL"}, false},
		{map[string]string{"site": ""}, false},
		{map[string]string{"rpm": "1"}, false},
		{map[string]string{"turbine": "c"}, true},
		{map[string]string{"turbine": "b", "site": "south"}, true},
		{map[string]string{"owner": "a"}, false},
	} {
		unrelated := model.Delete{Span: model.AllTime(), Tags: map[string]string{"turbine": "z"}}
		byAnotherTime := model.Delete{Span: model.Span{Min: -9, Max: -8}, Tags: c.tags}
		for _, key := range []string{"", "a key"} {
			found, err := adoptBody(newAdopter(), body, hashed(unrelated, "another key"), unrelated, hashed(byAnotherTime, key))
			if err != nil || found.LacksErased != c.lacks {
				t.Errorf("after a delete of %v under the key %q: got %t and %v", c.tags, key, found.LacksErased, err)
			}
		}
	}
}

// hashed returns a delete as the state keeps it once it is erased. The empty key leaves it as it is.
func hashed(d model.Delete, key string) model.Delete {
	hashes := map[string]string{}
	for name, value := range d.Tags {
		hashes[name] = model.HashTag(key, value)
	}
	d.Tags, d.TagKey = hashes, key
	return d
}

func TestASeriesWithNoPointIsNotListed(t *testing.T) {
	n := newAdopter()
	adopt(t, n, []foreignRow{{1, "a", new(1.0), nil}, {1, "b", nil, new(int64(1))}, {1, "idle", nil, nil}, {2, "idle", new(math.NaN()), nil}})
	expect := func(table, when string) {
		request := connect.NewRequest(&api.ListTagValuesRequest{Table: table, Tag: "turbine"})
		if got, err := n.Queries.ListTagValues(t.Context(), request); err != nil || !slices.Equal(got.Msg.Values, []string{"a", "b"}) {
			t.Errorf("%s: got %v and %v", when, got, err)
		}
	}
	expect("m", "in the original")
	n.MustRollUp(t, model.RollupTask{Table: "m", Into: "r", Window: 4, Span: model.AllTime()})
	expect("r", "in its rollup")
	n.MustMerge(t, model.Merge{Inputs: n.FilesOf("m", model.AllTime()), Files: 1}, "turbine")
	expect("m", "in its copy")
}

func TestTheSpanOfAFileThatAnEarlierReleaseAdoptedIsDoubted(t *testing.T) {
	for _, honest := range []bool{true, false} {
		body := withFooter(t, []foreignRow{{Time: 1}, {Time: 9}}, 0, func(c *format.ColumnMetaData) {
			if !honest {
				c.Statistics.MaxValue = c.Statistics.MinValue
			}
		})
		n, file := newAdopter(), &model.File{Key: model.Alias{Object: "f", ETag: "e"}.Key(), Bytes: uint64(len(body)), Meta: []byte("kpq?time=at")}
		n.Objects[file.Key] = body
		if err := n.Executor.CheckSpan(t.Context(), n, file); !n.Executor.DoubtsSpan(file) || (err == nil) != honest {
			t.Errorf("with a true footer: %v; got %v", honest, err)
		}
	}
}

func TestLaterDamageToAnOriginalIsNotReadAsData(t *testing.T) {
	for _, count := range []int64{10, 50_000} { // The checksum table of the second lies in an object.
		var rows []foreignRow
		for time := range count {
			rows = append(rows, foreignRow{time, "a", new(1.0), nil})
		}
		n := newAdopter()
		adopt(t, n, rows)
		body := n.Objects[n.Files[0].Key]
		copy(body, bytes.ReplaceAll(body, []byte("\x02kw"), []byte("\x02kv"))) // Parquet's own checksums cover no name.
		if got, err := n.Query(&api.QueryRequest{Table: "m", Field: "kw"}); !strings.Contains(fmt.Sprint(err), "fails its checksum") {
			t.Errorf("with %d rows: got %v and %v", count, got, err)
		}
	}
}

func TestAValueThatNoPointCanHoldIsNotDroppedUnasked(t *testing.T) {
	for _, value := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		n, rows := newAdopter(), []foreignRow{{1, "a", new(1.0), nil}, {2, "a", nil, nil}, {3, "a", &value, nil}}
		_, err := adoptAs(n, withFooter(t, rows, 0, func(*format.ColumnMetaData) {}), model.OriginalTask{})
		if model.ReasonOf(err) != model.Invalid || !strings.Contains(err.Error(), `"kw" holds NaN or an infinity`) {
			t.Errorf("with %v: got %v", value, err)
		}
	}
}
