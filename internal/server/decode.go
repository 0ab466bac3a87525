package server

import (
	"bytes"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/model"
)

// maxMessages bounds what a request decodes to. An empty file is two bytes on the wire and two
// hundred in memory, so the limit on bytes alone would allow gigabytes.
const maxMessages = 500_000

// largeRequestBytes is well above a batch of ordinary changes, which never waits for a core.
const largeRequestBytes = 256 << 10

var errTooManyMessages = fmt.Errorf("it has over %d nested objects", maxMessages)

// unmarshalJSON refuses a field that it does not know: a delete with "tag" for "tags" must not
// match every row.
func unmarshalJSON(data []byte, m proto.Message) error {
	if data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF"))); len(data) == 0 {
		return nil
	}
	if bytes.Count(data, []byte("{")) > maxMessages {
		return errTooManyMessages
	}
	return protojson.Unmarshal(data, m)
}

func unmarshalProto(data []byte, m proto.Message) error {
	// A message takes at least two bytes, so a short request need not be counted.
	if len(data) > 2*maxMessages && countMessages(data, m.ProtoReflect().Descriptor()) > maxMessages {
		return errTooManyMessages
	}
	return proto.Unmarshal(data, m)
}

// countMessages counts the nested messages that come before any malformed byte. No request's schema
// is recursive, which bounds the depth.
func countMessages(data []byte, schema protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxMessages {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := schema.Fields().ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += 1 + countMessages(nested, field.Message())
		}
		data = data[size:]
	}
	return count
}

// codec defers a decoding error. Connect would answer it before any interceptor could add the Refused
// detail, so it travels inside the message, as a field that no schema has, to checkDecoded.
type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
	// decoding has a place for each core. A large request can decode to a hundred times its size, and
	// is refused only then, so those that are half decoded must be few.
	decoding chan struct{}
}

const decodeErrorField = protowire.MaxValidNumber

func (c codec) Name() string                        { return c.name }
func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c codec) Unmarshal(data []byte, message any) error {
	if len(data) > largeRequestBytes {
		c.decoding <- struct{}{}
		defer func() { <-c.decoding }()
	}
	m := message.(proto.Message)
	if err := c.unmarshal(data, m); err != nil {
		tag := protowire.AppendTag(nil, decodeErrorField, protowire.BytesType)
		m.ProtoReflect().SetUnknown(protowire.AppendString(tag, fmt.Sprintf("%.300v", err)))
	}
	return nil
}

// checkDecoded refuses a request that did not decode, or that has an option of a later version,
// which this node would otherwise ignore.
func checkDecoded(message any) error {
	unknown := message.(proto.Message).ProtoReflect().GetUnknown()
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
