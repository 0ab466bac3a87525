package admit

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/model"
)

const (
	// MaxMessages bounds the nested messages of a request.
	MaxMessages = 500_000

	// What a message, and an element of a list or a map, take beside their text: decoded, and as a handler's values.
	messageBytes = 200
	elementBytes = 48
)

var (
	errTooManyMessages = fmt.Errorf("it has over %d nested objects", MaxMessages)
	errDecodesTooLarge = model.Refuse(model.Invalid, "the request has too many values to fit the node's memory for requests")
)

// extent is how much a request holds. Its length says little of that: an empty file is two bytes on
// the wire, and two hundred in memory.
type extent struct {
	messages, elements, text int
	// unknown is the number of the first field that decoding would set aside, or zero.
	unknown protowire.Number
}

func (e extent) memory() int64 {
	return int64(e.messages)*messageBytes + int64(e.elements)*elementBytes + int64(e.text)
}

// surveyJSON returns no less than the messages, the elements and the text that data decodes to.
func surveyJSON(data []byte) extent {
	return extent{messages: bytes.Count(data, []byte("{")), elements: bytes.Count(data, []byte(",")), text: len(data)}
}

// surveyProto returns the extent of what comes before any malformed byte.
func surveyProto(data []byte, schema protoreflect.MessageDescriptor) extent {
	e := extent{messages: 1}
	e.addMessage(data, shapeOf(schema), protowire.DefaultRecursionLimit)
	return e
}

// surveyMessage is surveyProto for what has been decoded.
func surveyMessage(m proto.Message) extent {
	data, _ := proto.Marshal(m) // What was decoded can be encoded.
	return surveyProto(data, m.ProtoReflect().Descriptor())
}

// MemoryOf returns what a decoded request holds until it is answered.
func MemoryOf(m proto.Message) int64 { return surveyMessage(m).memory() }

func (e *extent) addMessage(data []byte, fields shape, depth int) {
	for len(data) > 0 && depth > 0 && e.messages <= MaxMessages {
		number, wire, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return
		}
		size := protowire.ConsumeFieldValue(number, wire, data[tagSize:])
		if size < 0 {
			return
		}
		value := data[tagSize : tagSize+size]
		data = data[tagSize+size:]

		switch f := fields.at(number); {
		case f == nil || wire != f.wire && !f.isPacked(wire):
			e.unknown = cmp.Or(e.unknown, number)
			e.text += tagSize + size
		case f.nested != nil:
			nested, _ := protowire.ConsumeBytes(value)
			e.messages++
			e.addMessage(nested, *f.nested, depth-1)
		default:
			e.addValue(f, wire, size)
		}
	}
}

// addValue counts text twice, since a change is held as its entry of the log too.
func (e *extent) addValue(f *field, wire protowire.Type, size int) {
	const numberBytes, headerBytes = 8, 16
	switch {
	case f.isPacked(wire):
		e.text += numberBytes * size // A number takes one byte at least.
	case wire == protowire.BytesType:
		e.text += headerBytes + 2*(size-1)
	default:
		e.text += numberBytes
	}
	if f.repeated {
		e.elements++
	}
}
