package admit

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

// An ordinary batch is far below freelyDecodedBytes, and never waits to be decoded.
const freelyDecodedBytes = 1 << 20

// decoding is the memory of the larger ones. A request is decoded before it can be charged, by a codec that is
// told of no request or server. So the whole process uses that of its newest Gate.
var decoding atomic.Pointer[budget.Part]

// marshalJSON begins with room for a list of files, whose JSON is about twice its protobuf. A buffer that grew would take
// five times its size, and so more than the reply is charged.
func marshalJSON(m proto.Message) ([]byte, error) {
	return protojson.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(m)*5/2), m)
}

// unmarshalJSON refuses a field that it does not know: a delete with "tag" for "tags" must not
// match every row.
func unmarshalJSON(data []byte, m proto.Message) error {
	if data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF"))); len(data) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, m)
}

// codec defers a decoding error. Connect would answer it before any interceptor could add the Refused
// detail, so it travels inside the message, as a field that no schema has, to CheckDecoded.
type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
	survey    func([]byte, protoreflect.MessageDescriptor) extent
}

const decodeErrorField = protowire.MaxValidNumber

func (c codec) Name() string                        { return c.name }
func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c codec) Unmarshal(data []byte, message any) error {
	m := message.(proto.Message)
	if err := c.decode(data, m); err != nil {
		tag := protowire.AppendTag(nil, decodeErrorField, protowire.BytesType)
		m.ProtoReflect().SetUnknown(protowire.AppendString(tag, fmt.Sprintf("%.300v", err)))
	}
	return nil
}

func (c codec) decode(data []byte, m proto.Message) error {
	if len(data)*messageBytes/2 <= freelyDecodedBytes { // A message takes two bytes at least.
		return c.unmarshal(data, m)
	}
	extent := c.survey(data, m.ProtoReflect().Descriptor())
	switch memory := extent.memory(); {
	case extent.messages > MaxMessages:
		return errTooManyMessages
	case memory > MaxHeldBytes:
		return errDecodesTooLarge
	case memory > freelyDecodedBytes && decoding.Load() != nil:
		held, err := decoding.Load().Reserve(context.Background(), "", memory)
		if err != nil {
			return errDecodesTooLarge
		}
		defer held.Release()
	}
	return c.unmarshal(data, m)
}

// CheckDecoded refuses a request that did not decode, or that has an option of a later version,
// which this node would otherwise ignore. The changes of a batch are checked one by one, since each has its own result.
func CheckDecoded(message any) error {
	m := message.(proto.Message).ProtoReflect()
	unknown := m.GetUnknown()
	if _, isBatch := message.(*api.CommitBatchRequest); !isBatch {
		unknown = unknownIn(m)
	}
	if len(unknown) == 0 {
		return nil
	}
	field, _, n := protowire.ConsumeTag(unknown)
	if field != decodeErrorField {
		return model.Refuse(model.Invalid, "the request has field number %d, which this version does not know", field)
	}
	cause, _ := protowire.ConsumeString(unknown[n:])
	return model.Refuse(model.Invalid, "malformed request: %s", strings.ToValidUTF8(cause, "\uFFFD"))
}

// unknownIn returns the unknown fields of a message, or else of the first within it that has any.
func unknownIn(m protoreflect.Message) protoreflect.RawFields {
	unknown, fields := m.GetUnknown(), m.Descriptor().Fields()
	for i := 0; i < fields.Len() && len(unknown) == 0; i++ {
		switch field := fields.Get(i); {
		case field.Message() == nil || !m.Has(field), field.IsMap() && field.MapValue().Message() == nil:
		case field.IsMap():
			for _, value := range m.Get(field).Map().Range {
				if unknown = unknownIn(value.Message()); len(unknown) > 0 {
					break
				}
			}
		case field.IsList():
			for list, j := m.Get(field).List(), 0; j < list.Len() && len(unknown) == 0; j++ {
				unknown = unknownIn(list.Get(j).Message())
			}
		default:
			unknown = unknownIn(m.Get(field).Message())
		}
	}
	return unknown
}
