package catalog

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// Edits lists what an entry did to the files, compactly and without pointers. Each edit is its kind, the lengths of
// a record's three fields, and the fields. A record that leaves is there whole, so edits can be applied, and undone,
// without reading the catalog.
type Edits []byte

// A revision is two edits: the old record is superseded, and then the new one is revised. Its file stays.
const (
	added byte = iota
	removed
	revised
	superseded
)

// inserts reports whether a kind of edit brings its record into the catalog.
func inserts(kind byte) bool { return kind == added || kind == revised }

const editHeader = 1 + 3*2

func (e Edits) with(kind byte, r packed.Record) Edits {
	order := binary.LittleEndian
	e = order.AppendUint16(append(e, kind), uint16(len(r.Key)))
	e = order.AppendUint16(order.AppendUint16(e, uint16(len(r.Label))), uint16(len(r.Value)))
	return append(append(append(e, r.Key...), r.Label...), r.Value...)
}

// wellFormed reports whether the edits can be walked.
func (e Edits) wellFormed() bool {
	for len(e) >= editHeader && e[0] <= superseded {
		order := binary.LittleEndian
		size := editHeader + int(order.Uint16(e[1:])) + int(order.Uint16(e[3:])) + int(order.Uint16(e[5:]))
		if size > len(e) {
			break
		}
		e = e[size:]
	}
	return len(e) == 0
}

// Of returns the net effect on one table: a file that was added and then removed is in neither list.
func (e Edits) Of(table string) (add, remove []model.File) {
	// Lists that grew would take five times their size, which is more than a watch is charged.
	var count [removed + 1]int
	e.each(table, func(kind byte, _ packed.Record) { count[kind]++ })
	add, remove = slices.Grow(add, count[added]), slices.Grow(remove, count[removed])
	places := make(map[model.ID]int, count[added])
	e.each(table, func(kind byte, record packed.Record) {
		var r Row
		r.read(&record)
		file := r.File(table)
		if kind == added {
			places[file.ID], add = len(add), append(add, file)
		} else if place, isNew := places[file.ID]; isNew {
			add[place] = model.File{}
		} else {
			remove = append(remove, file)
		}
	})
	if len(remove) == 0 {
		remove = nil
	}
	return slices.DeleteFunc(add, func(f model.File) bool { return f.Key == "" }), remove
}

// Size returns the number of a table's additions and removals, and their bytes, without decoding them.
func (e Edits) Size(table string) (files, bytes int) {
	e.each(table, func(_ byte, r packed.Record) { files, bytes = files+1, bytes+len(r.Key)+len(r.Label)+len(r.Value) })
	return files, bytes
}

// Tables yields the table of each addition and removal.
func (e Edits) Tables() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		e.all(func(kind byte, record packed.Record) bool { return kind > removed || yield(tableOf(record.Key)) })
	}
}

// Edited yields the table of each edit, even of one that changes no listing yet.
func (e Edits) Edited() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		e.all(func(_ byte, record packed.Record) bool { return yield(tableOf(record.Key)) })
	}
}

func (e Edits) each(table string, visit func(kind byte, record packed.Record)) {
	for kind, record := range e.all {
		if kind <= removed && string(tableOf(record.Key)) == table {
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
