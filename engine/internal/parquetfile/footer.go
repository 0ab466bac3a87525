package parquetfile

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/model"
)

type rowGroup struct {
	span   model.Span
	rows   int
	chunks []chunk // by column
	// directory is nil in a file that is adopted or packed.
	directory *atomic.Pointer[directory]
	// fetches counts the reads of a few series that have needed a request for it. It is nil as the directory is.
	fetches *atomic.Int32
}

type chunk struct {
	bytes byteRange
	// unpacked is its size once it is not compressed.
	unpacked int64
	// values counts the rows that have one. It only guides choices of layout, since nothing vouches for it in a file with no checksum table.
	values int
	// least and most bound a tag's values, unless they are empty.
	least, most string
	storage
}

// storedFooter is the part of format.FileMetaData that a read needs. All of it would take ten times the footer's length.
type storedFooter struct {
	RowGroups        thrift.Slice[storedGroup]     `thrift:"4,required"`
	KeyValueMetadata thrift.Slice[format.KeyValue] `thrift:"5,optional"`
}

type storedGroup struct {
	Columns thrift.Slice[storedChunk] `thrift:"1,required"`
	NumRows int64                     `thrift:"3,required"`
}

type storedChunk struct {
	MetaData struct {
		TotalUncompressedSize int64 `thrift:"6,required"`
		TotalCompressedSize   int64 `thrift:"7,required"`
		DataPageOffset        int64 `thrift:"9,required"`
		DictionaryPageOffset  int64 `thrift:"11,optional"`
		Statistics            struct {
			NullCount int64  `thrift:"3,optional"`
			MaxValue  []byte `thrift:"5,optional"`
			MinValue  []byte `thrift:"6,optional"`
		} `thrift:"12,optional"`
	} `thrift:"3,optional"`
}

// footerParser reuses the last layout, which the next file mostly shares.
type footerParser struct {
	text   string
	layout layout
}

var footerParsers = sync.Pool{New: func() any { return new(footerParser) }}

// parseFooter is given a tail that holds it.
func parseFooter(tail []byte) (layout, []rowGroup, error) {
	p := footerParsers.Get().(*footerParser)
	defer footerParsers.Put(p)
	if string(tail[len(tail)-len(magic):]) != magic {
		return layout{}, nil, errors.New("it is not Parquet")
	}
	footer, meta := tail[int64(len(tail))-footerLength(tail):len(tail)-trailerBytes], new(storedFooter)
	err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReaderFromBytes(footer)).Decode(meta)
	if err != nil {
		return layout{}, nil, err
	}
	if err := p.parseLayout(meta); err != nil {
		return layout{}, nil, err
	}
	groups := make([]rowGroup, len(meta.RowGroups))
	for i := range groups {
		if groups[i], err = groupOf(&meta.RowGroups[i], &p.layout); err != nil {
			return layout{}, nil, err
		}
	}
	return p.layout, groups, nil
}

func (p *footerParser) parseLayout(meta *storedFooter) error {
	var text string
	if i := slices.IndexFunc(meta.KeyValueMetadata, func(pair format.KeyValue) bool { return pair.Key == footerKey }); i >= 0 {
		text = meta.KeyValueMetadata[i].Value
	}
	if text != "" && text == p.text {
		return nil
	}
	var l layout
	data := []byte(text)
	if err := json.Unmarshal(data, &l); err != nil {
		return fmt.Errorf("reading the footer's %q key: %w", footerKey, err)
	}
	if l.Version < plainVersion || l.Version > level7Version {
		return fmt.Errorf("the format version is %d, and this build reads only %d to %d", l.Version, plainVersion, level7Version)
	}
	l.Columns = slices.DeleteFunc(l.Columns, column.isDenominator)
	if last := len(l.Columns) - 1; last > 0 && l.Columns[last] == nanosecondsColumn {
		l.Columns, l.unread = l.Columns[:last], 1
	}
	if len(l.Columns) == 0 || l.Columns[0].Role != timeRole || slices.ContainsFunc(l.Columns, func(c column) bool { return !c.known() }) {
		return errMismatch
	}
	for field, digits := range l.Decimals {
		if digits == nil || !digits.Exact() {
			return fmt.Errorf("the decimals of %q have impossible digits", field)
		}
	}
	p.text, p.layout = string(data), l
	return nil
}

var errMismatch = fmt.Errorf("the footer's %q key does not match the schema", footerKey)

func groupOf(stored *storedGroup, l *layout) (rowGroup, error) {
	columns, leaf := l.Columns, 0
	g := rowGroup{rows: int(stored.NumRows), chunks: make([]chunk, len(columns))}
	for i := range g.chunks {
		if leaf >= len(stored.Columns) {
			return g, errMismatch
		}
		meta := &stored.Columns[leaf].MetaData
		offset := meta.DataPageOffset
		if meta.DictionaryPageOffset != 0 {
			offset = meta.DictionaryPageOffset
		}
		g.chunks[i].unpacked, g.chunks[i].storage = meta.TotalUncompressedSize, l.storageOf(columns[i])
		g.chunks[i].values = g.rows - min(max(int(meta.Statistics.NullCount), 0), g.rows)
		if g.chunks[i].bytes = (byteRange{offset, offset + meta.TotalCompressedSize}); columns[i].Role == tagRole {
			g.chunks[i].least, g.chunks[i].most = string(meta.Statistics.MinValue), string(meta.Statistics.MaxValue)
		}
		if leaf++; g.chunks[i].decimal != nil {
			leaf++ // its denominator
		}
	}
	if leaf+l.unread != len(stored.Columns) {
		return g, errMismatch
	}
	times := &stored.Columns[0].MetaData.Statistics
	if len(times.MinValue) != 8 || len(times.MaxValue) != 8 {
		return g, errors.New("a row group has no bounds on its time")
	}
	g.span = model.Span{Min: int64(binary.LittleEndian.Uint64(times.MinValue)), Max: int64(binary.LittleEndian.Uint64(times.MaxValue))}
	return g, nil
}
