package state

import (
	"encoding/binary"

	"github.com/tidewell-grid/keelson/internal/state/packed"
)

// Verdict says what became of an entry. For one that was refused, it is the refusal's model.Reason.
type Verdict string

// The verdicts that are no refusal.
const (
	Applied Verdict = ""
	// Expired is that of a command whose id was behind the horizon.
	Expired Verdict = "expired"
	// Repeated is that of a second copy of a command, whatever became of the first.
	Repeated Verdict = "repeated"
)

// Verdict returns that of the entry which had this outcome.
func (o Outcome) Verdict(e Entry) Verdict {
	switch {
	case len(e.Data) == 0:
		return Applied
	case o.Expired:
		return Expired
	case o.Index != e.Index && o.Index != 0:
		return Repeated
	case o.Refusal != nil:
		return Verdict(o.Refusal.Reason)
	case o.Index == 0:
		return Repeated
	}
	return Applied
}

// Verdicts returns those of so many entries that a writer has applied from level 5 on, given the index of the first.
// It reports false if they are too old to tell.
func (v *View) Verdicts(first uint64, count int) ([]Verdict, bool) {
	verdicts := make([]Verdict, count)
	for void := range v.voids.Records(packed.Range{From: voidKey(first), To: voidKey(first + uint64(count))}) {
		verdicts[binary.BigEndian.Uint64(void.Key)-first] = Verdict(void.Label)
	}
	return verdicts, first+keptVoids >= v.position.Index
}
