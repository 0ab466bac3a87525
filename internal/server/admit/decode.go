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

// codec decodes a request within bounds. Connect would answer its error before any interceptor could add the Refused
// detail, and passes on nothing else. So its verdict travels inside the message, as a field that no schema has.
type codec struct {
	name    string
	marshal func(proto.Message) ([]byte, error)
	decode  func([]byte, proto.Message) (extent, error)
}

// The verdicts: why a request is refused, or else the memory that it holds.
const (
	refusalField = protowire.MaxValidNumber
	memoryField  = protowire.MaxValidNumber - 1
)

func (c codec) Name() string                        { return c.name }
func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c codec) Unmarshal(data []byte, message any) error {
	m := message.(proto.Message)
	extent, err := c.decode(data, m)
	if batch, ok := m.(*api.CommitBatchRequest); ok && err == nil && extent.unknown != 0 {
		extent.unknown = refuseEach(batch)
	}
	switch {
	case err != nil:
		refuse(m, fmt.Sprintf("malformed request: %.300v", err))
	case extent.unknown != 0:
		refuseUnknown(m, extent.unknown)
	default:
		tag := protowire.AppendTag(nil, memoryField, protowire.VarintType)
		m.ProtoReflect().SetUnknown(protowire.AppendVarint(tag, uint64(extent.memory())))
	}
	return nil
}

func decodeProto(data []byte, m proto.Message) (extent, error) {
	extent := surveyProto(data, m.ProtoReflect().Descriptor())
	return extent, within(extent, func() error { return proto.Unmarshal(data, m) })
}

func decodeJSON(data []byte, m proto.Message) (extent, error) {
	if err := within(surveyJSON(data), func() error { return unmarshalJSON(data, m) }); err != nil {
		return extent{}, err
	}
	return surveyMessage(m), nil
}

// within decodes a request once its extent has room.
func within(e extent, decode func() error) error {
	switch memory := e.memory(); {
	case e.messages > MaxMessages:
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
	return decode()
}

// refuseEach refuses only those changes that have an unknown field, since each has its own result.
// It returns the number of an unknown field of the batch itself, or zero.
func refuseEach(batch *api.CommitBatchRequest) protowire.Number {
	for _, change := range batch.GetChanges() {
		if number := surveyMessage(change).unknown; number != 0 {
			refuseUnknown(change, number)
		}
	}
	number, _, _ := protowire.ConsumeTag(batch.ProtoReflect().GetUnknown())
	return number
}

// refuseUnknown refuses an option of a later version, which this node would otherwise ignore.
func refuseUnknown(m proto.Message, number protowire.Number) {
	refuse(m, fmt.Sprintf("the request has field number %d, which this version does not know", number))
}

func refuse(m proto.Message, cause string) {
	tag := protowire.AppendTag(nil, refusalField, protowire.BytesType)
	m.ProtoReflect().SetUnknown(protowire.AppendString(tag, strings.ToValidUTF8(cause, "\uFFFD")))
}

// CheckDecoded returns the codec's refusal of a request, or of one change of a batch.
func CheckDecoded(m proto.Message) error {
	_, err := takeVerdict(m)
	return err
}

// takeVerdict removes the codec's verdict from a message. One that is empty may never have met the codec.
func takeVerdict(m proto.Message) (memory int64, _ error) {
	verdict := m.ProtoReflect().GetUnknown()
	if len(verdict) == 0 {
		return messageBytes, nil
	}
	m.ProtoReflect().SetUnknown(nil)
	field, _, tagSize := protowire.ConsumeTag(verdict)
	if field == memoryField {
		held, _ := protowire.ConsumeVarint(verdict[tagSize:])
		return int64(held), nil
	}
	cause, _ := protowire.ConsumeString(verdict[tagSize:])
	return 0, model.Refuse(model.Invalid, "%s", cause)
}
