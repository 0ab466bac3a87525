package parquetfile

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// sample has several pages, runs of any length, and stretches in which a column is full, empty or in between.
func sample(seed uint64) (*points.Vectors, Schema) {
	random, v, schema := rand.New(rand.NewPCG(seed, 0)), new(points.Vectors), NewSchema()
	rows := []int{1, 63, 64, 65, pageRows, 2*pageRows + 777}[seed%6]
	for range rows {
		v.Times = append(v.Times, random.Int64N(1<<40))
	}
	present := func() func(row int) bool {
		shares := []float64{1, 1, 0, 0.01, 0.5}
		random.Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
		return func(row int) bool { return random.Float64() < shares[row/pageRows] }
	}
	for _, name := range []string{"a", "b", "c"} {
		tag, has, run := v.AddTag(name), present(), []int{1, 3, 14, 5000}[random.IntN(4)]
		for i := range 2 + random.IntN(700) {
			tag.Values = append(tag.Values, strconv.Itoa(i))
		}
		tag.Values[0] = ""
		for row, value := 0, int32(0); row < rows; row++ {
			if row == 0 || random.IntN(run) == 0 {
				if value = 0; has(row) {
					value = 1 + random.Int32N(int32(len(tag.Values)-1))
				}
			}
			tag.Of = append(tag.Of, value)
		}
		schema.AddTag(name)
	}
	for kind := points.Float; kind <= points.Text; kind++ {
		c, has := v.AddColumn(fmt.Sprint("f", kind), kind), present()
		for row := range rows {
			switch {
			case row > 0 && !has(row):
			case kind == points.Text:
				c.AddText(uint32(row), strconv.Itoa(row)[1:])
			case kind == points.Boolean:
				c.Add(uint32(row), random.Uint64N(2))
			default:
				c.Add(uint32(row), random.Uint64()>>2)
			}
		}
		schema.AddField(c.Field, kind)
	}
	return v, schema
}

// libraryRows returns the vectors as parquet-go has rows, which is how the first two releases read and wrote them.
func libraryRows(v *points.Vectors) []parquet.Row {
	rows := make([]parquet.Row, len(v.Times))
	for i := range rows {
		rows[i] = parquet.Row{parquet.Int64Value(v.Times[i]).Level(0, 0, 0)}
		for column := range len(v.Tags) + len(v.Columns) {
			rows[i] = append(rows[i], parquet.NullValue().Level(0, 0, 1+column))
		}
		for column, tag := range v.Tags {
			if value := tag.Values[tag.Of[i]]; value != "" {
				rows[i][1+column] = parquet.ValueOf(value).Level(0, 1, 1+column)
			}
		}
	}
	for i, c := range v.Columns {
		for cell, bits := range c.Bits {
			value := parquet.Int64Value(int64(bits))
			switch c.Kind {
			case points.Float:
				value = parquet.Double.Value(cast[byte](c.Bits[cell : cell+1]))
			case points.Boolean:
				value = parquet.BooleanValue(bits != 0)
			case points.Text:
				value = parquet.ValueOf(c.Texts[cell])
			}
			rows[c.Row(cell)][1+len(v.Tags)+i] = value.Level(0, 1, 1+len(v.Tags)+i)
		}
	}
	return rows
}

func checkDecodes(t *testing.T, body []byte, want []parquet.Row) {
	t.Helper()
	r, err := Open(t.Context(), func(_ context.Context, offset, length int64) ([]byte, error) {
		return body[offset : offset+length], nil
	}, int64(len(body)))
	if err != nil {
		t.Fatal(err)
	}
	var got points.Vectors
	if err := r.Group(0, Projection{}).Read(t.Context(), &got); err != nil || !slices.EqualFunc(libraryRows(&got), want, parquet.Row.Equal) {
		t.Fatalf("the rows differ: %v", err)
	}
	for row := 1; row < len(got.Times); row++ {
		if got.Changes[row/64]>>(row%64)&1 == 0 && slices.ContainsFunc(got.Tags, func(tag points.Tag) bool { return tag.Of[row] != tag.Of[row-1] }) {
			t.Fatalf("the change of series in row %d is not marked", row)
		}
	}
}

