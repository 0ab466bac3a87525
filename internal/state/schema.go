package state

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidewell-grid/keelson/internal/level"
)

// level1Format is the format of the first release's commands.
const level1Format = 3

// schema holds numbers of fields and enum values, by the name of their message or enum.
type schema map[protoreflect.Name][]int32

// level1Schema is what a command of the first release can have. A released level's schema never
// changes: whatever is added to the .proto files is of a later level.
var level1Schema = schema{
	"Command": {1, 2, 4, 6, 7, 8}, "Tick": upTo(4), "Mark": upTo(3),

	"RosterCommand": upTo(7), "Member": upTo(5), "Term": upTo(5), "Swap": upTo(2), "Enrol": upTo(2),

	"JobsCommand": upTo(5), "Halt": upTo(2), "JobKind": append(upTo(7), 0),
	"Order": append(upTo(12), 14), "Policy": upTo(8), "RowDelete": upTo(11), "Tag": upTo(2),
	"Intent": upTo(3), "Job": upTo(15), "JobEnd": upTo(4),
	"JobResult": append(upTo(10), 15), "Input": upTo(3), "Output": upTo(7), "Checkpoint": upTo(4),
}

// level2Schema is what level 2 added.
var level2Schema = schema{"Command": {9}, "Raise": {1}, "RosterCommand": {8}}

// level3Schema is what level 3 added.
var level3Schema = schema{
	"Tick": {5, 6}, "Settings": upTo(2), "Term": {6, 20}, "Enrol": {3},

	"JobsCommand": {6}, "Ends": {1}, "Span": upTo(2), "Striping": upTo(2),
	"Order": {15, 16, 17, 18, 25, 26, 40, 41, 42}, "Policy": {9}, "RowDelete": {12, 13, 14, 15, 16, 17}, "Cut": {0, 1, 2},
	"Hold": upTo(12), "SweptPrefix": upTo(2), "Priority": upTo(2),
	"Intent": {4}, "Job": {16, 17, 18, 40}, "Collection": upTo(4), "JobEnd": {40},
	"JobResult": {16, 17, 18, 40}, "Output": {8}, "Checkpoint": {40}, "Removal": upTo(2), "Pass": upTo(2),
}

// level4Schema is what level 4 added.
var level4Schema = schema{
	"Command": {10}, "Order": {50, 51, 55, 60, 61}, "Job": {120}, "JobEnd": {70}, "JobResult": {50, 70}, "Checkpoint": {50},
}

// level5Schema is what level 5 added.
var level5Schema = schema{
	"Settings": {3}, "JobsCommand": {70, 130}, "Order": {90, 130, 131}, "Job": {130}, "JobResult": {85}, "Checkpoint": {60},
	"Windows": upTo(2), "Note": {1, 2, 140, 141}, "OriginalsCheck": upTo(2),

	"Undone": upTo(6), "Table": upTo(6), "Files": upTo(3), "Write": upTo(4),
	"UndoStep": upTo(8), "Freeze": {1}, "Stage": upTo(2), "Switch": upTo(7),
	"TableRecord":  append(upTo(8), 30, 50, 51, 55, 56, 57, 58, 90, 91, 110, 130, 141),
	"RollupRecord": append(upTo(7), 50, 51, 52, 53),
	"Stretch":      upTo(6), "Reservation": upTo(3), "TableSchema": upTo(4),
	"Erasure": append(upTo(8), 130), "Part": upTo(6), "StandingDelete": upTo(4),
}

// level6Schema is what level 6 added.
var level6Schema = schema{
	"Tick": {210}, "Order": {210, 480, 481}, "Extend": {1}, "Job": {310}, "JobEnd": {250}, "UndoStep": {310},
	"TableRecord": {440, 441, 470}, "RollupRecord": {230, 231, 340}, "TableSchema": {230, 231}, "Erasure": {470, 471},
}

// level7Schema is what level 7 added.
var level7Schema = schema{
	"Command": {700}, "SetValue": upTo(4), "Tick": {7, 490}, "Settings": {4}, "SegmentName": upTo(2),

	"JobsCommand": {131, 132}, "Copy": upTo(2), "HashTags": upTo(2),
	"Order": {482, 490, 491, 492, 600, 601}, "Policy": {10, 11, 700, 720}, "Details": upTo(3), "RowDelete": {18, 19, 20, 21}, "Tag": {3},
	"Hold": {490}, "Standby": upTo(4), "DeleteRecord": upTo(11), "Rollup": upTo(3),
	"Intent": {610}, "Job": {311}, "JobEnd": {251, 252}, "JobResult": {610, 611}, "Output": {9}, "OriginalsCheck": {3},
	"TableRecord": {475, 476, 490, 491, 492, 493}, "RollupRecord": {490, 610, 611}, "Stretch": {610, 611}, "Erasure": {472, 473}, "Part": {7},
}

func upTo(last int32) (numbers []int32) {
	for n := range last {
		numbers = append(numbers, n+1)
	}
	return numbers
}

// introduced returns the level that added a number to a message or an enum.
func introduced(parent protoreflect.Descriptor, number int32) level.Level {
	switch name := parent.Name(); {
	case slices.Contains(level1Schema[name], number):
		return level.One
	case slices.Contains(level2Schema[name], number):
		return level.Two
	case slices.Contains(level3Schema[name], number):
		return level.Three
	case slices.Contains(level4Schema[name], number):
		return level.Four
	case slices.Contains(level5Schema[name], number):
		return level.Five
	case slices.Contains(level6Schema[name], number):
		return level.Six
	case slices.Contains(level7Schema[name], number):
		return level.Seven
	}
	return level.Eight
}
