package state

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/internal/level"
)

// level1Format is the format of the first release's commands.
const level1Format = 3

// level1Schema holds the numbers of the fields and enum values that a command of the first release
// can have. It never changes: whatever is added to the .proto files is of a later level.
var level1Schema = map[protoreflect.Name][]int32{
	"Command": {1, 2, 4, 6, 7, 8}, "Tick": upTo(4), "Mark": upTo(3),

	"RosterCommand": upTo(7), "Member": upTo(5), "Term": upTo(5), "Swap": upTo(2), "Enrol": upTo(2),

	"JobsCommand": upTo(5), "Halt": upTo(2), "JobKind": append(upTo(7), 0),
	"Order": append(upTo(12), 14), "Policy": upTo(8), "RowDelete": upTo(11), "Tag": upTo(2),
	"Intent": upTo(3), "Job": upTo(15), "JobEnd": upTo(4),
	"JobResult": append(upTo(10), 15), "Input": upTo(3), "Output": upTo(7), "Checkpoint": upTo(4),
}

func upTo(last int32) (numbers []int32) {
	for n := range last {
		numbers = append(numbers, n+1)
	}
	return numbers
}

// introduced returns the level that added a number to a message or an enum.
func introduced(parent protoreflect.Descriptor, number int32) level.Level {
	if slices.Contains(level1Schema[parent.Name()], number) {
		return level.One
	}
	return level.Two
}
