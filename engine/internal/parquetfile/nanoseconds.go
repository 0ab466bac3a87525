package parquetfile

import (
	"encoding/json"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// DuckDB reads a time in UTC only to the microsecond, so it cannot tell a point that overwrites another from its near
// neighbour. A file of raw points therefore either repeats the last three digits of its times in a last column, or says
// that they are all zero. Keelson reads neither. Only the end of a file shows which it is, so most files have no such column.

// nanosecondsLevel is the level from which every node passes over that column.
const nanosecondsLevel = 6

const nanosecondsPerMicrosecond = 1000

var nanosecondsColumn = column{"_nanoseconds", "nanoseconds"}

// KeepNanoseconds is for a file of a cluster at a level. It must be called before any row is encoded.
func (w *Writer) KeepNanoseconds(level int) {
	summarises := slices.ContainsFunc(w.columns, func(c column) bool { return c.kind().Summarises() })
	if level < nanosecondsLevel || summarises || w.packed() {
		return
	}
	names := parquetNames(append(slices.Clone(w.columns), nanosecondsColumn))
	w.nanoseconds = new(elementOf(names[len(w.columns)], parquet.Int(64)))
}

func hasNanoseconds(time int64) bool { return time%nanosecondsPerMicrosecond != 0 }

// encodeNanoseconds writes zeros if it is given no times. The digits have their time's sign, since DuckDB rounds toward zero.
func (w *Writer) encodeNanoseconds(e *encoder, times []int64) {
	e.begin(w.layout.storageOf(nanosecondsColumn), w.nanoseconds)
	e.pages(format.DeltaBinaryPacked, nil, e.rows, func(into []byte, from, to int) ([]byte, error) {
		e.scaled = points.Resize(e.scaled, to-from)
		digits := e.scaled
		if times == nil {
			clear(digits)
			return e.appendDeltas(into, digits)
		}
		for i, time := range times[from:to] {
			digits[i] = time % nanosecondsPerMicrosecond
		}
		return e.appendDeltas(into, digits)
	})
}

// settleNanoseconds puts into the footer what the row groups have shown.
func (w *Writer) settleNanoseconds() error {
	if w.nanoseconds == nil {
		return nil
	}
	l := w.layout
	l.Microseconds = len(w.coarseGroups) == len(w.footer.RowGroups)
	if !l.Microseconds {
		l.Version = level6Version
		l.Columns = append(slices.Clone(l.Columns), nanosecondsColumn)
		w.footer.Schema = append(w.footer.Schema, *w.nanoseconds)
		w.footer.Schema[0].NumChildren.V++
		w.footer.ColumnOrders = append(w.footer.ColumnOrders, w.footer.ColumnOrders[0])
		for _, group := range w.coarseGroups {
			if err := w.appendZeros(&w.footer.RowGroups[group]); err != nil {
				return err
			}
		}
	}
	text, err := json.Marshal(l)
	w.footer.KeyValueMetadata[0].Value = string(text)
	return err
}

// appendZeros gives the column to a row group that had no need of it.
func (w *Writer) appendZeros(group *writtenGroup) (err error) {
	var meta format.RowGroup
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), group.data, &meta); err != nil {
		return err
	}
	e := newEncoder(int(meta.NumRows), w.pageRows(), w.compress)
	defer e.release()
	e.chunks = nil
	w.encodeNanoseconds(e, nil)
	if e.err != nil {
		return e.err
	}
	move(e.chunks, w.length())
	w.held = append(w.held, e.out...)
	meta.Columns = append(meta.Columns, e.chunks...)
	meta.TotalByteSize += e.chunk.TotalUncompressedSize
	meta.TotalCompressedSize += e.chunk.TotalCompressedSize
	*group, err = writeGroup(&meta)
	return err
}
