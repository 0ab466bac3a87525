package foreign

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// point has its series as "name=value,".
type point struct {
	series string
	time   int64
	field  string
}

// readAll returns a file's points and its number of rows. It is an error if a point comes twice.
func readAll(key string, body []byte, mapping model.Mapping) (all map[point]any, rows int, _ error) {
	file := model.File{Key: model.Alias{Object: key, ETag: "e"}.Key(), Bytes: uint64(len(body)), Span: model.AllTime(), Meta: Meta(mapping)}
	f, err := Open(bytes.NewReader(body), &file)
	if err != nil {
		return nil, 0, err
	}
	source := func(c Chunk) (io.ReaderAt, error) {
		if c.End-c.Start > 2*groupBytes {
			return nil, fmt.Errorf("%d bytes are fetched at once", c.End-c.Start)
		}
		return bytes.NewReader(body[:c.End]), nil
	}
	if err := surveyAll(f, source); err != nil {
		return nil, 0, err
	}
	all = map[point]any{}
	for group := range f.Groups {
		var v points.Vectors
		d := f.Decoder(group)
		if err = d.Rows(source, &v); err == nil {
			err = d.Cells(source, &v, upTo(len(f.Columns)), true)
		}
		if err == nil {
			err = collect(all, &v)
		}
		if rows += len(v.Times); err != nil {
			return nil, 0, err
		}
	}
	return all, rows, nil
}

func upTo(count int) (numbers []int) {
	for i := range count {
		numbers = append(numbers, i)
	}
	return numbers
}

func surveyAll(f *File, source Source) error {
	if survey := f.Survey(upTo(len(f.Groups)), upTo(len(f.Columns))); survey != nil {
		return survey.Run(func(_ []Chunk, work func(Source) error) error { return work(source) })
	}
	return nil
}

func collect(all map[point]any, v *points.Vectors) error {
	for _, c := range v.Columns {
		for i, bits := range c.Bits {
			p := point{time: v.Times[c.Row(i)], field: c.Field}
			for name, value := range points.Series(v.AppendSeries(nil, c.Row(i))).Tags() {
				p.series += name + "=" + value + ","
			}
			if all[p] != nil {
				return fmt.Errorf("%v comes twice", p)
			}
			switch c.Kind {
			case points.Float:
				all[p] = math.Float64frombits(bits)
			case points.Integer:
				all[p] = int64(bits)
			case points.Boolean:
				all[p] = [...]bool{false, true}[bits]
			case points.Text:
				all[p] = c.Texts[i]
			default:
				all[p] = bits
			}
		}
	}
	return nil
}

// difference names one point in which the two differ, or nothing.
func difference(got, want map[point]any) string {
	for _, p := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want)) {
		if got[p] != want[p] {
			return fmt.Sprintf("%v is %#v (%[2]T), and should be %#[3]v (%[3]T)", p, got[p], want[p])
		}
	}
	return ""
}

type reading struct {
	Time int64    `parquet:"time,timestamp(nanosecond)"`
	Site *string  `parquet:"site"`
	Unit int32    `parquet:"unit"`
	KW   *float64 `parquet:"kw"`
	Note *string  `parquet:"note"`
}

var byUnit = model.Mapping{Time: "time", Tags: []string{"unit", "site"}}

func write(rows []reading, perGroup int64) []byte {
	var body bytes.Buffer
	if err := parquet.Write(&body, rows, parquet.MaxRowsPerRowGroup(perGroup), parquet.PageBufferSize(32)); err != nil {
		panic(err)
	}
	return body.Bytes()
}

