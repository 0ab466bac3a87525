package jobs

import (
	"iter"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// minWindow keeps a policy from asking for more jobs than one head object can gate.
const minWindow = 100 * time.Millisecond

// KindName returns a kind as users spell it.
func KindName(kind Kind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "JOB_KIND_"))
}

// ValidateOrder returns an Invalid refusal if no state could accept the order.
func ValidateOrder(order *logpb.Order) error {
	var err error
	switch action := order.GetAction().(type) {
	case nil:
		return model.Refuse(model.Invalid, "unknown order")
	case *logpb.Order_Retry, *logpb.Order_HoldSweep, *logpb.Order_ConfirmClock, *logpb.Order_ReleaseHold:
		return nil
	case *logpb.Order_Hold:
		return validateHold(action.Hold)
	case *logpb.Order_SweptPrefix:
		return validatePrefix(action.SweptPrefix.GetPrefix())
	case *logpb.Order_Set:
		err = validatePolicy(action.Set)
	case *logpb.Order_Delete:
		err = validateDelete(action.Delete)
	}
	if err != nil {
		return err
	}
	return model.ValidateTable(order.Table)
}

func validatePolicy(p *logpb.Policy) error {
	switch {
	case p.GetKind() == Retention && p.Keep <= 0:
		return model.Refuse(model.Invalid, "keep must be longer than zero; to keep everything, clear the policy")
	case p.GetKind() == Retention:
		return nil
	case p.GetKind() != Rollup:
		return model.Refuse(model.Invalid, "a policy is a retention or a rollup")
	case time.Duration(p.Window) < minWindow:
		return model.Refuse(model.Invalid, "window must be at least %s", minWindow)
	case p.Delay < 0:
		return model.Refuse(model.Invalid, "delay must not be negative")
	}
	if err := model.ValidateTable(p.Into); err != nil {
		return model.Refuse(model.Invalid, "into: %v", err)
	}
	return nil
}

// obey applies an operator's order, and records who gave it.
func (s *State) obey(order *logpb.Order, env Env) error {
	err := ValidateOrder(order)
	if err != nil {
		return err
	}
	switch action := order.Action.(type) {
	case *logpb.Order_Set:
		err = s.setPolicy(order, action.Set, env)
	case *logpb.Order_Clear:
		err = s.changePolicy(order, action.Clear, func(*logpb.Policy) *logpb.Policy { return nil })
	case *logpb.Order_Pause:
		err = s.changePolicy(order, action.Pause, pausing(true))
	case *logpb.Order_Resume:
		err = s.changePolicy(order, action.Resume, pausing(false))
	case *logpb.Order_Delete:
		err = s.addDelete(order.Table, action.Delete, env)
	case *logpb.Order_Retry:
		err = s.retry(action.Retry)
	case *logpb.Order_HoldSweep:
		s.holdSweep(action.HoldSweep)
	case *logpb.Order_SweptPrefix:
		err = s.setSweptPrefix(action.SweptPrefix)
	case *logpb.Order_Hold:
		err = s.addHold(action.Hold, order.By, env)
	case *logpb.Order_ReleaseHold:
		err = s.releaseHold(action.ReleaseHold, env.Clock)
	}
	if err == nil {
		order.Index, order.At = env.At.Index, env.Clock.Wall
		s.orders.pushMessage(order, maxOrders)
	}
	return err
}

// Orders yields the latest orders that were applied, newest first.
func (v *View) Orders() iter.Seq[*logpb.Order] { return backward[logpb.Order](&v.orders) }

// OrderCount counts the orders that were ever applied, and those of them that Orders no longer yields.
func (v *View) OrderCount() (all, forgotten uint64) { return v.orders.end, v.orders.first }

func checkIfIndex(order *logpb.Order, kind Kind, old *logpb.Policy) error {
	if order.IfIndex != nil && *order.IfIndex != old.GetIndex() {
		return model.Refuse(model.Conflict, "the %s of table %q was last set at index %d, not %d", KindName(kind), order.Table, old.GetIndex(), *order.IfIndex)
	}
	return nil
}

// setPolicy gives the policy a new index, which voids its open jobs. It stays paused if it was.
func (s *State) setPolicy(order *logpb.Order, policy *logpb.Policy, env Env) error {
	old := s.Table(order.Table).Policy(policy.Kind)
	if err := checkIfIndex(order, policy.Kind, old); err != nil {
		return err
	}
	if err := s.checkRoom(order.Table); err != nil {
		return err
	}
	if policy.Kind == Rollup {
		if err := s.checkTarget(order.Table, policy, env); err != nil {
			return err
		}
	}
	policy.Index, policy.At, policy.Paused = env.At.Index, env.Clock.Wall, old.GetPaused()
	t := s.putPolicy(order.Table, policy.Kind, policy)
	if policy.Kind == Rollup && (policy.Into != old.GetInto() || policy.Window != old.GetWindow()) {
		s.restartRollup(t, env)
	}
	return nil
}

func (s *State) changePolicy(order *logpb.Order, kind Kind, change func(*logpb.Policy) *logpb.Policy) error {
	old := s.Table(order.Table).Policy(kind)
	if old == nil {
		return model.Refuse(model.NotFound, "table %q has no %s", order.Table, KindName(kind))
	}
	if err := checkIfIndex(order, kind, old); err != nil {
		return err
	}
	s.tidy(s.putPolicy(order.Table, kind, change(old)))
	return nil
}

func pausing(paused bool) func(*logpb.Policy) *logpb.Policy {
	return func(old *logpb.Policy) *logpb.Policy {
		policy := proto.CloneOf(old)
		policy.Paused = paused
		return policy
	}
}

func (s *State) putPolicy(table string, kind Kind, policy *logpb.Policy) *Table {
	s.setbacks = without(s.setbacks, func(b *logpb.Setback) bool { return b.Job.Kind == kind && b.Job.Table == table })
	t := s.edit(table)
	if kind == Retention {
		t.Retention = policy
	} else if t.Rollup = policy; policy == nil {
		t.dirty, t.frozen, t.Uncounted = newTimeline(), newTimeline(), 0
	}
	return t
}

// checkPolicy refuses a job whose policy has been changed, cleared or paused.
func (s *State) checkPolicy(job *logpb.Job) error {
	if policy := s.Table(job.Table).Policy(job.Kind); policy == nil || policy.Index != job.Cause || policy.Paused {
		return model.Refuse(model.Conflict, "the %s of table %q has changed since index %d", KindName(job.Kind), job.Table, job.Cause)
	}
	return nil
}
