package state

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// describe lists, by number and type, what level 1 has of a message.
func describe(m protoreflect.MessageDescriptor) map[int32]string {
	fields := map[int32]string{}
	for i := range m.Fields().Len() {
		field := m.Fields().Get(i)
		if introduced(m, int32(field.Number())) != level.One {
			continue
		}
		var inner any
		if field.Message() != nil {
			inner = describe(field.Message())
		} else if enum := field.Enum(); enum != nil {
			values := map[int32]bool{}
			for i := range enum.Values().Len() {
				if number := int32(enum.Values().Get(i).Number()); introduced(enum, number) == level.One {
					values[number] = true
				}
			}
			inner = values
		}
		fields[int32(field.Number())] = fmt.Sprint(field.Kind(), field.Cardinality(), field.HasPresence(), inner)
	}
	return fields
}

// The checksum is of the first release's whole schema. A field that is removed or changes its type
// fails this, and so does a message that is renamed in its .proto file and not in level1Schema.
func TestLevel1HasTheSchemaOfTheFirstRelease(t *testing.T) {
	schema := fmt.Sprint(describe((&logpb.Command{}).ProtoReflect().Descriptor()))
	if got := xxhash.Sum64String(schema); got != 0xba727bdac89d72cb {
		t.Errorf("the checksum is %#x, of %s", got, schema)
	}
}
