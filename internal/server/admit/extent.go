package admit

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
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
type extent struct{ messages, elements, text int }

func (e extent) memory() int64 {
	return int64(e.messages)*messageBytes + int64(e.elements)*elementBytes + int64(e.text)
}

// surveyJSON returns no less than the extent of what data decodes to.
func surveyJSON(data []byte, _ protoreflect.MessageDescriptor) extent {
	return extent{bytes.Count(data, []byte("{")), bytes.Count(data, []byte(",")), len(data)}
}

// surveyProto does the same for what comes before any malformed byte.
func surveyProto(data []byte, schema protoreflect.MessageDescriptor) extent {
	e := extent{text: len(data)}
	e.addWire(data, schema, protowire.DefaultRecursionLimit)
	return e
}

func (e *extent) addWire(data []byte, schema protoreflect.MessageDescriptor, depth int) {
	for len(data) > 0 && depth > 0 && e.messages <= MaxMessages {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return
		}
		switch field := schema.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && kind == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			e.messages++
			e.addWire(nested, field.Message(), depth-1)
		case field.IsList():
			e.elements++
		}
		data = data[size:]
	}
}

// MemoryOf returns what a decoded request holds until it is answered.
func MemoryOf(m protoreflect.Message) int64 {
	var e extent
	e.addMessage(m)
	return e.memory()
}

func (e *extent) addMessage(m protoreflect.Message) {
	e.messages++
	e.text += len(m.GetUnknown())
	for field, value := range m.Range {
		switch {
		case field.IsMap():
			for key, value := range value.Map().Range {
				e.elements += 2
				e.addValue(field.MapKey(), key.Value())
				e.addValue(field.MapValue(), value)
			}
		case field.IsList():
			for list, i := value.List(), 0; i < list.Len(); i++ {
				e.addValue(field, list.Get(i))
			}
		default:
			e.addValue(field, value)
		}
	}
}

// addValue counts text twice, since a change is held as its entry of the log too.
func (e *extent) addValue(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	const header = 16
	switch kind := field.Kind(); {
	case field.Message() != nil:
		e.addMessage(value.Message())
	case kind == protoreflect.StringKind:
		e.text += header + 2*len(value.String())
	case kind == protoreflect.BytesKind:
		e.text += header + 2*len(value.Bytes())
	default:
		e.text += header / 2
	}
}
