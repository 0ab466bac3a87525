package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/cluster/peerpb"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/model"
)

// A frame is a big-endian 32-bit length, a byte that names the kind of message, and that many bytes
// of protobuf.
const (
	headerSize = 5
	maxFrame   = 32 << 20
)

// kinds is indexed by the kind byte, so it only grows at its end.
var kinds = []proto.Message{
	(*peerpb.Keepalive)(nil),
	(*raftpb.Message)(nil),
	(*peerpb.Pulse)(nil),
	(*peerpb.Forward)(nil),
	(*peerpb.Answers)(nil),
	(*peerpb.Attendance)(nil),
	(*peerpb.Subscribe)(nil),
	(*peerpb.Entries)(nil),
	(*peerpb.Gap)(nil),
	(*peerpb.Ask)(nil),
	(*peerpb.News)(nil),
	(*peerpb.Compressed)(nil),
}

// AppendFrame appends the frame for m to buffer.
func AppendFrame(buffer []byte, m proto.Message) ([]byte, error) {
	kind := slices.IndexFunc(kinds, func(k proto.Message) bool { return reflect.TypeOf(k) == reflect.TypeOf(m) })
	if kind < 0 {
		return nil, fmt.Errorf("%T is not a peer message", m)
	}
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, 0, 0, 0, 0, byte(kind)), m)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerSize))
	return buffer, nil
}

// readFrame reads one message through buffer, which it returns for the next call. learners is nil unless the sender
// is a reader or compactor: it is then the room for the long frames that are arriving from all of that role.
func readFrame(r io.Reader, buffer []byte, learners model.Memory) (proto.Message, []byte, error) {
	buffer = slices.Grow(buffer, headerSize)[:headerSize]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, nil, err
	}
	size, kind := int(binary.BigEndian.Uint32(buffer)), int(buffer[4])
	if size > maxFrame || kind >= len(kinds) {
		return nil, nil, fmt.Errorf("a frame of kind %d and %d bytes is not part of %s", kind, size, protocol)
	}
	fromLearner := learners != nil
	if fromLearner && size > maxFromLearner(kinds[kind]) {
		return nil, nil, fmt.Errorf("a reader or compactor may send no %T of %d bytes", kinds[kind], size)
	}
	if fromLearner && size > smallFrame {
		held := learners.Empty()
		if !held.Grow(int64(size)) { // It sends its request again on a new feed.
			return nil, nil, errors.New("too many long frames are arriving from readers or compactors")
		}
		defer held.Release()
	}
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, nil, err
	}
	if fromLearner && countFields(buffer) > maxLearnerFields {
		return nil, nil, fmt.Errorf("a reader or compactor may send no %T of over %d fields", kinds[kind], maxLearnerFields)
	}
	m := kinds[kind].ProtoReflect().Type().New().Interface()
	return m, buffer, proto.Unmarshal(buffer, m)
}

// A learner's frames are checked before they are decoded, since an empty operation is two bytes on the wire
// and a hundred in memory. It sends one operation to a frame.
const (
	maxLearnerFields = 64
	smallFrame       = 64 << 10
)

// maxFromLearner returns the longest frame of a kind that a reader or compactor has cause to send, or -1.
func maxFromLearner(kind proto.Message) int {
	switch kind.(type) {
	case *peerpb.Forward:
		return state.MaxCommandBytes + smallFrame
	case *peerpb.Keepalive, *peerpb.Subscribe, *peerpb.Ask:
		return smallFrame
	}
	return -1
}

// countFields counts those at the top of a message, up to any malformed byte.
func countFields(message []byte) (count int) {
	for ; len(message) > 0; count++ {
		_, _, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		message = message[size:]
	}
	return count
}
