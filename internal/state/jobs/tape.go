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

// chunkRecords is the number of records in a full chunk of a tape.
const chunkRecords = 8192

// tape is a queue of numbered byte records, free of pointers. A copy of a tape is a snapshot of it,
// because the original only ever appends past the copy's end.
//
// A record is stored as the length of the prefix that it shares with the one before it in its
// chunk, the length of the rest, and the rest.
type tape struct {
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

func (t *tape) len() uint64 { return t.end - t.first }

func (t *tape) push(record []byte) {
	shared := 0
	for shared < min(len(record), len(t.last)) && record[shared] == t.last[shared] {
		shared++
	}
	t.tail = binary.AppendUvarint(t.tail, uint64(shared))
	t.tail = binary.AppendUvarint(t.tail, uint64(len(record)-shared))
	t.tail = append(t.tail, record[shared:]...)
	t.last = append(t.last[:0], record...)
	if t.end++; t.end%chunkRecords == 0 {
		t.full = append(t.full, newChunk(bytes.Clone(t.tail)))
		t.tail, t.last = make([]byte, 0, len(t.tail)), nil
	}
}

// pushMessage adds a message, and forgets the oldest records beyond the limit.
func (t *tape) pushMessage(m proto.Message, limit uint64) {
	t.push(marshal(m))
	t.forget(t.end - min(t.end, limit))
}

// forget drops the records numbered below n, which is at most end.
func (t *tape) forget(n uint64) {
	if n <= t.first {
		return
	}
	if spent := n/chunkRecords - t.first/chunkRecords; spent > 0 {
		t.full = slices.Clone(t.full[spent:])
	}
	t.first = n
}

// chunk yields the records of the chunk with the given number that have not been forgotten. Each
// is valid until the next.
func (t *tape) chunk(number uint64, yield func([]byte) bool) bool {
	data := t.tail
	if i := number - t.first/chunkRecords; i < uint64(len(t.full)) {
		data = t.full[i].data
	}
	var record []byte
	for n := number * chunkRecords; len(data) > 0; n++ {
		record, data, _ = nextRecord(record, data) // checked when the chunk was loaded
		if n >= t.first && !yield(record) {
			return false
		}
	}
	return true
}

// all yields the records, oldest first. Each is valid until the next.
func (t *tape) all() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for n := t.first / chunkRecords; n <= t.end/chunkRecords; n++ {
			if !t.chunk(n, yield) {
				return
			}
		}
	}
}

// backward yields the messages on a tape, newest first.
func backward[M any, P interface {
	*M
	proto.Message
}](t *tape) iter.Seq[P] {
	return func(yield func(P) bool) {
		for n := t.end/chunkRecords + 1; n > t.first/chunkRecords; n-- {
			var records [][]byte
			t.chunk(n-1, func(record []byte) bool {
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

var errDamagedTape = errors.New("damaged list of tombstones, runs or orders")

// nextRecord decodes the record at the start of data over the one before it.
func nextRecord(previous, data []byte) (record, rest []byte, err error) {
	shared, n := binary.Uvarint(data)
	if n <= 0 || shared > uint64(len(previous)) {
		return nil, nil, errDamagedTape
	}
	length, m := binary.Uvarint(data[n:])
	if m <= 0 || length > uint64(len(data)-n-m) {
		return nil, nil, errDamagedTape
	}
	data = data[n+m:]
	return append(previous[:shared], data[:length]...), data[length:], nil
}

// load fills a tape from its full chunks and its tail, and returns the parts that follow them.
func (t *tape) load(first, end uint64, minRecord int, parts [][]byte) ([][]byte, error) {
	full := end/chunkRecords - first/chunkRecords
	if first > end || full >= uint64(len(parts)) {
		return nil, errDamagedTape
	}
	*t = tape{first: first, end: end}
	for i, data := range parts[:full+1] {
		var record []byte
		var count uint64
		for rest := data; len(rest) > 0; count++ {
			var err error
			if record, rest, err = nextRecord(record, rest); err != nil || len(record) < minRecord {
				return nil, errDamagedTape
			}
		}
		switch {
		case uint64(i) < full && count == chunkRecords:
			t.full = append(t.full, newChunk(data))
		case uint64(i) == full && count == end%chunkRecords:
			t.tail, t.last = slices.Clip(data), record
		default:
			return nil, errDamagedTape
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
