// Package record says what a writer's log holds, whatever its form on disk.
package record

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// ErrDamaged says that a log has lost something that it had made durable.
var ErrDamaged = errors.New("the log is damaged")

// Damaged returns an ErrDamaged that says what is wrong.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Record is one atomic write.
type Record struct {
	HardState *raftpb.HardState
	// Restored says that a snapshot has replaced all earlier entries.
	Restored bool
	// Entries replace any at the same or a later index.
	Entries []*raftpb.Entry
}

// LastIndex returns the index of the last entry, or zero.
func (r Record) LastIndex() uint64 {
	if len(r.Entries) == 0 {
		return 0
	}
	return r.Entries[len(r.Entries)-1].GetIndex()
}

// AppendTo encodes the record, as the message in which the Raft library describes a write to storage.
func (r Record) AppendTo(buffer []byte) ([]byte, error) {
	m := &raftpb.Message{
		Type: raftpb.MsgStorageAppend.Enum(), Entries: r.Entries,
		Term: new(r.HardState.GetTerm()), Vote: new(r.HardState.GetVote()), Commit: new(r.HardState.GetCommit()),
	}
	if r.Restored {
		m.Snapshot = &raftpb.Snapshot{}
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, m)
}

// Decode reverses AppendTo. The record shares no memory with the value.
func Decode(value []byte) (Record, error) {
	var m raftpb.Message
	if err := proto.Unmarshal(value, &m); err != nil {
		return Record{}, Damaged("%v", err)
	}
	if m.GetType() != raftpb.MsgStorageAppend {
		return Record{}, Damaged("a record is not a write")
	}
	hard := &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	return Record{HardState: hard, Restored: m.GetSnapshot() != nil, Entries: m.GetEntries()}, nil
}

// Contents is what a run of records adds up to.
type Contents struct {
	HardState *raftpb.HardState
	// Entries are consecutive.
	Entries []*raftpb.Entry
}

// Add plays one more record.
func (c *Contents) Add(r Record) error {
	c.HardState = r.HardState
	if r.Restored {
		c.Entries = nil
	}
	for i, e := range r.Entries {
		if len(c.Entries) > 0 {
			first, next := c.Entries[0].GetIndex(), c.Entries[len(c.Entries)-1].GetIndex()+1
			switch index := e.GetIndex(); {
			case i > 0 && index != next:
				return Damaged("entry %d follows entry %d", index, next-1)
			case index < first || index > next:
				// A gap is left where a snapshot outran the log. The reader checks that it covers it.
				c.Entries = nil
			default:
				c.Entries = c.Entries[:index-first]
			}
		}
		c.Entries = append(c.Entries, e)
	}
	return nil
}
