package parquetfile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// page walks through the pages of a column chunk, as any release has written them. It unpacks values
// straight into their vectors. Its methods panic on damage, which in a file with no checksum table can be in a
// page's header: so whatever that says is checked against the page.
type page struct {
	rest                  []byte
	optional, checksummed bool
	storage

	header format.PageHeader
	// rows is zero for a dictionary. Of the rows, so many are present, and have a 1 in levels.
	rows, present int
	levels        []byte
	encoding      format.Encoding
	// stored holds the values, which take so many bytes once they are not compressed.
	stored     []byte
	size       int
	compressed bool

	reader  thrift.BytesReader
	headers *thrift.Decoder
	scratch []byte
}

var pages = sync.Pool{New: func() any {
	reader := new(thrift.CompactProtocol).NewReaderFromBytes(nil)
	return &page{reader: reader, headers: thrift.NewDecoder(reader)}
}}

func check(sound bool, damage string) {
	if !sound {
		panic(damage)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (p *page) next() {
	p.header = format.PageHeader{}
	p.reader.ResetBytes(p.rest)
	must(0, p.headers.Decode(&p.header))
	p.rest = slices.Clip(p.rest[p.reader.BytesRead():])
	p.stored, p.rest = slices.Clip(p.rest[:p.header.CompressedPageSize]), p.rest[p.header.CompressedPageSize:]
	check(p.checksummed || p.header.CRC == 0 || int32(crc32.ChecksumIEEE(p.stored)) == p.header.CRC, "a page fails its checksum")
	p.rows, p.present, p.size, p.compressed = 0, 0, int(p.header.UncompressedPageSize), true
	if p.header.Type == format.DictionaryPage {
		return
	}
	v2 := &p.header.DataPageHeaderV2.V
	check(p.header.Type == format.DataPageV2 && v2.NumValues > 0 && v2.NumValues == v2.NumRows, "a page is of an unknown kind")
	p.rows, p.present, p.encoding = int(v2.NumValues), int(v2.NumValues), v2.Encoding
	if p.optional {
		p.levels = must((&rle.Encoding{BitWidth: 1}).DecodeLevels(p.levels, p.stored[:v2.DefinitionLevelsByteLength]))
		check(len(p.levels) >= p.rows, "a page has too few levels")
		p.present = bytes.Count(p.levels[:p.rows], []byte{1})
	}
	check(p.present == p.rows-int(v2.NumNulls), "a page's values and nulls do not add up")
	p.stored, p.size = p.stored[v2.DefinitionLevelsByteLength:], p.size-int(v2.DefinitionLevelsByteLength)
	p.compressed = !v2.IsCompressed.Valid || v2.IsCompressed.V
}

// unpackInto fills a buffer of the right size.
func (p *page) unpackInto(values []byte) {
	if !p.compressed {
		check(len(p.stored) == len(values), "a page has the wrong size")
		copy(values, p.stored)
		return
	}
	if p.zstandard() {
		decompressZstd(values, p.stored)
		return
	}
	check(must(s2.DecodedLen(p.stored)) == len(values), "a page has the wrong size")
	must(s2.Decode(values, p.stored))
}

// values returns bytes that are valid until the next call. There is slack beyond them.
func (p *page) values() []byte {
	const slack = 64
	p.scratch = points.Resize(p.scratch, p.size+slack)
	p.unpackInto(p.scratch[:p.size])
	return p.scratch[:p.size]
}

func (p *page) appendNumbers(numbers []uint64) []uint64 {
	check(p.encoding == format.Plain && p.size == 8*p.present, "a page of numbers is misdescribed")
	numbers = slices.Grow(numbers, p.present)[:len(numbers)+p.present]
	p.unpackInto(cast[byte](numbers[len(numbers)-p.present:]))
	return numbers
}

func (p *page) appendDeltas(numbers []int64) []int64 {
	check(p.encoding == format.DeltaBinaryPacked, "a page of differences is misdescribed")
	numbers = slices.Grow(numbers, p.present)
	decoded := must(parquet.DeltaBinaryPacked.DecodeInt64(numbers[len(numbers):], p.values()))
	check(len(decoded) == p.present, "a page has the wrong number of rows")
	return append(numbers, decoded...) // which are mostly in place already
}

func (p *page) appendBooleans(numbers []uint64) []uint64 {
	bits := p.values()
	check(p.encoding == format.Plain && len(bits) >= (p.present+7)/8, "a page of booleans is misdescribed")
	for i := range p.present {
		numbers = append(numbers, uint64(bits[i/8]>>(i%8)&1))
	}
	return numbers
}

// appendTexts makes one copy, which all of the page's texts share.
func (p *page) appendTexts(texts []string) []string {
	before := len(texts)
	if p.rows > 0 && p.encoding == format.DeltaLengthByteArray {
		data, offsets, err := parquet.DeltaLengthByteArray.DecodeByteArray(nil, p.values(), nil)
		for i, all := 1, string(must(data, err)); i < len(offsets); i++ {
			texts = append(texts, all[offsets[i-1]:offsets[i]])
		}
	} else {
		data := p.values()
		for at, all := 0, string(data); at < len(all); {
			end := at + 4 + int(binary.LittleEndian.Uint32(data[at:]))
			texts, at = append(texts, all[at+4:end]), end
		}
	}
	check(p.rows == 0 || len(texts)-before == p.present, "a page has the wrong number of texts")
	return texts
}

// eachText shows each text with its row in the page. It is valid only during that call.
func (p *page) eachText(show func(row int, text []byte)) {
	if p.present == 0 {
		return
	}
	row, count := -1, 0
	next := func(text []byte) {
		if row++; p.optional {
			row += bytes.IndexByte(p.levels[row:], 1)
		}
		count++
		check(count <= p.present, "a page has too many texts")
		show(row, text)
	}
	if p.encoding == format.DeltaLengthByteArray {
		for _, text := range p.appendTexts(nil) {
			next([]byte(text))
		}
		return
	}
	for data := slices.Clip(p.values()); len(data) > 0; {
		end := 4 + int(binary.LittleEndian.Uint32(data))
		next(data[4:end])
		data = data[end:]
	}
	check(count == p.present, "a page has too few texts")
}

// readIndexes fills in positions in a dictionary of a size, and marks each that may differ from the one before it.
func (p *page) readIndexes(indexes []int32, size int, changes points.Bitmap, firstRow int) {
	check(p.encoding == format.RLEDictionary, "a page of tags is misdescribed")
	data := p.values()
	width, most := int(data[0]), uint32(0)
	check(width <= 32, "a page of tags is misdescribed")
	mask, previous := uint64(1)<<width-1, int32(-1)
	for at, row := 1, 0; row < len(indexes); {
		header, length := binary.Uvarint(data[at:])
		check(length > 0 && header > 1, "a run of tags is malformed")
		at += length
		if header&1 == 0 { // One value is repeated.
			value := int32(binary.LittleEndian.Uint64(data[at:at+8]) & mask)
			if value != previous {
				changes.Set(firstRow + row)
			}
			run := indexes[row : row+min(int(header>>1), len(indexes)-row)]
			fill(run, value)
			at, row, previous, most = at+(width+7)/8, row+len(run), value, max(most, uint32(value))
		} else { // Groups of eight are packed.
			run, packed := indexes[row:row+min(int(header>>1)*8, len(indexes)-row)], data[at:cap(data)]
			most = max(most, unpack(run, packed, width))
			markChanges(changes, firstRow+row, previous, run)
			at, row, previous = at+int(header>>1)*width, row+len(run), run[len(run)-1]
		}
		check(at <= len(data), "a run of tags is cut short")
	}
	check(int(most) < size, "a tag's value is not in its dictionary")
}

func fill[T any](run []T, value T) {
	for ; len(run) >= 4; run = run[4:] {
		run[0], run[1], run[2], run[3] = value, value, value, value
	}
	for i := range run {
		run[i] = value
	}
}

// unpack returns the highest.
func unpack(run []int32, packed []byte, width int) (most uint32) {
	mask, bit := uint64(1)<<width-1, uint(0)
	for shift := uint(width) & 63; width <= 14 && len(run) >= 4; run, bit = run[4:], bit+4*shift { // A word holds four.
		word := binary.LittleEndian.Uint64(packed[bit/8:]) >> (bit % 8)
		a, b, c, d := word&mask, word>>shift&mask, word>>shift>>shift&mask, word>>shift>>shift>>shift&mask
		run[0], run[1], run[2], run[3], most = int32(a), int32(b), int32(c), int32(d), max(most, uint32(max(a, b, c, d)))
	}
	for i := range run {
		value := uint32(binary.LittleEndian.Uint64(packed[bit/8:]) >> (bit % 8) & mask)
		run[i], most, bit = int32(value), max(most, value), bit+uint(width)
	}
	return most
}

// markChanges has no branch that depends on the values.
func markChanges(changes points.Bitmap, firstRow int, previous int32, run []int32) {
	for len(run) > 0 {
		part, word := run[:min(len(run), 64-firstRow%64)], uint64(0)
		for _, value := range part { // The marks come in from the top.
			word, previous = word>>1|-uint64(uint32(value^previous))&(1<<63), value
		}
		changes[firstRow/64] |= word >> (64 - len(part)) << (firstRow % 64)
		firstRow, run = firstRow+len(part), run[len(part):]
	}
}
