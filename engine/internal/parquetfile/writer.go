package parquetfile

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

// maxColumns leaves room to roll up, and to merge, tables of points.MaxColumns.
const maxColumns = 16 * points.MaxColumns

const magic = "PAR1"

// Writer makes one file. It holds the bytes that have not been taken.
type Writer struct {
	columns  []column
	elements []format.SchemaElement // by column
	layout   layout
	compress compressor
	footer   writtenFooter
	// footerBytes counts those of its row groups, and failure is why one of them could not be encoded.
	footerBytes int64
	failure     error
	held        []byte
	// keys holds the chunks of times and tags that go just before the footer.
	keys    []byte
	section section
	summer  summer
	span    model.Span
	// nanoseconds is set if the file keeps them, and coarseGroups then numbers the row groups that have none.
	nanoseconds  *format.SchemaElement
	coarseGroups []int
}

// NewWriter starts a file of a table.
func NewWriter(table string, schema Schema) (*Writer, error) {
	return newWriter(layout{Version: schema.version(), Table: table}, schema)
}

func newWriter(l layout, schema Schema) (*Writer, error) {
	if len(schema) > maxColumns {
		return nil, fmt.Errorf("a file cannot have %d columns", len(schema))
	}
	w := &Writer{columns: schema.sorted(), compress: s2.EncodeSnappyBetter, held: []byte(magic), span: model.Span{Min: math.MaxInt64, Max: math.MinInt64}}
	if l.Checksummed = true; l.Dense {
		w.compress = compressZstd
	}
	tree := []format.SchemaElement{{Name: "points", NumChildren: thrift.New(int32(len(w.columns)))}}
	for i, name := range parquetNames(w.columns) {
		c, top := w.columns[i], len(tree)
		if l.storageOf(c).decimal != nil {
			tree, l.Columns = append(tree, fractionElements(name)...), append(l.Columns, c, column{c.Name, denominatorRole})
		} else {
			tree, l.Columns = append(tree, elementOf(name, c.node())), append(l.Columns, c)
		}
		w.elements = append(w.elements, tree[top])
	}
	text, err := json.Marshal(l)
	w.layout, w.footer = l, writtenFooter{
		Version: 2, CreatedBy: "keelson", KeyValueMetadata: []format.KeyValue{{Key: footerKey, Value: string(text)}},
		Schema: tree, ColumnOrders: slices.Repeat([]format.ColumnOrder{{Value: new(format.TypeDefinedOrder)}}, len(l.Columns)),
	}
	return w, err
}

func elementOf(name string, node parquet.Node) format.SchemaElement {
	element := format.SchemaElement{Name: name, Type: thrift.New(*node.Type().PhysicalType()), RepetitionType: thrift.New(format.Required)}
	if node.Optional() {
		element.RepetitionType = thrift.New(format.Optional)
	}
	if logical := node.Type().LogicalType(); logical != nil {
		element.LogicalType = *logical
	}
	if converted := node.Type().ConvertedType(); converted != nil {
		element.ConvertedType = thrift.New(*converted)
	}
	return element
}

// Encode returns a file of one row group, which is soon to be merged.
func Encode(table string, schema Schema, v *points.Vectors) (model.Output, error) {
	w, err := NewWriter(table, schema)
	if err != nil {
		return model.Output{}, err
	}
	w.Hasten()
	if err := w.Write(v); err != nil {
		return model.Output{}, err
	}
	return w.Finish()
}

// Hasten has the file compressed in two thirds of the time, into about 2% more bytes.
func (w *Writer) Hasten() { w.compress = s2.EncodeSnappy }

// Write encodes a row group and appends it.
func (w *Writer) Write(vectors *points.Vectors) error {
	group, err := w.Encode(vectors)
	if err == nil {
		w.Append(group)
	}
	return err
}

