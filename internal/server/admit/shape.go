package admit

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// shape has the fields of a message by their numbers. To ask the descriptor for each would cost more than the decoding.
type shape []*field

// field is what a survey needs to know of one.
type field struct {
	wire     protowire.Type
	repeated bool
	// nested is set for a message, and for the entries of a map.
	nested *shape
}

func (s shape) at(number protowire.Number) *field {
	if int(number) >= len(s) {
		return nil
	}
	return s[number]
}

// isPacked reports whether a value of some wire type is a run of this field's numbers.
func (f *field) isPacked(wire protowire.Type) bool {
	return f.repeated && wire == protowire.BytesType && f.wire != protowire.BytesType
}

// shapes has the shape of each kind of request, by its descriptor.
var shapes sync.Map

func shapeOf(schema protoreflect.MessageDescriptor) shape {
	known, ok := shapes.Load(schema)
	if !ok {
		known, _ = shapes.LoadOrStore(schema, buildShape(schema, map[protoreflect.FullName]*shape{}))
	}
	return *known.(*shape)
}

// buildShape keeps the shapes that it has begun, since a message may contain itself.
func buildShape(schema protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s, ok := begun[schema.FullName()]; ok {
		return s
	}
	s := new(shape)
	begun[schema.FullName()] = s
	for i := range schema.Fields().Len() {
		described := schema.Fields().Get(i)
		f := &field{wire: wireType(described.Kind()), repeated: described.Cardinality() == protoreflect.Repeated}
		if described.Message() != nil {
			f.nested = buildShape(described.Message(), begun)
		}
		number := int(described.Number())
		*s = append(*s, make(shape, max(number+1-len(*s), 0))...)
		(*s)[number] = f
	}
	return s
}

func wireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		return protowire.Fixed64Type
	case protoreflect.FloatKind, protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}
