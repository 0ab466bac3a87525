package catalog

import (
	"encoding/binary"
	"iter"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// Edits lists the files that were added and removed, compactly and without pointers. Each edit is
// its kind, the lengths of a record's three fields, and the fields. It never leaves the process.
type Edits []byte

const (
	added byte = iota
	removed
)

const editHeader = 1 + 3*2

func (e Edits) with(kind byte, r packed.Record) Edits {
	order := binary.LittleEndian
	e = order.AppendUint16(append(e, kind), uint16(len(r.Key)))
	e = order.AppendUint16(order.AppendUint16(e, uint16(len(r.Label))), uint16(len(r.Value)))
	return append(append(append(e, r.Key...), r.Label...), r.Value...)
}

// Of returns the edits of one table.
func (e Edits) Of(table string) (add, remove []model.File) {
	e.each(table, func(kind byte, record packed.Record) {
		var r row
		if r.read(&record); kind == added {
			add = append(add, r.file(table))
		} else {
			remove = append(remove, r.file(table))
		}
	})
	return add, remove
}

// Size returns the number of a table's edits, and their bytes, without decoding them.
func (e Edits) Size(table string) (files, bytes int) {
	e.each(table, func(_ byte, r packed.Record) { files, bytes = files+1, bytes+len(r.Key)+len(r.Label)+len(r.Value) })
	return files, bytes
}

// Tables yields the table of each edit.
func (e Edits) Tables() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		e.all(func(_ byte, record packed.Record) bool { return yield(tableOf(record.Key)) })
	}
}

func (e Edits) each(table string, visit func(kind byte, record packed.Record)) {
	for kind, record := range e.all {
		if string(tableOf(record.Key)) == table {
			visit(kind, record)
		}
	}
}

func (e Edits) all(yield func(kind byte, record packed.Record) bool) {
	for len(e) > 0 {
		kind, lengths := e[0], e[1:editHeader]
		e = e[editHeader:]
		var record packed.Record
		for i, field := range [...]*[]byte{&record.Key, &record.Label, &record.Value} {
			length := binary.LittleEndian.Uint16(lengths[2*i:])
			*field, e = e[:length], e[length:]
		}
		if !yield(kind, record) {
			return
		}
	}
}
