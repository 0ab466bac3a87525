package roster

// Condition is what a reader or compactor reports of its own work.
type Condition struct {
	Bucket Reach
	// Backlog counts the files that a compactor would merge now, and has not begun on.
	Backlog      uint64
	BacklogGrows bool
	// Refusal is as in Intake.
	Refusal string
	// Expiry warns of a credential that clients show to it, or is empty.
	Expiry string
	// Full is set while the state leaves it too little memory for its work.
	Full bool
}

// Reach says whether a learner can read the bucket. A learner tests that only when there is cause, so it is mostly Untested.
type Reach uint32

// The results of a learner's recent tests.
const (
	Untested Reach = iota
	Reading
	Lacking
)

// Census counts the live learners of one role by their Reach.
type Census struct{ Reading, Lacking uint32 }

// With returns the census with one more learner.
func (c Census) With(r Reach) Census {
	switch r {
	case Reading:
		c.Reading++
	case Lacking:
		c.Lacking++
	}
	return c
}
