package influx

import (
	"slices"
	"time"
	"unicode/utf8"

	"github.com/tidewell-grid/keelson/engine/internal/parquetfile"
	"github.com/tidewell-grid/keelson/engine/internal/points"
)

const (
	// A row group ends once its values have so many bytes. They take up to rowGroupCopies of that as they grow and are encoded.
	rowGroupBytes, rowGroupCopies = 8 << 20, 2
	// batchCells are added before its size is looked at.
	batchCells = 16 << 10
)

// parquetEncoder streams a table as a Parquet file of plain types.
type parquetEncoder struct {
	*body
	*table
	epoch time.Duration

	file *parquetfile.Table
	// paid is the most bytes that a row group has been charged for.
	paid int
	// times is scratch.
	times []int64
}

func newParquet(b *body, f format) *parquetEncoder { return &parquetEncoder{body: b, epoch: f.epoch} }

func (e *parquetEncoder) describe(l layout) error {
	const columnBytes = 2 << 10
	e.table = newTable(l)
	e.file = parquetfile.NewTable(parquetfile.TimeColumn{Name: l.timeColumn, IsInteger: e.epoch > 0}, e.names, e.cellKinds)
	return e.pay(len(e.names) * columnBytes)
}

func (e *parquetEncoder) addRow(at int64, values []points.Point) error {
	cells, err := e.cellsOf(values)
	if err != nil {
		return err
	}
	for i := range e.head {
		e.repeat(i, &e.head[i], 1)
	}
	for i := range cells {
		e.repeat(len(e.head)+i, &cells[i], 1)
	}
	return e.endRows(at)
}

func (e *parquetEncoder) repeat(column int, value *points.Point, rows int) {
	if value.Kind == points.Text && !utf8.ValidString(value.Text) {
		value = &points.Point{Kind: points.Text, Text: validUTF8(value.Text)}
	}
	e.file.Repeat(column, value, rows)
}

// takes implements blockSink.
func (e *parquetEncoder) takes(b block) bool {
	isInvalid := func(text string) bool { return !utf8.ValidString(text) }
	for i, c := range b.columns {
		switch {
		case c.list == nil:
			if c.value.Kind != 0 && c.value.Kind != e.kinds[i] {
				return false
			}
		case c.list.Kind != e.kinds[i], c.list.Kind == points.Text && len(c.list.Texts) == 0, slices.ContainsFunc(c.list.Texts, isInvalid):
			return false
		}
	}
	return true
}

// addRows implements blockSink.
func (e *parquetEncoder) addRows(b block, from, to int) error {
	for i := range e.head {
		e.repeat(i, &e.head[i], to-from)
	}
	for i, c := range b.columns {
		switch column := len(e.head) + i; {
		case c.list == nil:
			e.repeat(column, &c.value, to-from)
		case c.list.Kind == points.Text:
			e.file.Add(column, c.list.Bits[from:to], c.list.Texts[from:to])
		default:
			e.file.Add(column, c.list.Bits[from:to], nil)
		}
	}
	return e.endRows(b.times[from:to]...)
}

func (e *parquetEncoder) endRows(times ...int64) error {
	const paidAtOnce = 64 << 10
	e.times = append(e.times[:0], times...)
	for i := 0; i < len(times) && e.epoch > 1; i++ {
		e.times[i] /= int64(e.epoch)
	}
	e.file.EndRows(e.times...)
	if unpaid := e.file.Bytes() - e.paid; unpaid > 0 {
		e.paid += unpaid + paidAtOnce
		if err := e.pay(rowGroupCopies * (unpaid + paidAtOnce)); err != nil {
			return err
		}
	}
	// A small node reserves less for a stream, and its parts may take all the rest.
	if bytes := e.file.Bytes(); bytes < rowGroupBytes && (e.reserved == 0 || bytes < e.reserved/(2*rowGroupCopies)) {
		return nil
	}
	return e.file.Flush(e.writeAll)
}

func (*parquetEncoder) beginStatement(int) {}

func (e *parquetEncoder) endStatement(failure error, _ []string) error {
	if failure != nil || e.file == nil {
		return failure
	}
	return e.file.Finish(e.writeAll)
}

func (*parquetEncoder) finish() error { return nil }
