package foreign

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// sparkCodecs stand in for those of the library that cannot read all that Spark writes. It gives a page of nothing but nulls
// no bytes, and yet calls it compressed. And its LZ4 is Hadoop's, in which one block may have several chunks.
var sparkCodecs = parquet.FileCompressionCodecs(
	codec{&parquet.Snappy, unpackSnappy},
	codec{&parquet.Gzip, unpackGzip},
	codec{&parquet.Lz4Raw, unpackLZ4},
	codec{parquet.LookupCompressionCodec(format.Lz4), unpackEitherLZ4},
)

// codec decodes into the buffer that the library has made for a page, and never beyond it.
type codec struct {
	compress.Codec
	unpack func(page, packed []byte) (length int, _ error)
}

var errPageSize = errors.New("a page does not have the size that it states")

func (c codec) Decode(page, packed []byte) ([]byte, error) {
	if len(packed) == 0 {
		return page[:0], nil
	}
	length, err := c.unpack(page, packed)
	return page[:length], err
}

func unpackSnappy(page, packed []byte) (int, error) {
	length, err := snappy.DecodedLen(packed)
	if err != nil || length > len(page) {
		return 0, errPageSize
	}
	_, err = snappy.Decode(page, packed)
	return length, err
}

func unpackGzip(page, packed []byte) (int, error) {
	stream, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return 0, err
	}
	// One byte more lets a stream that fits reach its end, where its checksum is.
	plain, err := io.ReadAll(io.LimitReader(stream, int64(len(page))+1))
	if len(plain) > len(page) {
		return 0, errPageSize
	}
	return copy(page, plain), err
}

func unpackLZ4(page, packed []byte) (int, error) { return lz4.UncompressBlock(packed, page) }

// unpackEitherLZ4 also takes the bare block that some writers have stored under the same name.
func unpackEitherLZ4(page, packed []byte) (int, error) {
	if length, framed := unpackHadoopLZ4(page, packed); framed {
		return length, nil
	}
	return unpackLZ4(page, packed)
}

// unpackHadoopLZ4 reads blocks. Each is its plain length and then chunks, each behind its packed length, until that is reached.
func unpackHadoopLZ4(page, packed []byte) (length int, framed bool) {
	const lengthBytes = 4
	blockEnd := 0
	for len(packed) >= lengthBytes {
		stated := int(binary.BigEndian.Uint32(packed))
		packed = packed[lengthBytes:]
		if length == blockEnd {
			blockEnd += stated
			continue
		}
		if blockEnd > len(page) || stated > len(packed) {
			return 0, false
		}
		more, err := unpackLZ4(page[length:blockEnd], packed[:stated])
		if err != nil {
			return 0, false
		}
		length, packed = length+more, packed[stated:]
	}
	return length, length == blockEnd && len(packed) == 0
}
