package roster

import "slices"

// Voters is a Raft configuration. Old is empty unless it is joint.
type Voters struct{ New, Old []uint64 }

// Joint reports whether decisions need a majority of two sets.
func (v Voters) Joint() bool { return len(v.Old) > 0 }

// Has reports whether id votes in either half.
func (v Voters) Has(id uint64) bool {
	return slices.Contains(v.New, id) || slices.Contains(v.Old, id)
}

// Each reports whether ok holds for each half of the configuration.
func (v Voters) Each(ok func(half []uint64) bool) bool {
	return len(v.New) > 0 && ok(v.New) && (!v.Joint() || ok(v.Old))
}

// Quorum reports whether the voters for which in holds are a majority of each half.
func (v Voters) Quorum(in func(id uint64) bool) bool { return v.Spare(in) >= 0 }

// Spare returns how many of the voters for which in holds could be lost with a quorum left. It is
// negative if they are no quorum.
func (v Voters) Spare(in func(id uint64) bool) int {
	spare := count(v.New, in) - Majority(len(v.New))
	if v.Joint() {
		spare = min(spare, count(v.Old, in)-Majority(len(v.Old)))
	}
	return spare
}

// Majority returns the size of a majority of n voters.
func Majority(n int) int { return n/2 + 1 }

// count returns the number of ids for which in holds.
func count(ids []uint64, in func(id uint64) bool) int {
	n := 0
	for _, id := range ids {
		if in(id) {
			n++
		}
	}
	return n
}
