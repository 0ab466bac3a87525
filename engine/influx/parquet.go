package influx

import (
	"cmp"
	"math"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/snappy"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

const (
	// Rows go to the library in batches of about batchBytes, and it holds those of a row group until that has rowGroupBytes.
	batchBytes, rowGroupBytes = 128 << 10, 16 << 20
	// cellBytes is what a number counts for in those.
	cellBytes = 8
)

// parquetEncoder streams a table as a Parquet file of plain types.
type parquetEncoder struct {
	*body
	*table
	epoch time.Duration

	file *parquet.GenericWriter[any]
	// batch has the values of each column, and texts the contents of their strings.
	batch [][]parquet.Value
	texts []byte
	// These are the bytes of the batch and of the row group, and the most that a row group has had.
	batched, grouped, mostGrouped int
}

func newParquet(b *body, f format) *parquetEncoder { return &parquetEncoder{body: b, epoch: f.epoch} }

// orderedGroup keeps its fields in the statement's order, where the library would sort them by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g *orderedGroup) Fields() []parquet.Field { return g.fields }

func (g *orderedGroup) add(name string, node parquet.Node) {
	g.Group[name] = node
	g.fields = append(g.fields, parquet.Group{name: node}.Fields()...)
}

// quickSnappy takes half the time of the library's own, for a few more bytes.
type quickSnappy struct{ snappy.Codec }

func (*quickSnappy) Encode(to, from []byte) ([]byte, error) {
	return s2.EncodeSnappy(to[:cap(to)], from), nil
}

var parquetTypes = map[points.Kind]parquet.Node{
	points.Float:    parquet.Leaf(parquet.DoubleType),
	points.Integer:  parquet.Int(64),
	points.Unsigned: parquet.Uint(64),
	points.Boolean:  parquet.Leaf(parquet.BooleanType),
	points.Text:     parquet.Encoded(parquet.String(), &parquet.RLEDictionary),
}

func (e *parquetEncoder) describe(l layout) error {
	e.table = newTable(l)
	root := &orderedGroup{Group: parquet.Group{}}
	if l.timeColumn != "" {
		instant := parquet.Timestamp(parquet.Nanosecond)
		if e.epoch > 0 {
			instant = parquet.Int(64)
		}
		root.add(l.timeColumn, parquet.Encoded(instant, &parquet.DeltaBinaryPacked))
	}
	for i, name := range e.names {
		root.add(name, parquet.Optional(parquetTypes[e.cellKinds[i]]))
	}
	const columnBytes, allPagesBytes = 8 << 10, 2 << 20
	pageBytes := min(max(allPagesBytes/len(root.fields), 1<<10), pieceBytes)
	if err := e.reserve(len(root.fields) * (columnBytes + 2*pageBytes)); err != nil {
		return err
	}
	e.batch = make([][]parquet.Value, len(root.fields))
	e.file = parquet.NewGenericWriter[any](e.body, parquet.NewSchema("rows", root), parquet.Compression(&quickSnappy{}),
		parquet.PageBufferSize(pageBytes), parquet.ColumnPageBuffers(parquet.NewChunkBufferPool(pageBytes)), parquet.DataPageVersion(1))
	return nil
}

func (e *parquetEncoder) reserve(bytes int) error {
	if !e.held.Grow(int64(bytes)) {
		return errNoMemory
	}
	return nil
}

func (e *parquetEncoder) addRow(at int64, values []points.Point) error {
	cells, err := e.cellsOf(values)
	if err != nil {
		return err
	}
	first := len(e.batch) - len(e.names)
	if e.epoch > 0 {
		at /= int64(e.epoch)
	}
	if first > 0 {
		e.batch[0] = append(e.batch[0], parquet.Int64Value(at).Level(0, 0, 0))
	}
	if err := cmp.Or(e.addCells(first, e.head), e.addCells(first+len(e.head), cells)); err != nil {
		return err
	}
	if e.batched += cellBytes * len(e.batch); e.batched+len(e.texts) < batchBytes {
		return nil
	}
	return e.writeBatch()
}

// addCells takes those of the columns from one on.
func (e *parquetEncoder) addCells(first int, cells []points.Point) error {
	batch := e.batch[first:]
	for i := range cells {
		switch p := &cells[i]; p.Kind {
		case 0:
			batch[i] = append(batch[i], parquet.NullValue().Level(0, 0, first+i))
		case points.Float:
			batch[i] = append(batch[i], parquet.DoubleValue(math.Float64frombits(p.Bits)).Level(0, 1, first+i))
		case points.Boolean:
			batch[i] = append(batch[i], parquet.BooleanValue(p.Bits != 0).Level(0, 1, first+i))
		case points.Text:
			if len(e.texts) > batchBytes { // One row can repeat a long string in thousands of columns.
				if err := e.account(len(p.Text)); err != nil {
					return err
				}
			}
			start := len(e.texts)
			e.texts = append(e.texts, validUTF8(p.Text)...)
			batch[i] = append(batch[i], parquet.ByteArrayValue(e.texts[start:]).Level(0, 1, first+i))
		default:
			batch[i] = append(batch[i], parquet.Int64Value(int64(p.Bits)).Level(0, 1, first+i))
		}
	}
	return nil
}

// account charges for the row group with the batch and so many bytes more. The library holds a value beside its encoding.
func (e *parquetEncoder) account(more int) error {
	grown := e.grouped + e.batched + len(e.texts) + more - e.mostGrouped
	if grown <= 0 {
		return nil
	}
	e.mostGrouped += grown
	return e.reserve(2 * grown)
}

func (e *parquetEncoder) writeBatch() error {
	if err := e.account(0); err != nil {
		return err
	}
	for i, column := range e.file.ColumnWriters() {
		if _, err := column.WriteRowValues(e.batch[i]); err != nil {
			return err
		}
		e.batch[i] = e.batch[i][:0]
	}
	e.grouped += e.batched + len(e.texts)
	e.batched, e.texts = 0, e.texts[:0]
	if e.grouped < rowGroupBytes {
		return nil
	}
	e.grouped = 0
	return e.file.Flush()
}

func (*parquetEncoder) beginStatement(int) {}

func (e *parquetEncoder) endStatement(failure error, _ []string) error {
	if failure != nil || e.file == nil {
		return failure
	}
	if err := e.writeBatch(); err != nil {
		return err
	}
	return e.file.Close()
}

func (*parquetEncoder) finish() error { return nil }
