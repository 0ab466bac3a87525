package state

import (
	"encoding/binary"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/model"
)

// memory holds the ids that are not behind the horizon. Ids sort by time, so new ones share a few
// blocks, and old ones go a block at a time. A key is an id and its kind.
//
//	a file     has no value
//	a request  has the hash of its body, its index and term, and any refusal's message; the label
//	           is the refusal's reason
type memory struct {
	records *packed.Map
	// floor is zero on a writer. A learner keeps no id that was made before it.
	floor int64
}

const (
	fileKind byte = iota
	requestKind
)

// forgetStep is the most blocks that one tick forgets: about a million ids.
const forgetStep = 3000

func memoryKey(id model.ID, kind byte) (key [len(model.ID{}) + 1]byte) {
	copy(key[:], id[:])
	key[len(id)] = kind
	return key
}

func (m memory) covers(id model.ID) bool { return id.Time() >= milliseconds(m.floor) }

func (m memory) used(id model.ID) bool {
	if !m.covers(id) {
		return false
	}
	key := memoryKey(id, fileKind)
	_, ok := m.records.Get(key[:])
	return ok
}

func (m memory) use(id model.ID) {
	if m.covers(id) {
		key := memoryKey(id, fileKind)
		m.records.Insert(packed.Record{Key: key[:]})
	}
}

func (m memory) remember(id model.ID, body uint64, o Outcome) {
	key := memoryKey(id, requestKind)
	record := packed.Record{Key: key[:], Value: binary.LittleEndian.AppendUint64(make([]byte, 0, 32), body)}
	record.Value = binary.AppendUvarint(binary.AppendUvarint(record.Value, o.Index), o.Term)
	if o.Refusal != nil {
		record.Label, record.Value = []byte(o.Refusal.Reason), append(record.Value, o.Refusal.Message...)
	}
	m.records.Insert(record)
}

func (m memory) answer(id model.ID) (o Outcome, body uint64, ok bool) {
	key := memoryKey(id, requestKind)
	record, ok := m.records.Get(key[:])
	o, body = answerIn(record)
	return o, body, ok
}

// answerIn returns zeros for the record of a file.
func answerIn(record packed.Record) (o Outcome, body uint64) {
	if len(record.Value) < 8 {
		return o, 0
	}
	body, rest := binary.LittleEndian.Uint64(record.Value), record.Value[8:]
	for _, field := range [...]*uint64{&o.Index, &o.Term} {
		n, width := binary.Uvarint(rest)
		*field, rest = n, rest[max(0, width):]
	}
	if len(record.Label) > 0 {
		o.Refusal = &model.Refusal{Reason: model.Reason(record.Label), Message: string(rest)}
	}
	return o, body
}

// recall lowers the floor, given a writer's records. It leaves out the answers that were given after an index.
func (m *memory) recall(floor int64, records packed.View, index uint64) {
	for record := range records.Records(packed.Range{From: firstKeyAt(floor), To: firstKeyAt(m.floor)}) {
		if answer, _ := answerIn(record); answer.Index <= index {
			m.records.Put(record)
		}
	}
	m.floor = floor
}

func (m *memory) forget(c Clock) {
	if m.floor != 0 {
		m.floor = max(m.floor, c.learnersFloor()) // The ids below it are gone, even if the clocks are set back.
	}
	m.records.Trim(firstKeyAt(max(c.Horizon, m.floor)), forgetStep)
}

// firstKeyAt returns the least key of the ids that were made at an instant.
func firstKeyAt(instant int64) []byte {
	id := ulid.MustNew(milliseconds(instant), nil) // an id holds any time that nanoseconds can
	return id[:]
}
