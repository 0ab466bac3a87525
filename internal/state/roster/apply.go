package roster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// Reconfigures reports whether cmd changes the Raft configuration, and so must travel in a
// configuration entry.
func Reconfigures(cmd *logpb.RosterCommand) bool {
	switch cmd.GetChange().(type) {
	case *logpb.RosterCommand_Admit, *logpb.RosterCommand_Dismiss, *logpb.RosterCommand_Swap, *logpb.RosterCommand_Settle:
		return true
	}
	return false
}

// Apply returns the roster after cmd, or r and a *model.Refusal. A refusal is a veto: the change
// never reaches Raft's configuration. The verdict depends on replicated state alone.
func (r Roster) Apply(cmd *logpb.RosterCommand, at model.Position, reconfigures bool) (Roster, error) {
	next := r
	next.Members = slices.Clone(r.Members)
	err := next.change(cmd, at, reconfigures)
	if err == nil {
		err = next.validate()
	}
	if err != nil {
		return r, model.Refuse(model.Precondition, "%v", err)
	}
	return next, nil
}

func (r *Roster) change(cmd *logpb.RosterCommand, at model.Position, reconfigures bool) error {
	if reconfigures != Reconfigures(cmd) {
		return errors.New("the roster command came in the wrong kind of entry")
	}
	if reconfigures {
		if r.Voters().Joint() != (cmd.GetSettle() != nil) {
			return errors.New("a joint configuration must be settled, once, before any other change")
		}
		r.Reconfigured = at.Index
	}
	switch c := cmd.GetChange().(type) {
	case *logpb.RosterCommand_Admit:
		return r.admit(MemberFromProto(c.Admit))
	case *logpb.RosterCommand_Dismiss:
		return r.dismiss(c.Dismiss)
	case *logpb.RosterCommand_Swap:
		return r.swap(c.Swap.GetPromote(), c.Swap.GetRemove())
	case *logpb.RosterCommand_Settle:
		r.settle()
		return nil
	case *logpb.RosterCommand_Enrol:
		return r.enrol(c.Enrol)
	case *logpb.RosterCommand_Move:
		return r.move(c.Move.GetId(), c.Move.GetAddress())
	case *logpb.RosterCommand_Expect:
		return r.expect(int(c.Expect))
	case *logpb.RosterCommand_Term:
		term := termFromProto(c.Term)
		term.Term = at.Term
		r.Terms = appendBounded(r.Terms, term, maxTerms)
		return nil
	}
	return errors.New("unknown roster command")
}

func (r *Roster) admit(m Member) error {
	if _, retired := r.Retirement(m.ID); retired || m.Role != model.Writer {
		return fmt.Errorf("%s is not a new writer", m.Name)
	}
	return r.insert(m)
}

func (r *Roster) insert(m Member) error {
	i, exists := r.find(m.ID)
	if exists || m.Votes() {
		return fmt.Errorf("%s must join under a new id and with no vote", m.Name)
	}
	r.Members = slices.Insert(r.Members, i, m)
	return m.Validate()
}

func (r *Roster) dismiss(id uint64) error {
	i, ok := r.find(id)
	if !ok || r.Members[i].Votes() || r.Members[i].Role != model.Writer {
		return fmt.Errorf("%x is not a writer that is catching up", id)
	}
	r.remove(i)
	return nil
}

func (r *Roster) enrol(enrol *logpb.Enrol) error {
	for _, id := range enrol.GetRemove() {
		if i, ok := r.find(id); ok && r.Members[i].Role != model.Writer {
			r.remove(i)
		}
	}
	for _, p := range enrol.GetAdd() {
		m := MemberFromProto(p)
		if m.Role == model.Writer {
			return fmt.Errorf("%s is a writer, and joins through Raft", m.Name)
		}
		if err := r.insert(m); err != nil {
			return err
		}
	}
	return nil
}

func (r *Roster) swap(promote, remove uint64) error {
	if promote == remove {
		return errors.New("a swap must promote or remove a writer")
	}
	return errors.Join(r.reseat(promote, Learner, Incoming), r.reseat(remove, Voter, Outgoing))
}

func (r *Roster) reseat(id uint64, from, to Seat) error {
	if id == 0 {
		return nil
	}
	i, ok := r.find(id)
	if !ok || r.Members[i].Seat != from {
		return fmt.Errorf("%x does not hold the seat that the swap expects", id)
	}
	r.Members[i].Seat = to
	return nil
}

func (r *Roster) settle() {
	for i := len(r.Members) - 1; i >= 0; i-- {
		switch r.Members[i].Seat {
		case Incoming:
			r.Members[i].Seat = Voter
		case Outgoing:
			r.remove(i)
		}
	}
	r.form()
}

func (r *Roster) expect(writers int) error {
	if r.Formed || r.Voters().Joint() || writers < 1 || writers >= MaxWriters {
		return fmt.Errorf("the cluster cannot now expect %d writers", writers)
	}
	r.ExpectWriters = writers
	r.form()
	return nil
}

func (r *Roster) form() { r.Formed = r.Formed || len(r.Voters().New) >= r.ExpectWriters }

func (r *Roster) move(id uint64, address string) error {
	i, ok := r.find(id)
	if !ok {
		return fmt.Errorf("%x is not a member", id)
	}
	r.Members[i].Address = address
	return r.Members[i].Validate()
}

func (r *Roster) remove(i int) {
	gone := r.Members[i]
	r.Members = slices.Delete(r.Members, i, i+1)
	if gone.Role == model.Writer {
		replaced := slices.ContainsFunc(r.Writers(), func(m Member) bool { return m.Name == gone.Name })
		r.Retired = appendBounded(r.Retired, Retired{gone.ID, replaced}, maxRetired)
	}
}

// appendBounded returns a new slice with x and as many of the newest elements of s as fit.
func appendBounded[T any](s []T, x T, limit int) []T {
	return append(slices.Clone(s[max(0, len(s)+1-limit):]), x)
}
