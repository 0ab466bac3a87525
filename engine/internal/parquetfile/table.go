package parquetfile

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// Table makes a Parquet file of plain types for other programs, one row group after another. Each of its columns has
// one kind. A row's cells are added first, and its time then ends it.
type Table struct {
	// time is nil if the rows have none.
	time    *format.SchemaElement
	columns []tableColumn
	footer  writtenFooter
	length  int64

	// times and bytes are of the row group in hand.
	times []int64
	bytes int
}

// tableColumn has the cells of the row group in hand.
type tableColumn struct {
	element format.SchemaElement
	// Its Rows stay empty for as long as no row lacks a cell. The Bits of a text are a position in Texts, which has each once.
	points.Column
	positions map[string]uint64
}

var tableTypes = map[points.Kind]parquet.Node{
	points.Float:    parquet.Leaf(parquet.DoubleType),
	points.Integer:  parquet.Int(64),
	points.Unsigned: parquet.Uint(64),
	points.Boolean:  parquet.Leaf(parquet.BooleanType),
	points.Text:     parquet.String(),
}

// TimeColumn is the first of a Table, unless it has no name.
type TimeColumn struct {
	Name string
	// IsInteger is set unless it is a timestamp in nanoseconds.
	IsInteger bool
}

// NewTable takes the names and kinds of the columns behind the time.
func NewTable(time TimeColumn, names []string, kinds []points.Kind) *Table {
	t, tree := &Table{columns: make([]tableColumn, len(names))}, []format.SchemaElement{{Name: "rows"}}
	if time.Name != "" {
		node := parquet.Timestamp(parquet.Nanosecond)
		if time.IsInteger {
			node = parquet.Int(64)
		}
		t.time = new(elementOf(time.Name, node))
		tree = append(tree, *t.time)
	}
	for i, name := range names {
		c := &t.columns[i]
		c.element, c.Kind = elementOf(name, parquet.Optional(tableTypes[kinds[i]])), kinds[i]
		tree = append(tree, c.element)
	}
	tree[0].NumChildren = thrift.New(int32(len(tree) - 1))
	t.footer = writtenFooter{
		Version: 2, CreatedBy: "keelson", Schema: tree,
		ColumnOrders: slices.Repeat([]format.ColumnOrder{{Value: new(format.TypeDefinedOrder)}}, len(tree)-1),
	}
	return t
}

// Rows returns how many the row group in hand has.
func (t *Table) Rows() int { return len(t.times) }

// Bytes returns about how many its values take.
func (t *Table) Bytes() int { return t.bytes }

// Repeat gives a column one value in each of the next rows. One with no kind is null.
func (t *Table) Repeat(column int, value *points.Point, rows int) {
	if value.Kind == 0 {
		return
	}
	c, bits := &t.columns[column], value.Bits
	if c.Kind == points.Text {
		bits = t.positionOf(c, value.Text)
	}
	t.noteRows(c, rows)
	for range rows {
		c.Bits = append(c.Bits, bits)
	}
}

// Add gives a column a value for each of the next rows. It takes texts only if that is its kind.
func (t *Table) Add(column int, bits []uint64, texts []string) {
	c := &t.columns[column]
	t.noteRows(c, len(bits))
	if c.Kind != points.Text {
		c.Bits = append(c.Bits, bits...)
		return
	}
	for _, text := range texts {
		c.Bits = append(c.Bits, t.positionOf(c, text))
	}
}

// noteRows comes before a column gets cells for so many of the next rows.
func (t *Table) noteRows(c *tableColumn, rows int) {
	const cellBytes = 8
	t.bytes += rows * cellBytes
	if len(c.Bits) == len(t.times) {
		return
	}
	c.listRows()
	for row := range rows {
		c.Rows = append(c.Rows, uint32(len(t.times)+row))
	}
}

func (c *tableColumn) listRows() {
	for row := len(c.Rows); row < len(c.Bits); row++ {
		c.Rows = append(c.Rows, uint32(row))
	}
}

