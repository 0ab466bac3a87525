package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

var (
	tables = []string{"a", "a b", "ab", "größe"}
	shards = []string{"", "1", "11", "a", "x/y"}
)

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// anySpan favours the edges of time and of the classes.
func anySpan(random *rand.Rand) model.Span {
	start := ordinal(pick(random, math.MinInt64, math.MaxInt64, 0, -1, random.Int64N(1<<38), random.Int64N(1<<46), int64(random.Uint64())))
	length := pick(random, 0, longest(random.IntN(classes)), longest(random.IntN(classes))+1, random.Uint64()>>random.IntN(64))
	return model.Span{Min: instant(start), Max: instant(start + min(length, math.MaxUint64-start))}
}

func anyFile(random *rand.Rand) model.File {
	f := model.File{Table: pick(random, tables...), Shard: pick(random, shards...), Span: anySpan(random), Rows: random.Uint64(), Bytes: random.Uint64N(9)}
	binary.BigEndian.PutUint64(f.ID[pick(random, 0, 8):], random.Uint64())
	f.Key = pick(random, "", f.Table+"/", "shard=1/11/", "a/x/y/") + f.ID.String() + pick(random, "", ".parquet", "-1")
	f.Meta = pick(random, nil, []byte{0, 1}, bytes.Repeat([]byte{1}, random.IntN(model.MaxMetaBytes)+1))
	return f
}

func inOrder(a, b model.File) int {
	return cmp.Or(cmp.Compare(a.Span.Min, b.Span.Min), a.ID.Compare(b.ID))
}

func naiveQuery(live []model.File, q Query) (picked []model.File) {
	for _, f := range live {
		if f.Table == q.Table && f.Span.Overlaps(q.Span) && (q.Shard == nil || *q.Shard == f.Shard) && f.Index > q.AddedAfter {
			picked = append(picked, f)
		}
	}
	slices.SortFunc(picked, inOrder)
	return picked
}

func TestCatalogMatchesNaiveModel(t *testing.T) {
	need.Long(t)
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		c := New(&packed.Map{})
		var live []model.File
		var index uint64
		count := rapid.SampledFrom([]int{1, 30, 600})
		t.Repeat(map[string]func(*rapid.T){
			"swap": func(t *rapid.T) {
				index++
				c.Begin(index)
				var add, remove []model.File
				for range min(len(live)/2, count.Draw(t, "removed")) {
					i := random.IntN(len(live))
					f := live[i]
					live = slices.Delete(live, i, i+1)
					if found, _ := c.Current().Lookup(f.Table, f.ID, f.Span); !reflect.DeepEqual(found, f) {
						t.Fatalf("Lookup = %+v, want %+v", found, f)
					}
					c.Swap(nil, []model.File{f})
					remove = append(remove, f)
				}
				for range count.Draw(t, "added") {
					f := anyFile(random)
					c.Swap([]model.File{f}, nil)
					f.Index = index
					add, live = append(add, f), append(live, f)
				}
				q := Query{Selection: model.Selection{Table: pick(random, tables...), Span: model.AllTime()}}
				gotAdd, gotRemove := c.Edits().Of(q.Table)
				slices.SortFunc(gotAdd, inOrder)
				slices.SortFunc(gotRemove, inOrder)
				if !reflect.DeepEqual(gotAdd, naiveQuery(add, q)) || !reflect.DeepEqual(gotRemove, naiveQuery(remove, q)) {
					t.Fatal("the edits differ from the change")
				}
			},
			"list": func(t *rapid.T) {
				q := Query{Selection: model.Selection{Table: pick(random, tables...), Span: pick(random, model.AllTime(), anySpan(random))}}
				q.Shard, q.AddedAfter = pick(random, nil, new(pick(random, shards...))), pick(random, 0, random.Uint64N(index+1))
				want := naiveQuery(live, q)
				if len(want) > 1 && random.IntN(2) == 0 {
					skipped := random.IntN(len(want) - 1)
					q.After, want = CursorAt(want[skipped]), want[skipped+1:]
				}
				if got := slices.Collect(c.Freeze().Files(q)); !reflect.DeepEqual(got, want) {
					t.Fatalf("%+v: got %d files, want %d", q, len(got), len(want))
				}
			},
			"summarize": func(t *rapid.T) { checkSummaries(t, c.Current(), live) },
		})
	})
}

func checkSummaries(t *rapid.T, v View, live []model.File) {
	var present []string
	for _, table := range tables {
		all := model.Selection{Table: table, Span: model.AllTime()}
		extent, ok := v.Extent(table)
		files := naiveQuery(live, Query{Selection: all})
		for _, f := range files {
			if !extent.Covers(f.Span) {
				t.Fatalf("extent %v misses %v", extent, f.Span)
			}
		}
		if ok != (len(files) > 0) {
			t.Fatalf("table %q has %d files and extent %v", table, len(files), ok)
		}
		if ok {
			present = append(present, table)
		}
	}
	if got := slices.Collect(v.Tables()); !slices.Equal(got, present) {
		t.Fatalf("Tables = %q, want %q", got, present)
	}
	if ids := slices.Collect(v.IDs()); len(ids) != len(live) || len(live) > 0 && !slices.Contains(ids, live[0].ID) {
		t.Fatalf("IDs gave %d ids for %d files", len(ids), len(live))
	}
}

func TestLongFilesDoNotWidenListings(t *testing.T) {
	const minute = 60e9
	c := New(&packed.Map{})
	c.Begin(1)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range int64(50_000) {
		f := anyFile(random)
		f.Table, f.Span = "a", model.Span{Min: i * minute, Max: (i+1)*minute - 1}
		if i%1000 == 0 {
			f.Span.Max = math.MaxInt64
		}
		c.Swap([]model.File{f}, nil)
	}
	q := Query{Selection: model.Selection{Table: "a", Span: model.Span{Min: 49_900 * minute, Max: 49_960*minute - 1}}}
	read := 0
	for class := range classes {
		for range c.Current().files.Records(q.rangeIn(class)) {
			read++
		}
	}
	if listed := len(slices.Collect(c.Current().Files(q))); listed != 60+50 || read > listed+2 {
		t.Fatalf("read %d records to list %d files", read, listed)
	}
}

func TestANarrowListingOfShortFilesReadsFewOthers(t *testing.T) {
	const step = 100e6
	c := New(&packed.Map{})
	c.Begin(1)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range int64(5000) {
		f := anyFile(random)
		f.Table, f.Span = "a", model.Span{Min: i * step, Max: (i+1)*step - 1}
		c.Swap([]model.File{f}, nil)
	}
	last := model.Span{Min: 4999 * step, Max: 5000*step - 1}
	q := Query{Selection: model.Selection{Table: "a", Span: last}}
	if read := len(slices.Collect(c.Current().files.Records(q.rangeIn(classOf(last))))); read > 9 {
		t.Fatalf("read %d records to list one file", read)
	}
}

func FuzzRecord(f *testing.F) {
	var seed packed.Record
	encode(&seed, new(anyFile(rand.New(rand.NewPCG(1, 1)))), 7)
	f.Add(seed.Key, seed.Label, seed.Value)
	f.Fuzz(func(t *testing.T, key, label, value []byte) {
		var files packed.Map
		files.Put(packed.Record{Key: key, Label: label, Value: value})
		v := New(&files).Freeze()
		for table := range v.Tables() {
			v.Extent(table)
			if n := len(slices.Collect(v.Files(Query{Selection: model.Selection{Table: table, Span: model.AllTime()}}))); n > 1 {
				t.Fatalf("one record gave %d files", n)
			}
		}
	})
}
