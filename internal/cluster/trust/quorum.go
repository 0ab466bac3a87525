// Package trust keeps one old disk, of any age, from costing a saved change. It does no I/O and reads
// no clock. spec/evidence.pml is the model of its rules.
//
// Raft needs any two majorities to share one voter that remembers. A disk that is restored from a
// copy forgets, and cannot tell: a copy from before a change looks like a power cut before it. So the
// voters' word counts only with evidence that one such disk cannot take away (Evidence):
//
//   - a strong quorum, which shares two voters with every majority: 3 of 3, 3 of 4, 4 of 5; or
//   - a majority, and a conditional write of the Ledger in the bucket.
//
// Any two of these share either two disks or the bucket. A writer that restarts consults the same
// kind of quorum before it takes part, to learn what it may have forgotten (Restart).
package trust

import (
	"math"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// Configuration is the voters, and the index of the change that made them so.
type Configuration struct {
	roster.Voters
	Index uint64
}

// Quorums says which sets of voters count.
type Quorums struct {
	Configuration
	// Alone is set for a founder that has admitted no other writer, in a cluster that takes no change yet.
	// Any other sole voter must use the ledger. Otherwise a copy of its disk would go on as a cluster of its own.
	Alone bool
}

// Sole reports whether there is one voter.
func (c Configuration) Sole() bool { return len(c.New) == 1 && !c.Joint() }

// strongSize is the fewest of n voters that share two with every majority.
func strongSize(n int) int { return n - roster.Majority(n) + 2 }

// Strong reports whether the voters for which in holds are a strong quorum.
func (q Quorums) Strong(in func(id uint64) bool) bool {
	return q.strongMark(func(id uint64) uint64 {
		if in(id) {
			return 1
		}
		return 0
	}) > 0
}

// strongMark returns the highest mark that a strong quorum has reached.
func (q Quorums) strongMark(mark func(id uint64) uint64) uint64 {
	if q.Alone {
		return q.majorityMark(mark)
	}
	return q.reached(strongSize, mark)
}

// majorityMark returns the highest mark that a majority has reached.
func (q Quorums) majorityMark(mark func(id uint64) uint64) uint64 {
	return q.reached(roster.Majority, mark)
}

func (q Quorums) reached(size func(n int) int, mark func(id uint64) uint64) uint64 {
	lowest := uint64(math.MaxUint64)
	if !q.Each(func(half []uint64) bool {
		var room [roster.MaxWriters]uint64
		marks := room[:0]
		for _, id := range half {
			marks = append(marks, mark(id))
		}
		slices.Sort(marks)
		spare := len(half) - size(len(half))
		if spare >= 0 {
			lowest = min(lowest, marks[spare])
		}
		return spare >= 0
	}) {
		return 0
	}
	return lowest
}