// Append adds a row group that a writer with the same schema has encoded. It leaves the group as it is.
func (w *Writer) Append(group Encoded) {
	if group.meta.NumRows == 0 {
		return
	}
	if w.nanoseconds != nil && !group.hasNanoseconds {
		w.coarseGroups = append(w.coarseGroups, len(w.footer.RowGroups))
	}
	group.meta.Columns = slices.Clone(group.meta.Columns)
	if w.layout.ByField {
		if w.section = (section{append(w.section.groups, group), w.section.bytes + group.Len()}); w.section.bytes >= sectionBytes {
			w.layOut()
		}
		return
	}
	keyBytes := w.setKeysApart(&group)
	move(group.meta.Columns[w.keyColumns():], w.length()-keyBytes)
	group.meta.FileOffset = w.length()
	w.held = append(w.held, group.data[keyBytes:]...)
	w.record(&group)
}

// setKeysApart returns how many of the group's first bytes it has taken.
func (w *Writer) setKeysApart(group *Encoded) (keyBytes int64) {
	keys := group.meta.Columns[:w.keyColumns()]
	for i := range keys {
		keyBytes += keys[i].MetaData.TotalCompressedSize
	}
	move(keys, int64(len(w.keys)))
	w.keys = append(w.keys, group.data[:keyBytes]...)
	return keyBytes
}

// record puts a group whose chunks have their places into the footer.
func (w *Writer) record(group *Encoded) {
	written, err := writeGroup(&group.meta)
	w.footerBytes, w.failure = w.footerBytes+int64(len(written.data)), cmp.Or(w.failure, err)
	w.footer.RowGroups, w.footer.NumRows = append(w.footer.RowGroups, written), w.footer.NumRows+group.meta.NumRows
	w.span = model.Span{Min: min(w.span.Min, group.span.Min), Max: max(w.span.Max, group.span.Max)}
}

func (w *Writer) length() int64 { return w.summer.length + int64(len(w.held)) }

func move(chunks []format.ColumnChunk, by int64) {
	for i := range chunks {
		chunk := &chunks[i].MetaData
		if chunk.DataPageOffset += by; slices.Contains(chunk.Encoding, format.RLEDictionary) {
			chunk.DictionaryPageOffset += by
		}
	}
}

// forDashboards reports whether the file is a rollup's from level 5 on.
func (w *Writer) forDashboards() bool { return w.layout.Version >= level5Version && !w.layout.Dense }

// keyColumns returns how many of the first columns are stored apart from their row groups. In a rollup those are the
// time and the tags, which are small. The request for the footer brings them too, so a field takes only one more.
func (w *Writer) keyColumns() int {
	if !w.forDashboards() {
		return 0
	}
	return slices.IndexFunc(w.columns, column.holdsCells)
}

func (w *Writer) pageRows() int {
	if w.forDashboards() {
		return summaryPageRows
	}
	return pageRows
}

// Grow makes room for so many more bytes.
func (w *Writer) Grow(bytes int) { w.held = slices.Grow(w.held, bytes) }

// Len returns the size of the file so far.
func (w *Writer) Len() int64 { return w.length() + int64(len(w.keys)+w.section.bytes) + w.footerBytes }

// Held returns the number of bytes that Take would.
func (w *Writer) Held() int { return len(w.held) }

// Take returns the next bytes of the file, which are valid until the next Append.
func (w *Writer) Take() []byte {
	data := w.held
	w.held = data[:0]
	w.summer.add(data)
	return data
}

// Finish ends the file, and returns the bytes that were not taken. A file with no rows has none.
func (w *Writer) Finish() (model.Output, error) {
	if len(w.section.groups) > 0 {
		w.layOut()
	}
	if w.footer.NumRows == 0 || w.failure != nil {
		return model.Output{}, w.failure
	}
	if err := w.settleNanoseconds(); err != nil {
		return model.Output{}, err
	}
	for i, group := range w.footer.RowGroups {
		moved, err := group.moved(w.keyColumns(), w.length())
		if err != nil {
			return model.Output{}, err
		}
		w.footer.RowGroups[i] = moved
	}
	w.held = append(w.held, w.keys...)
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &w.footer)
	if err != nil {
		return model.Output{}, err
	}
	footer = append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), magic...)
	return model.Output{Body: w.summer.finish(append(w.held, footer...)), Span: w.span, Rows: uint64(w.footer.NumRows), Meta: []byte(Meta)}, nil
}
