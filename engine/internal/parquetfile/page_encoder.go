package parquetfile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// pageRows numbers take 64 KiB, which stay in the processor's cache while they are compressed.
// A query decodes whole pages, so those of summaries have only summaryPageRows.
const pageRows, summaryPageRows = 8192, 2048

// keptPageBytes is the longest page for which an idle encoder keeps room.
const keptPageBytes = 1 << 20

// compressor writes Snappy's format, or Zstandard's in a dense file, into out if that is long enough.
type compressor func(out, data []byte) []byte

// encoder writes the column chunks of a row group, and keeps its first error.
type encoder struct {
	rows, pageRows int
	compress       compressor
	out            []byte
	chunks         []format.ColumnChunk
	chunk          *format.ColumnMetaData // the last of them
	optional       bool
	// bare leaves the chunk's pages of data uncompressed.
	bare bool
	storage
	err error

	header  bytes.Buffer
	headers *thrift.Encoder
	// The rest is scratch.
	present, levels, values, compressed []byte
	tagRows                             []uint32
	indexes                             []int32
	ends                                []int
	scaled                              []int64
}

var encoders = sync.Pool{New: func() any {
	e := new(encoder)
	e.headers = thrift.NewEncoder(new(thrift.CompactProtocol).NewWriter(&e.header))
	return e
}}

func newEncoder(rows, pageRows int, compress compressor) *encoder {
	e := encoders.Get().(*encoder)
	e.rows, e.pageRows, e.compress, e.out, e.err = rows, pageRows, compress, e.out[:0], nil
	return e
}

// reusable is false after a page of long texts. No budget counts what the pool holds.
func (e *encoder) reusable() bool { return cap(e.values) <= keptPageBytes }

// result returns the chunks, in memory that no later use of the encoder touches.
func (e *encoder) result() []byte {
	if e.reusable() {
		return slices.Clone(e.out)
	}
	return e.out
}

func (e *encoder) release() {
	if e.reusable() {
		e.chunks, e.chunk = nil, nil
		encoders.Put(e)
	}
}

// begin starts the chunk of a leaf, given its path in the schema. Only the first element may be optional.
func (e *encoder) begin(s storage, path ...*format.SchemaElement) {
	e.chunks = append(e.chunks, format.ColumnChunk{})
	e.chunk = &e.chunks[len(e.chunks)-1].MetaData
	*e.chunk = format.ColumnMetaData{Type: path[len(path)-1].Type.V, Codec: format.Snappy, NumValues: int64(e.rows)}
	for _, element := range path {
		e.chunk.PathInSchema = append(e.chunk.PathInSchema, element.Name)
	}
	if e.storage, e.bare = s, false; s.zstandard() {
		e.chunk.Codec = format.Zstd
	}
	if e.optional = path[0].RepetitionType.V == format.Optional; e.optional {
		e.chunk.Encoding = append(e.chunk.Encoding, format.RLE)
	}
}

func (e *encoder) bound(least, most []byte) {
	e.chunk.Statistics.MinValue, e.chunk.Statistics.MaxValue = least, most
}

func (e *encoder) dictionary(count int, plain []byte) {
	e.chunk.DictionaryPageOffset, e.chunk.Encoding = int64(len(e.out)), append(e.chunk.Encoding, format.Plain)
	e.values = plain
	header := format.DictionaryPageHeader{NumValues: int32(count), Encoding: format.Plain}
	e.page(format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(header)}, nil, e.values)
}

// pages writes so many values, which belong to the given rows unless every row has one. The function
// encodes a range of them into an empty buffer.
func (e *encoder) pages(encoding format.Encoding, rows []uint32, values int, encode func(into []byte, from, to int) ([]byte, error)) {
	if values != e.rows && (!e.optional || values != len(rows)) {
		e.err = errors.New("a column of a row group has too few values")
		return
	}
	e.chunk.DataPageOffset, e.chunk.Encoding = int64(len(e.out)), append(e.chunk.Encoding, encoding)
	e.chunk.Statistics.NullCount = int64(e.rows - values)
	for first, from := 0, 0; first < e.rows; first += e.pageRows {
		count := min(e.pageRows, e.rows-first)
		to := first + count
		if values < e.rows {
			to, _ = slices.BinarySearch(rows, uint32(to))
		}
		var err error
		if e.levels = e.levels[:0]; e.optional {
			e.encodeLevels(first, count, rows, from, to)
		}
		e.values, err = encode(e.values[:0], from, to)
		e.err = cmp.Or(e.err, err)
		e.page(format.PageHeader{Type: format.DataPageV2, DataPageHeaderV2: thrift.New(format.DataPageHeaderV2{
			NumValues: int32(count), NumRows: int32(count), NumNulls: int32(count - (to - from)), Encoding: encoding,
			DefinitionLevelsByteLength: int32(len(e.levels)), Statistics: format.Statistics{NullCount: int64(count - (to - from))},
		})}, e.levels, e.values)
		from = to
	}
}

// encodeLevels says which of so many rows from the first have one of the values in a range.
func (e *encoder) encodeLevels(first, count int, rows []uint32, from, to int) {
	if to-from == count || to == from { // one run
		e.levels = append(binary.AppendUvarint(e.levels, uint64(count)<<1), byte(min(to-from, 1)))
		return
	}
	e.present = points.Resize(e.present, count)
	clear(e.present)
	for _, row := range rows[from:to] {
		e.present[int(row)-first] = 1
	}
	var err error
	e.levels, err = (&rle.Encoding{BitWidth: 1}).EncodeLevels(e.levels, e.present)
	e.err = cmp.Or(e.err, err)
}

// page gives the page a checksum of its own, since the first two releases know no checksum table.
func (e *encoder) page(header format.PageHeader, levels, values []byte) {
	stored := values
	if e.bare {
		header.DataPageHeaderV2.V.IsCompressed = thrift.New(false)
	} else {
		e.compressed = e.compress(e.compressed[:cap(e.compressed)], values)
		stored = e.compressed
	}
	header.UncompressedPageSize, header.CompressedPageSize = int32(len(levels)+len(values)), int32(len(levels)+len(stored))
	header.CRC = int32(crc32.Update(crc32.ChecksumIEEE(levels), crc32.IEEETable, stored))
	e.header.Reset()
	e.err = cmp.Or(e.err, e.headers.Encode(&header))
	e.out = append(append(append(e.out, e.header.Bytes()...), levels...), stored...)
	e.chunk.TotalUncompressedSize += int64(e.header.Len()) + int64(header.UncompressedPageSize)
	e.chunk.TotalCompressedSize += int64(e.header.Len()) + int64(header.CompressedPageSize)
}
