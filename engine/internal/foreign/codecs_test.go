package foreign

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/model"
)

// quirk writes pages as some other program does.
type quirk struct {
	compress.Codec
	pack func(plain []byte) []byte
}

func (q *quirk) Encode(dst, plain []byte) ([]byte, error) {
	return append(dst[:0], q.pack(plain)...), nil
}

func readWritten[Row any](t *testing.T, key string, rows []Row, tags []string, options ...parquet.WriterOption) (map[point]any, error) {
	var body bytes.Buffer
	if err := parquet.Write(&body, rows, options...); err != nil {
		t.Fatal(err)
	}
	all, _, err := readAll(key, body.Bytes(), model.Mapping{Time: "time", Tags: tags})
	return all, err
}

func TestABlockOfHadoopsLZ4MayHaveSeveralChunks(t *testing.T) {
	hadoop := &quirk{parquet.LookupCompressionCodec(format.Lz4), func(plain []byte) []byte {
		packed := binary.BigEndian.AppendUint32(nil, uint32(len(plain)))
		for part := range slices.Chunk(plain, 100) {
			chunk, _ := parquet.Lz4Raw.Encode(nil, part)
			packed = append(binary.BigEndian.AppendUint32(packed, uint32(len(chunk))), chunk...)
		}
		return append(packed, 0, 0, 0, 0)
	}}
	rows, want := make([]reading, 100), map[point]any{}
	for i := range rows {
		rows[i] = reading{Time: int64(i), KW: new(float64(i))}
		want[point{"unit=0,", int64(i), "kw"}] = float64(i)
	}
	got, err := readWritten(t, "f", rows, []string{"unit"}, parquet.Compression(hadoop))
	if wrong := difference(got, want); err != nil || wrong != "" {
		t.Error(err, wrong)
	}
}

func TestACompressedPageOfNullsMayHaveNoBytes(t *testing.T) {
	for _, plain := range []compress.Codec{&parquet.Snappy, &parquet.Gzip, &parquet.Zstd, &parquet.Lz4Raw} {
		spark := &quirk{plain, func(page []byte) (packed []byte) {
			if len(page) > 0 {
				packed, _ = plain.Encode(nil, page)
			}
			return packed
		}}
		if got, err := readWritten(t, "f", []reading{{}}, nil, parquet.Compression(spark)); err != nil || len(got) != 1 {
			t.Errorf("%s: got %v and %v", plain, got, err)
		}
	}
}

func TestPaddedTimesAreRefusedWithTheirCause(t *testing.T) {
	type row struct {
		Time deprecated.Int96 `parquet:"time"`
		KW   float64          `parquet:"kw"`
	}
	padded := &quirk{&parquet.Snappy, func(page []byte) []byte {
		packed, _ := parquet.Snappy.Encode(nil, slices.Concat(page, make([]byte, 8)))
		return packed
	}}
	_, err := readWritten(t, "f", []row{{}}, nil, parquet.Compression(padded), parquet.CreatedBy("fastparquet-python", "2025.12.0", "0"))
	if !strings.Contains(fmt.Sprint(err), `times="int64"`) {
		t.Error(err)
	}
}

func TestOnlyAnOlderDuckDBSpellsANullFolderAsNULL(t *testing.T) {
	for version, series := range map[string]string{"v1.1.3": "", "v1.5.1": "zone=NULL,", "v1.10.0": "zone=NULL,"} {
		got, err := readWritten(t, "zone=NULL/f", []reading{{}}, []string{"zone"}, parquet.CreatedBy("DuckDB", version, "0"))
		if wrong := difference(got, map[point]any{{series, 0, "unit"}: int64(0)}); err != nil || wrong != "" {
			t.Error(version, err, wrong)
		}
	}
}
