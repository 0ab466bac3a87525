package parquetfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/parquet-go/parquet-go"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// maxColumns leaves room to roll up, and to merge, tables of points.MaxColumns.
	maxColumns = 16 * points.MaxColumns
	// valuesPerWrite lets the library end a page near its intended size.
	valuesPerWrite = 1024
	pageBytes      = 64 << 10
)

// Writer encodes one file. It holds the bytes that have not been taken.
type Writer struct {
	columns []column
	body    bytes.Buffer
	sealer  sealer
	parquet *parquet.GenericWriter[any]
	output  model.Output
	values  []parquet.Value
}

// NewWriter starts a file of a table.
func NewWriter(table string, schema Schema) (*Writer, error) {
	if len(schema) > maxColumns {
		return nil, fmt.Errorf("a file of %d columns must be packed, which needs `keelson upgrade finish`", len(schema))
	}
	w := &Writer{columns: schema.sorted(), output: model.Output{Meta: []byte(Meta), Span: model.Span{Min: math.MaxInt64, Max: math.MinInt64}}}
	footer, err := json.Marshal(layout{Version: schema.version(), Columns: w.columns, Table: table, Sealed: true})
	if err != nil {
		return nil, err
	}
	w.parquet = parquet.NewGenericWriter[any](&w.body, parquetSchema(w.columns),
		parquet.KeyValueMetadata(footerKey, string(footer)),
		parquet.Compression(&parquet.Snappy),
		parquet.DataPageStatistics(false),
		parquet.PageBufferSize(pageBytes),
		parquet.WriteBufferSize(-1))
	return w, nil
}

// Encode returns a file of one row group.
func Encode(table string, schema Schema, frame *points.Frame) (model.Output, error) {
	w, err := NewWriter(table, schema)
	if err != nil {
		return model.Output{}, err
	}
	if err := w.Write(frame); err != nil {
		return model.Output{}, err
	}
	return w.Finish()
}

// Write adds a row group. The frame must hold each point once, and fit the schema.
func (w *Writer) Write(frame *points.Frame) error {
	rows, positions := frame.Sorted()
	if len(rows) == 0 {
		return nil
	}
	w.output.Rows += uint64(len(rows))
	for _, row := range rows {
		w.output.Span = model.Span{Min: min(w.output.Span.Min, row.Time), Max: max(w.output.Span.Max, row.Time)}
	}
	w.values = slices.Grow(w.values[:0], len(rows))[:len(rows)]
	for i, c := range w.columns {
		clear(w.values) // to nulls
		switch kind := c.kind(); {
		case kind != 0:
			fillFromCells(w.values, frame.Fields[c.Name], kind, positions)
		case c == cellsColumn:
			packCells(w.values, frame, positions)
		default:
			fillFromRows(w.values, rows, c)
		}
		for values := range slices.Chunk(w.values, valuesPerWrite) {
			if _, err := w.parquet.ColumnWriters()[i].WriteRowValues(values); err != nil {
				return err
			}
		}
	}
	return w.parquet.Flush()
}

// Held returns the number of bytes that Take would.
func (w *Writer) Held() int { return w.body.Len() }

// Take returns the next bytes of the file, which are valid until the writer is used again.
func (w *Writer) Take() []byte {
	data := w.body.Next(w.body.Len())
	w.sealer.add(data)
	return data
}

// Finish ends the file, and returns the bytes that were not taken. A file with no rows has none.
func (w *Writer) Finish() (model.Output, error) {
	if err := w.parquet.Close(); err != nil || w.output.Rows == 0 {
		return model.Output{}, err
	}
	w.output.Body = w.sealer.seal(w.body.Bytes())
	return w.output, nil
}

func fillFromRows(values []parquet.Value, rows []points.Row, c column) {
	for i, row := range rows {
		switch {
		case c.Role == timeRole:
			values[i] = parquet.Int64Value(row.Time)
		case c.Role == versionRole:
			values[i] = integerValue(row.Version)
		case c.Role == seriesRole:
			values[i] = textValue(string(row.Series))
		case i > 0 && row.Series == rows[i-1].Series:
			values[i] = values[i-1]
		default:
			if tag := row.Series.Tag(c.Name); tag != "" {
				values[i] = present(textValue(tag))
			}
		}
	}
}

func fillFromCells(values []parquet.Value, field *points.Field, kind points.Kind, positions []uint32) {
	if field == nil {
		return
	}
	for _, cell := range field.Cells {
		switch {
		case cell.Kind != kind:
		case kind == points.Text:
			values[positions[cell.Row]] = present(textValue(field.Texts[cell.Bits]))
		default:
			values[positions[cell.Row]] = present(fieldRoles[kind].value(cell.Bits))
		}
	}
}

// textValue does not copy the text, which the library only reads.
func textValue(text string) parquet.Value {
	return parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(text), len(text)))
}

// present marks a value of an optional column as not null.
func present(value parquet.Value) parquet.Value { return value.Level(0, 1, 0) }
