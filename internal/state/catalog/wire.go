package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// Edits travel in three columns, so that a compressor finds all that repeats of an edit in one piece.
//
//	shapes   the distance from the last edit's index, the kind, the table, the class, the label before and after the
//	         table's name, and the distance from the record's own index
//	numbers  minTime and the id's time, as differences from the last edit's; the rest of the id; duration, rows and bytes
//	tails    the rest of the value
//
// Numbers are varints, and text follows its length.
type columns [3][]byte

const (
	shapes = iota
	numbers
	tails

	// namesTable is added to the kind if the label holds the table's name.
	namesTable = superseded + 1
	// idTimeBytes is the length of the time with which an id begins.
	idTimeBytes = 6
	// leadingNumbers is how many a record's value has ahead of its index.
	leadingNumbers = 3
)

// recent is what the next edit is told apart from.
type recent struct{ index, minTime, idTime uint64 }

// Encoder packs the edits of consecutive entries for a reader.
type Encoder struct {
	columns columns
	last    recent
}

// NewEncoder returns an Encoder of the entries after an index.
func NewEncoder(after uint64) *Encoder { return &Encoder{last: recent{index: after}} }

// Columns returns what DecodeEdits reads.
func (e *Encoder) Columns() [][]byte {
	if len(e.columns[shapes]) == 0 {
		return nil
	}
	return e.columns[:]
}

// Add packs the edits that a catalog has made for the entry at an index.
func (e *Encoder) Add(index uint64, edits Edits) {
	for kind, record := range edits.all {
		table := tableOf(record.Key)
		class, place := record.Key[len(table)+1], record.Key[len(table)+2:]
		before, after, named := bytes.Cut(record.Label, table)
		if named {
			kind += namesTable
		}
		value := column{data: record.Value}
		leading, own := value.numbers(leadingNumbers), value.number()
		next := recent{index, binary.BigEndian.Uint64(place), binary.BigEndian.Uint64(place[8:]) >> (8 * (8 - idTimeBytes))}

		shape := appendText(append(binary.AppendUvarint(e.columns[shapes], index-e.last.index), kind), table)
		e.columns[shapes] = binary.AppendUvarint(appendText(appendText(append(shape, class), before), after), index-own)
		times := binary.AppendVarint(binary.AppendVarint(e.columns[numbers], int64(next.minTime-e.last.minTime)), int64(next.idTime-e.last.idTime))
		e.columns[numbers] = append(append(times, place[8+idTimeBytes:]...), leading...)
		e.columns[tails] = appendText(e.columns[tails], value.data)
		e.last = next
	}
}

func appendText(data, text []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

var errMalformedEdits = errors.New("the edits are malformed")

// DecodeEdits passes on the edits of each entry that has any, in order, until visit fails. They are valid during the call.
func DecodeEdits(after uint64, encoded [][]byte, visit func(index uint64, edits Edits) error) error {
	d := editDecoder{last: recent{index: after}}
	for i := range min(len(encoded), len(d.columns)) {
		d.columns[i].data = encoded[i]
	}
	var edits Edits
	for shape := &d.columns[shapes]; len(shape.data) > 0; {
		kind := d.next()
		if d.last.index <= after || shape.failed || d.columns[numbers].failed || d.columns[tails].failed {
			return errMalformedEdits
		}
		edits = edits.with(kind, d.record)
		if sameEntry := len(shape.data) > 0 && shape.data[0] == 0; !sameEntry {
			if err := visit(d.last.index, edits); err != nil {
				return err
			}
			after, edits = d.last.index, edits[:0]
		}
	}
	return nil
}

type editDecoder struct {
	columns [len(columns{})]column
	last    recent
	record  packed.Record
}

// next reads an edit into record.
func (d *editDecoder) next() (kind byte) {
	shape, number, r := &d.columns[shapes], &d.columns[numbers], &d.record
	d.last.index += shape.number()
	kind, table, class, before, after := shape.fixed(1)[0], shape.text(), shape.fixed(1)[0], shape.text(), shape.text()
	if r.Label = append(r.Label[:0], before...); kind >= namesTable {
		r.Label, kind = append(append(r.Label, table...), after...), kind-namesTable
	}

	d.last.minTime += number.difference()
	d.last.idTime += number.difference()
	r.Key = binary.BigEndian.AppendUint64(append(append(r.Key[:0], table...), 0, class), d.last.minTime)
	r.Key = binary.BigEndian.AppendUint64(r.Key, d.last.idTime<<(8*(8-idTimeBytes)))
	r.Key = append(r.Key[:len(r.Key)-(8-idTimeBytes)], number.fixed(placeBytes-8-idTimeBytes)...)

	r.Value = binary.AppendUvarint(append(r.Value[:0], number.numbers(leadingNumbers)...), d.last.index-shape.number())
	r.Value = append(r.Value, d.columns[tails].text()...)
	return kind
}

// column reads fields. Once one is malformed, the rest are nonsense.
type column struct {
	data   []byte
	failed bool
}

func (c *column) number() uint64 {
	n, width := binary.Uvarint(c.data)
	c.data, c.failed = c.data[max(0, width):], c.failed || width <= 0
	return n
}

func (c *column) difference() uint64 {
	zigzag := c.number()
	return zigzag>>1 ^ -(zigzag & 1)
}

// numbers returns so many as they are encoded.
func (c *column) numbers(count int) []byte {
	start := c.data
	for range count {
		c.number()
	}
	return start[:len(start)-len(c.data)]
}

func (c *column) fixed(length int) (field []byte) {
	if length > len(c.data) {
		c.failed = true
		return make([]byte, length)
	}
	field, c.data = c.data[:length], c.data[length:]
	return field
}

func (c *column) text() []byte {
	length := c.number()
	return c.fixed(int(min(length, uint64(len(c.data)+1))))
}
