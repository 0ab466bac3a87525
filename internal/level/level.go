// Package level numbers what the nodes of a cluster have agreed on: its commands and their results,
// and every format that one build writes and another may read.
//
// A cluster's level is replicated state, and only "keelson upgrade finish" raises it. Until then a
// newer build decides and writes exactly as the older one does, so the two can run side by side and
// either can replace the other.
//
// This build serves at the levels from Served to Newest. Older data is converted once,
// by "keelson serve --convert" or as a restore loads it.
//
// # Gating a change
//
// A change needs a gate if an older build would misread its bytes, or would reach another state
// from the same log. That includes a fix that only turns an answer into a refusal.
//
//  1. Use Newest if it has not been released. Otherwise add a constant, and move Newest to it.
//  2. Give the changed rule a new kind of command, field or enum value, so that an entry carries its own
//     meaning. No new rule in package state reads the cluster's level. That package sees that the released
//     levels lack the addition, writes a command that uses it in the newer format, and refuses that until
//     the cluster is there. Before adding a level, record what the last one added in state/schema.go.
//  3. Put the gate where the command or the file is made, and nowhere else. Decide by the cluster's level,
//     as in "if view.Level() >= level.Eight", and never by the build's.
//  4. Let only such an entry, or the raise, set a new field of the stored state, so that below its level
//     the bytes and the hash stay the same. See state/raise8.go.
//  5. Add the case to the workload in e2e/upgrade_work_test.go, which runs beside the released program.
package level

import "fmt"

// Level is a version of a cluster's behaviour and formats.
type Level uint32

const (
	// One is the level of the first release, which knows nothing of levels.
	One Level = 1
	// Two is the first level that records itself in the log, the snapshots and the bucket.
	Two Level = 2
	// Three replaces the rules of maintenance and of time, and keeps the cluster's settings in the log.
	Three Level = 3
	// Four calls a window whole only on evidence, and orders a change by when it was made.
	Four Level = 4
	// Five archives the log in the bucket, so that a restore is a replay.
	Five Level = 5
	// Six holds the fixes to level 5 that change what an entry does, or what is stored.
	Six Level = 6
	// Seven has only data that has been certified, and its entries carry their own meaning.
	Seven Level = 7
	// Eight holds the fixes to level 7 that change what an entry does, or what is stored.
	Eight Level = 8

	// Oldest is the lowest level whose stored data this build reads.
	Oldest = One
	// Served is the lowest level at which it serves. Anything older is converted first, so only package state
	// knows the rules below it.
	Served = Six
	// Newest is the highest, and that of a cluster which this build founds.
	Newest = Eight
)

// FromStored reads a level from a message or an object, in which the first release left none.
func FromStored(stored uint32) Level { return max(One, Level(stored)) }

// Stored undoes FromStored. One is stored as zero, which is left out, so its bytes are those of
// the first release.
func (l Level) Stored() uint32 {
	if l <= One {
		return 0
	}
	return uint32(l)
}

// Check returns an error if this build does not support the level.
func (l Level) Check() error {
	if l < Oldest || l > Newest {
		return fmt.Errorf("the cluster is at level %d, and this build supports levels %d to %d", l, Oldest, Newest)
	}
	return nil
}

// NeedsConversion reports whether a level is known, and is too old to serve at.
func (l Level) NeedsConversion() bool { return l != 0 && l < Served }
