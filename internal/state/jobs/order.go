package jobs

import (
	"cmp"
	"iter"
	"strings"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

var errUnknownOrder = model.Refuse(model.Invalid, "unknown order")

// KindName returns a kind as users spell it.
func KindName(kind Kind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "JOB_KIND_"))
}

// ValidateOrder returns an Invalid refusal if no state could accept the order.
func ValidateOrder(order *logpb.Order) error {
	var err error
	switch action := order.GetAction().(type) {
	case nil:
		return errUnknownOrder
	case *logpb.Order_Retry, *logpb.Order_HoldSweep, *logpb.Order_ConfirmClock, *logpb.Order_Priority, *logpb.Order_ReleaseHold, *logpb.Order_TookBack,
		*logpb.Order_Transferred, *logpb.Order_Removes:
		return nil
	case *logpb.Order_Hold:
		return validateHold(action.Hold)
	case *logpb.Order_SweptPrefix:
		return validatePrefix(action.SweptPrefix.GetPrefix())
	case *logpb.Order_Set:
		err = validatePolicy(action.Set)
	case *logpb.Order_Delete:
		err = validateDelete(action.Delete)
	case *logpb.Order_Drop:
		err = validateDelete(&logpb.RowDelete{Id: action.Drop})
	case *logpb.Order_Reopen, *logpb.Order_Vouch, *logpb.Order_LeftBehind:
		if span := SpanOf(cmp.Or(order.GetReopen(), order.GetVouch(), order.GetLeftBehind())); span.Min > span.Max {
			err = model.Refuse(model.Invalid, "minTime is after maxTime")
		}
	case *logpb.Order_StripeTag:
		err = model.ValidateStripeTag(action.StripeTag)
	}
	if err != nil {
		return err
	}
	return model.ValidateTable(order.Table)
}

// takeOrder applies an operator's order, and records who gave it.
func (s *State) takeOrder(order *logpb.Order, env Env) error {
	err := ValidateOrder(order)
	if err != nil {
		return err
	}
	switch action := order.Action.(type) {
	case *logpb.Order_Retry:
		err = s.retry(action.Retry)
	case *logpb.Order_HoldSweep:
		if s.holdSweep(action.HoldSweep); !action.HoldSweep {
			s.endCheck(false, env)
		}
	case *logpb.Order_TookBack:
		s.endCheck(true, env)
	case *logpb.Order_SweptPrefix:
		err = s.setSweptPrefix(action.SweptPrefix)
	case *logpb.Order_Hold:
		err = s.addHold(action.Hold, order.By, env)
	case *logpb.Order_ReleaseHold:
		err = s.releaseHold(action.ReleaseHold, env.Clock)
	case *logpb.Order_ConfirmClock, *logpb.Order_Priority, *logpb.Order_Transferred, *logpb.Order_Removes:
	default:
		return s.rules().obey(order, env)
	}
	if err == nil {
		s.recordOrder(order, env)
	}
	return err
}

// recordOrder leaves out what take-back reports: there is no bound on that, and it would push out the deletes.
func (s *State) recordOrder(order *logpb.Order, env Env) {
	if order.GetLeftBehind() != nil || order.GetTookBack() {
		return
	}
	order.Index, order.At = env.At.Index, env.Clock.Wall
	s.orders.pushMessage(order, maxOrders)
}

// Orders yields the latest orders that were applied, newest first.
func (v *View) Orders() iter.Seq[*logpb.Order] { return backward[logpb.Order](&v.orders) }

// OrderCount counts the orders that were ever applied, and those of them that Orders no longer yields.
func (v *View) OrderCount() (all, forgotten uint64) { return v.orders.end, v.orders.first }

// plan is an order about a table that has passed every check, so that a dry run and the log judge it by
// the same code. It has no apply if it would change nothing.
type plan struct {
	reaches []Reach
	apply   func(*State, Env)
}

func (s *State) obey(order *logpb.Order, env Env) error {
	plan, err := s.plan(order, env.Catalog, env.Clock)
	if err == nil && plan.apply != nil {
		plan.apply(s, env)
		s.recordOrder(order, env)
	}
	return err
}

// Check returns the refusal that level 3 would give an order about a table, or else what a delete, a
// reopen or a drop would do to each table. Below that level, the log accepts more.
func (v *View) Check(order *logpb.Order, files Lister, clock Clock) ([]Reach, error) {
	if err := ValidateOrder(order); err != nil {
		return nil, err
	}
	plan, err := v.plan(order, files, clock)
	if err != nil {
		return nil, err
	}
	return plan.reaches, nil
}

// Changes reports whether level 3 would change anything for an order that it accepts.
func (v *View) Changes(order *logpb.Order, files Lister, clock Clock) bool {
	plan, err := v.plan(order, files, clock)
	return err != nil || plan.apply != nil
}

func (v *View) plan(order *logpb.Order, files Lister, clock Clock) (plan, error) {
	switch action := order.Action.(type) {
	case *logpb.Order_Set:
		return v.planSet(order, action.Set, files)
	case *logpb.Order_Clear:
		return v.planChange(order, action.Clear, func(*logpb.Policy) *logpb.Policy { return nil })
	case *logpb.Order_Pause:
		return v.planChange(order, action.Pause, func(p *logpb.Policy) *logpb.Policy { return paused(p, true) })
	case *logpb.Order_Resume:
		return v.planChange(order, action.Resume, func(p *logpb.Policy) *logpb.Policy { return paused(p, false) })
	case *logpb.Order_Delete:
		reaches, err := v.planDelete(order.Table, action.Delete, files)
		if err == nil {
			err = cmp.Or(v.checkTakenBack(order.Table, SpanOf(action.Delete)), v.checkReserved(order.Table, action.Delete))
		}
		return plan{reaches, func(s *State, env Env) { s.erase(action.Delete, reaches, env) }}, err
	case *logpb.Order_Reopen:
		return v.planReopen(order.Table, SpanOf(action.Reopen), files, clock)
	case *logpb.Order_Vouch:
		return v.planVouch(order.Table, SpanOf(action.Vouch))
	case *logpb.Order_LeftBehind:
		return v.planLeft(order.Table, SpanOf(action.LeftBehind))
	case *logpb.Order_Lost:
		return planLoss(order.Table, action.Lost, files)
	case *logpb.Order_Drop:
		return v.planDrop(order.Table, action.Drop)
	case *logpb.Order_StripeTag:
		if v.Table(order.Table).StripeTag == action.StripeTag {
			return plan{}, nil
		}
		return plan{apply: func(s *State, env Env) {
			s.edit(order.Table).StripeTag = action.StripeTag
			s.tidy(order.Table, env)
		}}, v.checkRoom(order.Table)
	}
	return plan{}, errUnknownOrder
}
