package packed

import (
	"bytes"
	"encoding/binary"
	"sync"
)

// block is an immutable sorted sequence of at least one record. Its data is also its stored form:
//
//	uint16 records, uint16 labels
//	uint32 offset of each record, then of each label, then of the prefix
//	records: uint16 label number, uvarint length, key without the prefix, value
//	labels
//	the prefix that every key has
type block struct {
	data            []byte
	records, labels int
	prefix          []byte
	low             []byte // the first key

	digestOnce sync.Once
	digest     Digest
}

const blockHeader = 4

var order = binary.LittleEndian

// item returns a record or, behind the records, a label.
func (b *block) item(i int) []byte {
	end := b.offset(i + 1)
	return b.data[b.offset(i):end:end]
}

func (b *block) offset(i int) int { return int(order.Uint32(b.data[blockHeader+4*i:])) }

func (b *block) label(number int) []byte { return b.item(b.records + number) }

// record returns the fields of the record in a slot. The key lacks the prefix.
func (b *block) record(slot int) (suffix []byte, label int, value []byte) {
	item := b.item(slot)
	suffix, value = cutField(item[2:])
	return suffix, int(order.Uint16(item)), value
}

// search returns the first slot whose key is at least key, and whether it is equal.
func (b *block) search(key []byte) (int, bool) {
	wanted, ok := bytes.CutPrefix(key, b.prefix)
	if !ok {
		if bytes.Compare(key, b.prefix) < 0 {
			return 0, false
		}
		return b.records, false
	}
	if bytes.Compare(b.suffix(b.records-1), wanted) < 0 {
		return b.records, false // most new keys are the greatest
	}
	low, high := 0, b.records-1
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(b.suffix(middle), wanted) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, bytes.Equal(b.suffix(low), wanted)
}

func (b *block) suffix(slot int) []byte {
	suffix, _ := cutField(b.data[b.offset(slot)+2:])
	return suffix
}

// openBlock wraps data whose header and first record are sound.
func openBlock(data []byte) *block {
	b := &block{data: data, records: int(order.Uint16(data)), labels: int(order.Uint16(data[2:]))}
	b.prefix = data[b.offset(b.records+b.labels):]
	suffix, _, _ := b.record(0)
	b.low = append(append(make([]byte, 0, len(b.prefix)+len(suffix)), b.prefix...), suffix...)
	return b
}

// appendField appends a field with its length.
func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// cutField undoes appendField, on data that is known to be sound.
func cutField(data []byte) (field, rest []byte) {
	length, width := uint64(data[0]), 1
	if length >= 0x80 {
		length, width = binary.Uvarint(data)
	}
	end := width + int(length)
	return data[width:end:end], data[end:]
}