func TestEachFieldKeepsTheLastValueOfItsSeriesAndTime(t *testing.T) {
	defer func(bytes int64, slots int) { groupBytes, surveySlots = bytes, slots }(groupBytes, surveySlots)
	row := rapid.Custom(func(t *rapid.T) reading {
		return reading{
			rapid.Int64Range(0, 4).Draw(t, "time"), rapid.Ptr(rapid.SampledFrom([]string{"", "a", "b"}), true).Draw(t, "site"), rapid.Int32Range(9, 10).Draw(t, "unit"),
			rapid.Ptr(rapid.SampledFrom([]float64{1, 2, 3, math.NaN(), math.Inf(-1)}), true).Draw(t, "kw"), rapid.Ptr(rapid.SampledFrom([]string{"", "x", "y"}), true).Draw(t, "note"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		rows, want := rapid.SliceOfN(row, 1, 200).Draw(t, "rows"), map[point]any{}
		groupBytes = rapid.SampledFrom([]int64{200, 2000, 1 << 20}).Draw(t, "groupBytes")
		surveySlots = rapid.SampledFrom([]int{8, 1000}).Draw(t, "surveySlots")
		for _, r := range rows {
			series := fmt.Sprintf("unit=%d,", r.Unit)
			if r.Site != nil && *r.Site != "" {
				series = "site=" + *r.Site + "," + series
			}
			if r.KW != nil && *r.KW > 0 {
				want[point{series, r.Time, "kw"}] = *r.KW
			}
			if r.Note != nil {
				want[point{series, r.Time, "note"}] = *r.Note
			}
		}
		got, count, err := readAll("f", write(rows, rapid.Int64Range(1, 200).Draw(t, "perGroup")), byUnit)
		if wrong := difference(got, want); err != nil || count != len(rows) || wrong != "" {
			t.Fatalf("read %d of %d rows: %v %s", count, len(rows), err, wrong)
		}
	})
}

func TestARepeatWithNoValueRevivesNoEarlierOne(t *testing.T) {
	rows := make([]reading, 12)
	rows[0], rows[5].Note, rows[11].KW = reading{KW: new(1.0), Note: new("old")}, new("new"), new(2.0)
	got, _, err := readAll("f", write(rows, 1), byUnit)
	if wrong := difference(got, map[point]any{{"unit=0,", 0, "kw"}: 2.0, {"unit=0,", 0, "note"}: "new"}); err != nil || wrong != "" {
		t.Error(err, wrong)
	}
}

func TestDamageNeverPanics(t *testing.T) {
	body := write([]reading{{1, new("a"), 1, new(1.5), new("x")}, {2, nil, 1, nil, new("y")}, {2, new("a"), 2, new(2.5), nil}}, 2)
	refused := 0
	for at := range body {
		damaged := slices.Clone(body)
		damaged[at] ^= 1 << (at % 8)
		if _, _, err := readAll("f", damaged, byUnit); err != nil {
			refused++
		}
		if _, _, err := readAll("f", body[:at], byUnit); err == nil {
			t.Errorf("the first %d bytes of %d were taken for a file", at, len(body))
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}

func TestFoldersAreReadAsHiveWritesThem(t *testing.T) {
	got := foldersOf("a=outer/x/a=1%2F2 %c3%A9+/b%3Dc=100%/d="+nullFolder+"/e=/f=x=y/g=NULL/name=file.parquet", nullFolder)
	if want := (map[string]string{"a": "1/2 é+", "b=c": "100%", "d": "", "e": "", "f": "x=y", "g": "NULL"}); !maps.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	body := write([]reading{{KW: new(1.0)}}, 1)
	if _, _, err := readAll("zone=%00/f", body, model.Mapping{Time: "time", Tags: []string{"zone"}}); err == nil || !strings.Contains(err.Error(), "zero byte") {
		t.Errorf("a zero byte in a folder's tag: %v", err)
	}
}

func TestAPartOfALargeRowGroupNeedsOnlyItsOwnBytes(t *testing.T) {
	const size = 4 << 30
	whole := Group{Rows: 1 << 20, Chunks: []Chunk{{End: size, Unpacked: size}}}
	if part := whole.divided()[0].Chunks[0]; part.End-part.Start > 2*groupBytes {
		t.Errorf("it fetches %d MiB", (part.End-part.Start)>>20)
	}

	defer func(bytes int64) { groupBytes = bytes }(groupBytes)
	groupBytes = 10_000
	rows := make([]reading, 10_000)
	for i := range rows {
		rows[i] = reading{Time: int64(i), KW: new(math.Sqrt(float64(i)))}
	}
	var body bytes.Buffer
	if err := parquet.Write(&body, rows, parquet.PageBufferSize(1000)); err != nil {
		t.Fatal(err)
	}
	all, _, err := readAll("f", body.Bytes(), model.Mapping{Time: "time", Tags: []string{"unit"}})
	if err != nil || len(all) != len(rows) {
		t.Fatalf("got %d points and %v", len(all), err)
	}
}

// BenchmarkRead reads one field of 32 row groups.
func BenchmarkRead(b *testing.B) {
	const perGroup = 120_000
	rows, sites := make([]reading, 32*perGroup), []string{"north", "south", "east"}
	for i := range rows {
		rows[i] = reading{Time: int64(i / 1001), Site: &sites[i%1001%3], Unit: int32(i % 1001), KW: new(float64(i % 977))}
	}
	for _, order := range []string{"by time", "shuffled"} {
		var body bytes.Buffer
		if err := parquet.Write(&body, rows, parquet.MaxRowsPerRowGroup(perGroup)); err != nil {
			b.Fatal(err)
		}
		b.Run(order, func(b *testing.B) {
			stored := bytes.NewReader(body.Bytes())
			source := func(Chunk) (io.ReaderAt, error) { return stored, nil }
			var v points.Vectors
			for b.Loop() {
				f, err := Open(stored, &model.File{Bytes: uint64(body.Len()), Span: model.AllTime(), Meta: Meta(byUnit)})
				if err == nil {
					err = surveyAll(f, source)
				}
				for group := 0; err == nil && group < len(f.Groups); group++ {
					v.Reset()
					d := f.Decoder(group)
					err = errors.Join(d.Rows(source, &v), d.Cells(source, &v, []int{f.keys}, false))
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/row")
		})
		rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	}
}
