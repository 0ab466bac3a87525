package cow

import (
	"bytes"
	"errors"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// ErrMisfit says that a patch was not made for what it is applied to.
var ErrMisfit = errors.New("the patch does not fit")

// Diff returns what makes a message of an earlier one, or nil if they are equal. With no earlier one, the delta holds
// all of the message. It copies each top-level field and list item that has not changed, and knows none by name.
func Diff(before, after proto.Message) *logpb.Delta {
	old, rest := Marshal(before), Marshal(after)
	if before != nil && bytes.Equal(old, rest) {
		return nil
	}
	delta := &logpb.Delta{Checksum: uint32(xxhash.Sum64(rest))}
	offsets := map[uint64]int{}
	for at := 0; at < len(old); {
		field := firstField(old[at:])
		offsets[xxhash.Sum64(field)] = at
		at += len(field)
	}
	for taken, copied := 0, 0; len(rest) > 0; {
		field := firstField(rest)
		rest = rest[len(field):]
		if n := len(delta.Steps); n > 0 && taken == len(delta.Literals) && bytes.HasPrefix(old[copied:], field) {
			delta.Steps[n-1] += uint32(len(field))
			copied += len(field)
		} else if at := offsets[xxhash.Sum64(field)]; bytes.HasPrefix(old[at:], field) {
			delta.Steps = append(delta.Steps, uint32(len(delta.Literals)-taken), uint32(at), uint32(len(field)))
			taken, copied = len(delta.Literals), at+len(field)
		} else {
			delta.Literals = append(delta.Literals, field...)
		}
	}
	return delta
}

func firstField(message []byte) []byte {
	_, _, size := protowire.ConsumeField(message)
	return message[:size]
}

// Patch undoes Diff. It fills in after, which shares no memory with before.
func Patch(before proto.Message, delta *logpb.Delta, after proto.Message) error {
	old, literals := Marshal(before), delta.GetLiterals()
	data := make([]byte, 0, len(old)+len(literals))
	for step := range slices.Chunk(delta.GetSteps(), 3) {
		if len(step) < 3 || uint64(step[0]) > uint64(len(literals)) || uint64(step[1])+uint64(step[2]) > uint64(len(old)) {
			return ErrMisfit
		}
		data = append(append(data, literals[:step[0]]...), old[step[1]:][:step[2]]...)
		literals = literals[step[0]:]
	}
	if data = append(data, literals...); uint32(xxhash.Sum64(data)) != delta.GetChecksum() {
		return ErrMisfit
	}
	return proto.Unmarshal(data, after)
}

// Identical reports whether two values have the same fields, where pointers, slices and maps count by their address.
// For snapshots, which never change, that proves them equal without a look at what they share.
func Identical[T any](a, b *T) bool {
	return a == b || a != nil && b != nil && identical(reflect.ValueOf(a).Elem(), reflect.ValueOf(b).Elem())
}

func identical(a, b reflect.Value) bool {
	switch a.Kind() {
	case reflect.Struct:
		for i := range a.NumField() {
			if !identical(a.Field(i), b.Field(i)) {
				return false
			}
		}
		return true
	case reflect.Slice, reflect.Map:
		return a.Len() == b.Len() && a.Pointer() == b.Pointer()
	default:
		return a.Equal(b)
	}
}