func (t *Table) positionOf(c *tableColumn, text string) uint64 {
	const entryBytes = 48
	if last := len(c.Bits) - 1; last >= 0 && c.Texts[c.Bits[last]] == text {
		return c.Bits[last]
	}
	position, found := c.positions[text]
	if found {
		return position
	}
	if c.positions == nil {
		c.positions = map[string]uint64{}
	}
	position = uint64(len(c.Texts))
	c.positions[text], c.Texts = position, append(c.Texts, text)
	t.bytes += entryBytes + len(text)
	return position
}

// EndRows follows the cells of some rows.
func (t *Table) EndRows(times ...int64) {
	const timeBytes = 8
	t.times, t.bytes = append(t.times, times...), t.bytes+len(times)*timeBytes
}

// Flush ends the row group in hand, and gives the file's next bytes to a function, which must not keep them.
func (t *Table) Flush(write func([]byte) error) error {
	if t.length == 0 {
		if err := t.write(write, []byte(magic)); err != nil {
			return err
		}
	}
	if len(t.times) == 0 {
		return nil
	}
	e := newEncoder(len(t.times), pageRows, s2.EncodeSnappy)
	defer e.release()
	group := format.RowGroup{NumRows: int64(e.rows), FileOffset: t.length}
	// Each chunk is given away as it is made, so that only one is held twice.
	endChunk := func() error {
		move(e.chunks[len(e.chunks)-1:], t.length)
		group.TotalByteSize += e.chunk.TotalUncompressedSize
		chunk := e.out
		e.out = e.out[:0]
		return cmp.Or(e.err, t.write(write, chunk))
	}
	if t.time != nil {
		e.begin(storage{}, t.time)
		e.field(&points.Column{Kind: points.Integer, Bits: cast[uint64](t.times)}) // The fastparquet engine of pandas misreads long deltas.
		e.bound(cast[byte]([]int64{slices.Min(t.times)}), cast[byte]([]int64{slices.Max(t.times)}))
		if err := endChunk(); err != nil {
			return err
		}
	}
	for i := range t.columns {
		t.columns[i].encode(e)
		if err := endChunk(); err != nil {
			return err
		}
	}
	group.Columns, group.TotalCompressedSize = e.chunks, t.length-group.FileOffset
	written, err := writeGroup(&group)
	t.footer.RowGroups, t.footer.NumRows = append(t.footer.RowGroups, written), t.footer.NumRows+group.NumRows
	t.times, t.bytes = t.times[:0], 0
	return err
}

// encode leaves the column empty.
func (c *tableColumn) encode(e *encoder) {
	if len(c.Bits) < e.rows {
		c.listRows()
	}
	e.begin(storage{}, &c.element)
	if c.Kind != points.Text || len(c.Bits) == 0 {
		e.field(&c.Column)
	} else {
		e.indexes = points.Resize(e.indexes, len(c.Bits))
		for i, position := range c.Bits {
			e.indexes[i] = int32(position)
		}
		e.dictionary(len(c.Texts), appendPlain(e.values[:0], c.Texts))
		e.pages(format.RLEDictionary, c.Rows, len(c.Bits), func(into []byte, from, to int) ([]byte, error) {
			return encodeIndexes(into, e.indexes[from:to], len(c.Texts))
		})
	}
	if len(c.Bits) < e.rows { // Its room would add up over columns that take turns.
		c.Bits = nil
	}
	c.Bits, c.Rows, c.Texts, c.positions = c.Bits[:0], nil, nil, nil
}

func (t *Table) write(to func([]byte) error, data []byte) error {
	t.length += int64(len(data))
	return to(data)
}

// Finish is Flush for the last row group, and adds the footer.
func (t *Table) Finish(write func([]byte) error) error {
	if err := t.Flush(write); err != nil {
		return err
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &t.footer)
	if err != nil {
		return err
	}
	return write(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), magic...))
}
