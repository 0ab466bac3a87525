package peerpb

import (
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// GapPatience is how long a request waits for a leader with a majority before it gets ErrNoMajority.
const GapPatience = 1500 * time.Millisecond

// ErrNoMajority refuses a request that reached no leader.
var ErrNoMajority = model.Refuse(model.NoMajority, "no leader with a majority of the writers can be reached")

// InDoubt returns the error for a request of which an earlier attempt may have been applied. It does
// not wrap err, which may be a refusal.
func InDoubt(err error) error { return fmt.Errorf("the outcome is unknown: %s", err.Error()) }

// Attempt returns a copy of op to send in the given term. The first attempt at a transfer fixes the
// term that it is to end.
func (op *Op) Attempt(seq, term uint64) *Op {
	attempt := &Op{Seq: seq, Command: op.GetCommand(), Remove: op.GetRemove(), Read: op.GetRead()}
	if transfer := op.GetTransfer(); transfer != nil {
		transfer.Pin(term)
		attempt.Transfer = &Transfer{To: transfer.GetTo(), FromTerm: transfer.GetFromTerm()}
	}
	return attempt
}

// Pin fixes the term that the transfer is to end, unless an earlier attempt has.
func (t *Transfer) Pin(term uint64) {
	if t.GetFromTerm() == 0 {
		t.FromTerm = term
	}
}
