package peerpb

import "github.com/tidewell-grid/keelson/model"

// Attempt returns a copy of op to send in the given term. The first attempt at a transfer fixes the
// term that it is to end.
func (op *Op) Attempt(seq, term uint64) *Op {
	attempt := &Op{Seq: seq, Command: op.GetCommand(), Remove: op.GetRemove(), Read: op.GetRead(), Durability: op.GetDurability()}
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

// Archived reports whether op is a command whose answer waits for the archive.
func (op *Op) Archived() bool { return model.Durability(op.GetDurability()) == model.Archived }
