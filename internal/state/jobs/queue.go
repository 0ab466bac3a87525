package jobs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"
)

// chunkRecords is the number of records in a full chunk of a queue.
const chunkRecords = 8192

// queue holds numbered byte records, free of pointers. A copy of a queue is a snapshot of it,
// because the original only ever appends past the copy's end.
//
// A record is stored as the length of the prefix that it shares with the one before it in its
// chunk, the length of the rest, and the rest.
type queue struct {
	// first and end number the oldest record and the next one.
	first, end uint64
	// full begins with the chunk that holds first.
	full []chunk
	tail []byte
	// last is the newest record of the tail. Only push uses it.
	last []byte
}

type chunk struct {
	digest string
	data   []byte
}

func newChunk(data []byte) chunk {
	sum := sha256.Sum256(data)
	return chunk{hex.EncodeToString(sum[:16]), data}
}

func (q *queue) len() uint64 { return q.end - q.first }

func (q *queue) push(record []byte) {
	shared := 0
	for shared < min(len(record), len(q.last)) && record[shared] == q.last[shared] {
		shared++
	}
	q.tail = binary.AppendUvarint(q.tail, uint64(shared))
	q.tail = binary.AppendUvarint(q.tail, uint64(len(record)-shared))
	q.tail = append(q.tail, record[shared:]...)
	q.last = append(q.last[:0], record...)
	if q.end++; q.end%chunkRecords == 0 {
		q.full = append(q.full, newChunk(bytes.Clone(q.tail)))
		q.tail, q.last = make([]byte, 0, len(q.tail)), nil
	}
}

// pushMessage adds a message, and forgets the oldest records beyond the limit.
func (q *queue) pushMessage(m proto.Message, limit uint64) {
	q.push(marshal(m))
	q.forget(q.end - min(q.end, limit))
}

// amend replaces each record, and keeps its number.
func (q *queue) amend(change func([]byte) []byte) {
	old, first := *q, q.first
	old.first -= first % chunkRecords // Its chunk still holds those.
	*q = queue{first: old.first, end: old.first}
	for record := range old.all() {
		q.push(change(record))
	}
	q.first = first
}

// forget drops the records numbered below n, which is at most end.
func (q *queue) forget(n uint64) {
	if n <= q.first {
		return
	}
	if spent := n/chunkRecords - q.first/chunkRecords; spent > 0 {
		q.full = slices.Clone(q.full[spent:])
	}
	q.first = n
}

// chunk yields the records of the chunk with the given number that have not been forgotten. Each
// is valid until the next.
func (q *queue) chunk(number uint64, yield func([]byte) bool) bool {
	data := q.tail
	if i := number - q.first/chunkRecords; i < uint64(len(q.full)) {
		data = q.full[i].data
	}
	var record []byte
	for n := number * chunkRecords; len(data) > 0; n++ {
		record, data, _ = nextRecord(record, data) // checked when the chunk was loaded
		if n >= q.first && !yield(record) {
			return false
		}
	}
	return true
}

// all yields the records, oldest first. Each is valid until the next.
func (q *queue) all() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for n := q.first / chunkRecords; n <= q.end/chunkRecords; n++ {
			if !q.chunk(n, yield) {
				return
			}
		}
	}
}

// backward yields the messages in a queue, newest first.
func backward[M any, P interface {
	*M
	proto.Message
}](q *queue) iter.Seq[P] {
	return func(yield func(P) bool) {
		for n := q.end/chunkRecords + 1; n > q.first/chunkRecords; n-- {
			var records [][]byte
			q.chunk(n-1, func(record []byte) bool {
				records = append(records, bytes.Clone(record))
				return true
			})
			for _, record := range slices.Backward(records) {
				if m := P(new(M)); proto.Unmarshal(record, m) == nil && !yield(m) {
					return
				}
			}
		}
	}
}

var errDamagedQueue = errors.New("damaged list of tombstones, runs or orders")

// nextRecord decodes the record at the start of data over the one before it.
func nextRecord(previous, data []byte) (record, rest []byte, err error) {
	shared, n := binary.Uvarint(data)
	if n <= 0 || shared > uint64(len(previous)) {
		return nil, nil, errDamagedQueue
	}
	length, m := binary.Uvarint(data[n:])
	if m <= 0 || length > uint64(len(data)-n-m) {
		return nil, nil, errDamagedQueue
	}
	data = data[n+m:]
	return append(previous[:shared], data[:length]...), data[length:], nil
}

// load fills a queue from its full chunks and its tail, and returns the parts that follow them.
func (q *queue) load(first, end uint64, minRecord int, parts [][]byte) ([][]byte, error) {
	full := end/chunkRecords - first/chunkRecords
	if first > end || full >= uint64(len(parts)) {
		return nil, errDamagedQueue
	}
	*q = queue{first: first, end: end}
	for i, data := range parts[:full+1] {
		var record []byte
		var count uint64
		for rest := data; len(rest) > 0; count++ {
			var err error
			if record, rest, err = nextRecord(record, rest); err != nil || len(record) < minRecord {
				return nil, errDamagedQueue
			}
		}
		switch {
		case uint64(i) < full && count == chunkRecords:
			q.full = append(q.full, newChunk(data))
		case uint64(i) == full && count == end%chunkRecords:
			q.tail, q.last = slices.Clip(data), record
		default:
			return nil, errDamagedQueue
		}
	}
	return parts[full+1:], nil
}

// marshal encodes a message that was decoded from the log or built from such, which cannot fail.
func marshal(m proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err)
	}
	return data
}
