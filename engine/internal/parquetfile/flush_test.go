package parquetfile

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

func TestALargeFlushIsDenseOnlyFromItsLevelAndReturnsBitForBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		v := &points.Vectors{Columns: []points.Column{{Field: "f", Kind: points.Float}}}
		longest := rapid.SampledFrom([]int{2, 3 * leastMeanRepeat, 2 * pageRows}).Draw(t, "longest")
		for rows := rapid.IntRange(1, 3*pageRows).Draw(t, "rows"); len(v.Times) < rows; {
			v.Times = append(v.Times, slices.Repeat([]int64{rapid.Int64().Draw(t, "time")}, rapid.IntRange(1, longest).Draw(t, "run"))...)
		}
		c, step, exponent := &v.Columns[0], rapid.Int64Range(-1e13, 1e13).Draw(t, "step"), rapid.IntRange(-17, 0).Draw(t, "exponent")
		for row := range int64(len(v.Times)) {
			c.Bits = append(c.Bits, parsed(row%777*step, exponent))
		}
		schema, level := NewSchema(), rapid.IntRange(DenseLevel-1, DenseLevel).Draw(t, "level")
		schema.Add(v)
		body := must(Flush{Index: 7}.Encode("m", schema, v, level)).Body
		if dense := bytes.Contains(body, []byte(`"dense":true`)); dense != (level == DenseLevel && len(v.Times) >= quickRows) {
			t.Fatalf("at level %d, dense is %v", level, dense)
		}
		got, err := readFirstGroup(body)
		if err != nil || !slices.Equal(got.Times, v.Times) || !slices.Equal(got.Columns[0].Bits, c.Bits) || !slices.Equal(got.Versions, slices.Repeat([]uint64{7}, len(v.Times))) {
			t.Fatalf("it came back otherwise: %v", err)
		}
	})
}

func TestAFlushOfLongTextsCopiesThemFourTimesAndKeepsNone(t *testing.T) {
	const rows, length = 4000, 2000
	v := &points.Vectors{Times: make([]int64, rows), Columns: []points.Column{{Field: "f", Kind: points.Text, Bits: make([]uint64, rows)}}}
	text := make([]byte, length)
	for range rows {
		must(rand.Read(text))
		v.Columns[0].Texts = append(v.Columns[0].Texts, string(text))
	}
	schema := NewSchema()
	schema.Add(v)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	must(Flush{}.Encode("m", schema, v, DenseLevel))
	runtime.GC()
	runtime.ReadMemStats(&after)
	if copies := (after.TotalAlloc - before.TotalAlloc) / (rows * length); copies > 4 {
		t.Errorf("it made %d copies", copies)
	}
	if after.HeapAlloc > before.HeapAlloc+rows*length/2 {
		t.Errorf("it kept %d bytes", after.HeapAlloc-before.HeapAlloc)
	}
	runtime.KeepAlive(v)
}
