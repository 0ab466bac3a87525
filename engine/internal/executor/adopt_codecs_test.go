package executor

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/model"
)

// withCodecs returns a file that has a row group for each.
func withCodecs(t *testing.T, codecs ...compress.Codec) (body []byte) {
	var footer format.FileMetaData
	var groups []format.RowGroup
	for i, codec := range codecs {
		var part bytes.Buffer
		if err := parquet.Write(&part, []foreignRow{{Time: int64(i), KW: new(1.0)}}, parquet.Compression(codec)); err != nil {
			t.Fatal(err)
		}
		file, err := parquet.OpenFile(bytes.NewReader(part.Bytes()), int64(part.Len()))
		if err != nil {
			t.Fatal(err)
		}
		footer = *file.Metadata()
		group := footer.RowGroups[0]
		group.Ordinal = int16(i)
		for c := range group.Columns {
			chunk := &group.Columns[c].MetaData
			chunk.DataPageOffset += int64(len(body))
			if chunk.DictionaryPageOffset != 0 {
				chunk.DictionaryPageOffset += int64(len(body))
			}
		}
		groups = append(groups, group)
		body = append(body, part.Bytes()...)
	}
	footer.RowGroups, footer.NumRows = groups, int64(len(groups))
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(body, binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded))), []byte("PAR1"))
}

func TestAFileWithMixedCodecsIsAdopted(t *testing.T) {
	n, key := newAdopter(), model.Alias{Object: "f", ETag: "e"}.Key()
	n.Objects[key] = withCodecs(t, &parquet.Uncompressed, &parquet.Snappy)
	task := model.OriginalTask{Key: key, Size: int64(len(n.Objects[key])), Mapping: model.Mapping{Time: "at"}}
	if _, err := n.Executor.DescribeOriginal(t.Context(), n, task); err != nil {
		t.Error(err)
	}
}
