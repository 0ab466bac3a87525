package foreign

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// parts returns the pages and the footer of a file with one row.
func parts(t *testing.T, time int64, codec compress.Codec) (pages []byte, footer format.FileMetaData) {
	var file bytes.Buffer
	if err := parquet.Write(&file, []reading{{Time: time, KW: new(float64(time))}}, parquet.Compression(codec)); err != nil {
		t.Fatal(err)
	}
	body, end := file.Bytes(), file.Len()-8
	start := end - int(binary.LittleEndian.Uint32(body[end:]))
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), body[start:end], &footer); err != nil {
		t.Fatal(err)
	}
	return body[:start], footer
}

func assemble(t *testing.T, pages []byte, footer *format.FileMetaData) []byte {
	end, err := thrift.Marshal(new(thrift.CompactProtocol), footer)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(pages, binary.LittleEndian.AppendUint32(end, uint32(len(end))), []byte("PAR1"))
}

func TestEachRowGroupHasItsOwnCodec(t *testing.T) {
	pages, footer := parts(t, 1, &parquet.Uncompressed)
	more, appended := parts(t, 2, &parquet.Snappy)
	for i := range appended.RowGroups[0].Columns {
		appended.RowGroups[0].Columns[i].MetaData.DataPageOffset += int64(len(pages))
	}
	appended.RowGroups[0].Ordinal = 1
	footer.RowGroups, footer.NumRows = append(footer.RowGroups, appended.RowGroups...), 2
	got, _, err := readAll("f", assemble(t, slices.Concat(pages, more), &footer), byUnit)
	if wrong := difference(got, map[point]any{{"unit=0,", 1, "kw"}: 1.0, {"unit=0,", 2, "kw"}: 2.0}); err != nil || wrong != "" {
		t.Error(err, wrong)
	}
}

func TestADeepSchemaIsRefusedInLittleMemory(t *testing.T) {
	const depth, mostBytes = 10_000, 100 << 20
	pages, footer := parts(t, 1, &parquet.Uncompressed)
	group := footer.Schema[0]
	group.NumChildren = thrift.New[int32](1)
	footer.Schema = slices.Concat(slices.Repeat([]format.SchemaElement{group}, depth), footer.Schema)
	body := assemble(t, pages, &footer)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := readAll("f", body, byUnit)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > mostBytes {
		t.Errorf("it took %d MiB, and gave %v", taken>>20, err)
	}
}
