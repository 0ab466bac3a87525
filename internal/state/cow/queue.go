package cow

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

// Queue holds numbered byte records, free of pointers. A copy of a queue is a snapshot of it,
// because the original only ever appends past the copy's end.
//
// A record is stored as the length of the prefix that it shares with the one before it in its
// chunk, the length of the rest, and the rest.
type Queue struct {
	// first and end number the oldest record and the next one.
	first, end uint64
	// full begins with the chunk that holds first.
	full []Chunk
	tail []byte
	// last is the newest record of the tail. Only Push uses it.
	last []byte
	// amendments counts the times that records have been replaced. It is not stored.
	amendments uint64
}

// Chunk is a piece of a container's stored form. The caller must not change its data.
type Chunk struct {
	// Digest is the same for chunks with the same content. It is empty for one that keeps changing.
	Digest string
	Data   []byte
}

func newChunk(data []byte) Chunk {
	sum := sha256.Sum256(data)
	return Chunk{hex.EncodeToString(sum[:16]), data}
}

// First returns the number of the oldest record, which is also how many have been forgotten.
func (q *Queue) First() uint64 { return q.first }

// End returns the number that the next record will get.
func (q *Queue) End() uint64 { return q.end }

// Len counts the records.
func (q *Queue) Len() uint64 { return q.end - q.first }

// Last returns the newest record, or nil.
func (q *Queue) Last() (last []byte) {
	if q.Len() > 0 {
		q.chunk((q.end-1)/chunkRecords, func(record []byte) bool {
			last = record
			return true
		})
	}
	return last
}

// Chunks returns the stored form, which Load reads.
func (q *Queue) Chunks() []Chunk { return append(slices.Clip(q.full), Chunk{Data: q.tail}) }

// Push adds a copy of a record.
func (q *Queue) Push(record []byte) {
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

// PushMessage adds a message, and forgets the oldest records beyond the limit.
func (q *Queue) PushMessage(m proto.Message, limit uint64) {
	q.Push(Marshal(m))
	q.Forget(q.end - min(q.end, limit))
}

// Amend replaces each record, and keeps its number.
func (q *Queue) Amend(change func([]byte) []byte) {
	old, first := *q, q.first
	old.first -= first % chunkRecords // Its chunk still holds those.
	*q = Queue{first: old.first, end: old.first, amendments: old.amendments}
	for record := range old.All() {
		changed := change(record)
		if q.Push(changed); !bytes.Equal(changed, record) {
			q.amendments++
		}
	}
	q.first = first
}

// Forget drops the records numbered below n, which is at most end.
func (q *Queue) Forget(n uint64) {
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
func (q *Queue) chunk(number uint64, yield func([]byte) bool) bool {
	data := q.tail
	if i := number - q.first/chunkRecords; i < uint64(len(q.full)) {
		if data = q.full[i].Data; q.full[i].IsStub() {
			panic("cow: the records of a stub cannot be read")
		}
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

// All yields the records, oldest first. Each is valid until the next.
func (q *Queue) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for n := q.first / chunkRecords; n <= q.end/chunkRecords; n++ {
			if !q.chunk(n, yield) {
				return
			}
		}
	}
}

// Backward yields the messages in a queue, newest first.
func Backward[M any, P interface {
	*M
	proto.Message
}](q *Queue) iter.Seq[P] {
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

// countRecords checks the records of a chunk, and also returns the last.
func countRecords(data []byte, minRecord int) (count uint64, last []byte, err error) {
	for ; len(data) > 0; count++ {
		last, data, err = nextRecord(last, data)
		if err != nil || len(last) < minRecord {
			return 0, nil, errDamagedQueue
		}
	}
	return count, last, nil
}

// FullChunks counts those of a queue whose records have these numbers.
func FullChunks(first, end uint64) uint64 { return end/chunkRecords - first/chunkRecords }

// Load fills a queue from its full chunks and its tail, and returns the parts that follow them.
func (q *Queue) Load(first, end uint64, minRecord int, parts [][]byte) ([][]byte, error) {
	full := FullChunks(first, end)
	if first > end || full >= uint64(len(parts)) {
		return nil, errDamagedQueue
	}
	*q = Queue{first: first, end: end}
	for i, data := range parts[:full+1] {
		if uint64(i) < full && len(data) == stubBytes {
			q.full = append(q.full, FullChunk(data))
			continue
		}
		count, last, err := countRecords(data, minRecord)
		switch {
		case err != nil:
			return nil, err
		case uint64(i) < full && count == chunkRecords:
			q.full = append(q.full, newChunk(data))
		case uint64(i) == full && count == end%chunkRecords:
			q.tail, q.last = slices.Clip(data), last
		default:
			return nil, errDamagedQueue
		}
	}
	return parts[full+1:], nil
}

// Marshal encodes a message that was decoded from the log or built from such, which cannot fail.
func Marshal(m proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err)
	}
	return data
}
