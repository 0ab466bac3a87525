package packed

import (
	"bytes"
	"encoding/binary"
	"sync"
)

// builder encodes blocks. It keeps its buffers from one to the next.
type builder struct {
	prefix  []byte
	records []byte
	ends    []uint32 // where each record ends
	labels  [][]byte
	numbers map[string]int // of labels
	// renumbered maps a label number in the source block to one more than its number here.
	renumbered []int
}

var builders = sync.Pool{New: func() any { return &builder{numbers: map[string]int{}} }}

// MaxRecords is the most that Pack takes.
const MaxRecords = maxBlockRecords

// Pack returns the stored block of one or more records, which are in key order.
func Pack(records []Record) Part { return PartOf(blockOf(records...).data) }

func blockOf(records ...Record) *block {
	b := builders.Get().(*builder)
	defer builders.Put(b)
	b.start(records[0].Key, records[len(records)-1].Key, 0)
	for _, record := range records {
		b.add(nil, record.Key, b.number(bytes.Clone(record.Label)), record.Value)
	}
	return b.finish()
}

// start begins a block with the given first and last keys.
func (b *builder) start(first, last []byte, sourceLabels int) {
	b.prefix = append(b.prefix[:0], CommonPrefix(first, last)...)
	b.renumbered = append(b.renumbered[:0], make([]int, sourceLabels)...)
}

// number returns the number of a label, which it assigns on first use.
func (b *builder) number(label []byte) int {
	if last := len(b.labels) - 1; last >= 0 && string(b.labels[last]) == string(label) {
		return last
	}
	number, ok := b.numbers[string(label)]
	if !ok {
		number = len(b.labels)
		b.numbers[string(label)] = number
		b.labels = append(b.labels, label)
	}
	return number
}

// copy adds the records in the slots of the source block from first up to end.
func (b *builder) copy(source *block, first, end int) {
	if len(source.prefix) != len(b.prefix) {
		for slot := first; slot < end; slot++ {
			suffix, label, value := source.record(slot)
			b.add(source.prefix, suffix, b.renumber(source, label), value)
		}
		return
	}
	start := len(b.records)
	shift := start - source.offset(first)
	b.records = append(b.records, source.data[source.offset(first):source.offset(end)]...)
	for slot := first; slot < end; slot++ {
		label := b.records[start:]
		order.PutUint16(label, uint16(b.renumber(source, int(order.Uint16(label)))))
		start = source.offset(slot+1) + shift
		b.ends = append(b.ends, uint32(start))
	}
}

func (b *builder) renumber(source *block, label int) int {
	if b.renumbered[label] == 0 {
		b.renumbered[label] = 1 + b.number(source.label(label))
	}
	return b.renumbered[label] - 1
}

// add adds the record whose key is head followed by suffix.
func (b *builder) add(head, suffix []byte, label int, value []byte) {
	if extra := len(b.prefix) - len(head); extra >= 0 {
		head, suffix = nil, suffix[extra:]
	} else {
		head = head[len(b.prefix):]
	}
	out := order.AppendUint16(b.records, uint16(label))
	out = binary.AppendUvarint(out, uint64(len(head)+len(suffix)))
	if len(head) > 0 {
		out = append(out, head...)
	}
	b.records = append(append(out, suffix...), value...)
	b.ends = append(b.ends, uint32(len(b.records)))
}

func (b *builder) finish() *block {
	start := blockHeader + 4*(len(b.ends)+len(b.labels)+1)
	header := make([]byte, 0, blockHeader+4*(2*maxBlockRecords+1))
	header = order.AppendUint16(order.AppendUint16(header, uint16(len(b.ends))), uint16(len(b.labels)))
	header = order.AppendUint32(header, uint32(start))
	for _, end := range b.ends {
		header = order.AppendUint32(header, uint32(start)+end)
	}
	for _, label := range b.labels {
		b.records = append(b.records, label...)
		header = order.AppendUint32(header, uint32(start+len(b.records)))
	}
	data := bytes.Join([][]byte{header, b.records, b.prefix}, nil) // which does not clear memory first

	clear(b.numbers)
	clear(b.labels)
	b.records, b.ends, b.labels = b.records[:0], b.ends[:0], b.labels[:0]
	return openBlock(data)
}
