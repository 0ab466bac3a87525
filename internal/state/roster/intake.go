package roster

// Intake is what a node reports of the points that are sent to it. No decision rests on it.
type Intake struct {
	// Saved and Refused are points a second, rounded up.
	Saved, Refused uint64
	// Refusal describes the senders that keep being refused, or is empty.
	Refusal string
}