func TestWhatIsWrittenIsReadHereAndByTheLibrary(t *testing.T) {
	for seed := range uint64(36) {
		v, schema := sample(seed)
		w := must(NewWriter("m", schema))
		must(0, w.Write(v))
		body, want := must(w.Finish()).Body, libraryRows(v)
		checkDecodes(t, body, want)
		file := must(parquet.OpenFile(bytes.NewReader(body), int64(len(body))))
		got := parquet.NewRowBuffer[any](file.Schema())
		must(parquet.CopyRows(got, file.RowGroups()[0].Rows()))
		rows := make([]parquet.Row, len(want))
		if n, _ := got.Rows().ReadRows(rows); n != len(want) || !slices.EqualFunc(rows, want, parquet.Row.Equal) {
			t.Fatalf("seed %d: the library reads other rows", seed)
		}
	}
}

// inOrder keeps its fields in the order given, where parquet.Group sorts them by name.
type inOrder struct {
	parquet.Group
	fields []parquet.Field
}

func (g inOrder) Fields() []parquet.Field { return g.fields }

func TestWhatTheLibraryWritesIsRead(t *testing.T) {
	for seed := range uint64(36) {
		v, schema := sample(seed)
		root := inOrder{Group: parquet.Group{}}
		for _, c := range schema.sorted() {
			switch root.Group[c.Name] = c.node(); c.Role {
			case timeRole:
				root.Group[c.Name] = parquet.Encoded(c.node(), &parquet.DeltaBinaryPacked)
			case tagRole:
				root.Group[c.Name] = parquet.Optional(parquet.Encoded(parquet.String(), &parquet.RLEDictionary))
			}
			root.fields = append(root.fields, parquet.Group{c.Name: root.Group[c.Name]}.Fields()...)
		}
		var body bytes.Buffer
		w := parquet.NewGenericWriter[any](&body, parquet.NewSchema("points", root), parquet.Compression(&parquet.Snappy), parquet.PageBufferSize(16<<10),
			parquet.KeyValueMetadata(footerKey, string(must(json.Marshal(layout{Version: plainVersion, Columns: schema.sorted()})))))
		must(w.WriteRows(libraryRows(v)))
		must(0, w.Close())
		checkDecodes(t, body.Bytes(), libraryRows(v))
	}
}

func TestAFileThatIsLaidOutByFieldHasTheSameRowsForTheLibrary(t *testing.T) {
	read := func(newWriter func(string, Schema) (*Writer, error)) (rows []parquet.Row, byField bool) {
		var w *Writer
		for _, seed := range []uint64{2, 5, 3} {
			v, schema := sample(seed)
			v.Columns = v.Columns[:1]
			maps.DeleteFunc(schema, func(c column, _ bool) bool { return c.holdsCells() })
			for _, field := range []string{"f", "g"} {
				for _, kind := range []points.Kind{points.Count, points.Sum, points.Max, points.FirstFloat, points.LastFloat} {
					v.Columns = append(v.Columns, points.Column{Field: field, Kind: kind, Rows: v.Columns[0].Rows, Bits: slices.Clone(v.Columns[0].Bits)})
					v.Columns[len(v.Columns)-1].Bits[0] = uint64(len(v.Columns))
					schema.AddField(field, kind)
				}
			}
			if v.Columns = v.Columns[1:]; w == nil {
				w = must(newWriter("m", schema))
			}
			must(0, w.Write(v))
		}
		body := must(w.Finish()).Body
		file := must(parquet.OpenFile(bytes.NewReader(body), int64(len(body))))
		all := parquet.NewRowBuffer[any](file.Schema())
		for _, group := range file.RowGroups() {
			must(parquet.CopyRows(all, group.Rows()))
		}
		rows = make([]parquet.Row, all.NumRows())
		n, _ := all.Rows().ReadRows(rows)
		return rows[:n], w.layout.ByField
	}
	want, _ := read(NewWriter)
	if got, byField := read(NewWriterByField); !byField || len(got) < 2*pageRows || !slices.EqualFunc(got, want, parquet.Row.Equal) {
		t.Errorf("it reads %d other rows; by field: %v", len(got), byField)
	}
}
