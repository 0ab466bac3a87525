package state

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// describe lists, by number and type, what a level has of a message.
func describe(m protoreflect.MessageDescriptor, at level.Level) map[int32]string {
	fields := map[int32]string{}
	for i := range m.Fields().Len() {
		field := m.Fields().Get(i)
		if introduced(m, int32(field.Number())) > at {
			continue
		}
		var inner any
		if field.Message() != nil {
			inner = describe(field.Message(), at)
		} else if enum := field.Enum(); enum != nil {
			values := map[int32]bool{}
			for i := range enum.Values().Len() {
				if number := int32(enum.Values().Get(i).Number()); introduced(enum, number) <= at {
					values[number] = true
				}
			}
			inner = values
		}
		fields[int32(field.Number())] = fmt.Sprint(field.Kind(), field.Cardinality(), field.HasPresence(), inner)
	}
	return fields
}

// Each checksum is of a release's whole schema. A field that is removed or changes its type fails
// this, and so does a message that is renamed in its .proto file and not in schema.go.
func TestEachReleasedLevelHasTheSchemaOfItsRelease(t *testing.T) {
	for at, want := range map[level.Level]uint64{
		level.One: 0xba727bdac89d72cb, level.Two: 0xa0a294ae9f70351d, level.Three: 0xeba35acc35f8008d, level.Four: 0x76acac511c45376f,
		level.Five: 0x20ff7d25922587dc, level.Six: 0x488b7d93145057ab, level.Seven: 0x8d3221e54a9759de,
	} {
		schema := fmt.Sprint(describe((&logpb.Command{}).ProtoReflect().Descriptor(), at))
		if got := xxhash.Sum64String(schema); got != want {
			t.Errorf("level %d has the checksum %#x, of %s", at, got, schema)
		}
	}
}

func TestWhateverIsAddedToACommandIsOfTheNewestLevel(t *testing.T) {
	if got := introduced((&logpb.Order{}).ProtoReflect().Descriptor(), 1<<20); got != level.Newest {
		t.Errorf("a new field is of level %d", got)
	}
}
