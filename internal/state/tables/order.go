package tables

import (
	"cmp"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

var errUnknownOrder = model.Refuse(model.Invalid, "unknown order")

// ValidateOrder returns an Invalid refusal if no state could accept the order.
func ValidateOrder(order *logpb.Order) error {
	var err error
	switch action := order.GetAction().(type) {
	case nil:
		return errUnknownOrder
	case *logpb.Order_Retry, *logpb.Order_HoldSweep, *logpb.Order_ConfirmClock, *logpb.Order_Priority, *logpb.Order_ReleaseHold, *logpb.Order_TookBack,
		*logpb.Order_Transferred, *logpb.Order_Removes, *logpb.Order_RemoveStandby, *logpb.Order_Finalize:
		return nil
	case *logpb.Order_AddStandby:
		return garbage.ValidateStandby(action.AddStandby)
	case *logpb.Order_Revoke:
		return validateUndo(action.Revoke)
	case *logpb.Order_Patterns:
		return validatePatternEdits(action.Patterns.GetEdits())
	case *logpb.Order_Hold:
		return garbage.ValidateHold(action.Hold)
	case *logpb.Order_SweptPrefix:
		return garbage.ValidatePrefix(action.SweptPrefix.GetPrefix())
	case *logpb.Order_Set:
		err = validatePolicy(action.Set)
	case *logpb.Order_Delete:
		err = validateDelete(action.Delete)
	case *logpb.Order_Drop:
		err = validateDelete(&logpb.RowDelete{Id: action.Drop})
	case *logpb.Order_Reopen, *logpb.Order_Vouch, *logpb.Order_LeftBehind:
		if span := spans.Of(cmp.Or(order.GetReopen(), order.GetVouch(), order.GetLeftBehind())); span.Min > span.Max {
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
func (s *State) takeOrder(order *logpb.Order, env jobs.Env) error {
	err := ValidateOrder(order)
	if err != nil {
		return err
	}
	switch action := order.Action.(type) {
	case *logpb.Order_Retry:
		err = s.jobs.Retry(action.Retry)
	case *logpb.Order_HoldSweep:
		if s.garbage.HoldSweep(action.HoldSweep); !action.HoldSweep {
			s.endCheck(false, env)
		}
		if !action.HoldSweep && env.Level >= level.Five {
			s.garbage.ReleaseGivenUp(env.Clock)
		}
	case *logpb.Order_TookBack:
		s.endCheck(true, env)
	case *logpb.Order_SweptPrefix:
		err = s.garbage.SetSweptPrefix(action.SweptPrefix)
	case *logpb.Order_Hold:
		err = s.addHold(order, env)
	case *logpb.Order_ReleaseHold:
		err = s.garbage.ReleaseHold(action.ReleaseHold, env.Clock)
	case *logpb.Order_AddStandby:
		err = s.garbage.AddStandby(action.AddStandby, env)
	case *logpb.Order_RemoveStandby:
		err = s.garbage.RemoveStandby(action.RemoveStandby)
	case *logpb.Order_Revoke:
		err = s.revoke(order, env)
	case *logpb.Order_Patterns:
		err = s.editPatterns(order, env)
	case *logpb.Order_Finalize:
		err = s.finalizeEarly(order, env)
	case *logpb.Order_ConfirmClock, *logpb.Order_Priority, *logpb.Order_Transferred, *logpb.Order_Removes:
	default:
		return s.rules().obey(order, env)
	}
	if err == nil {
		s.jobs.RecordOrder(order, env)
	}
	return err
}

// plan is an order about a table that has passed every check, so that a dry run and the log judge it by
// the same code. It has no apply if it would change nothing.
type plan struct {
	reaches []Reach
	apply   func(*State, jobs.Env)
}

func (s *State) obey(order *logpb.Order, env jobs.Env) error {
	plan, err := s.plan(order, env.Catalog, env.Clock)
	if err != nil {
		return err
	}
	if plan.apply == nil {
		s.finalizeStanding(order, env)
		return nil
	}
	order.Revocable = order.Revocable && env.UndoWindow > 0
	if err := s.checkRoomToUndo(); err != nil && order.Revocable {
		return err
	}
	if err := s.checkEndsNoWindow(order); err != nil {
		return err
	}
	s.carryOut(order, plan, env)
	return nil
}

func (v *View) checkRoomToUndo() error {
	if len(v.revocables) >= MaxRevocables && !v.restoring {
		return model.Refuse(model.Overloaded, "%d orders can still be undone, which is the limit: make this one final with --erase", MaxRevocables)
	}
	return nil
}

// Check returns the refusal that the log would give an order about a table, or else what a delete, a
// reopen or a drop would do to each table.
func (v *View) Check(order *logpb.Order, files jobs.Lister, clock jobs.Clock) ([]Reach, error) {
	if err := ValidateOrder(order); err != nil {
		return nil, err
	}
	plan, err := v.plan(order, files, clock)
	if err != nil {
		return nil, err
	}
	return plan.reaches, nil
}

func (v *View) plan(order *logpb.Order, files jobs.Lister, clock jobs.Clock) (plan, error) {
	switch action := order.Action.(type) {
	case *logpb.Order_Set:
		return v.planSet(order, action.Set, files)
	case *logpb.Order_Clear:
		return v.planClear(order, action.Clear)
	case *logpb.Order_Pause:
		return v.planChange(order, action.Pause, func(p *logpb.Policy) *logpb.Policy { return paused(p, true) })
	case *logpb.Order_Resume:
		return v.planChange(order, action.Resume, func(p *logpb.Policy) *logpb.Policy { return paused(p, false) })
	case *logpb.Order_Delete:
		plan, err := v.planErasure(order, files)
		if err == nil {
			err = cmp.Or(v.checkTakenBack(order.Table, spans.Of(action.Delete)), v.checkReserved(order.Table, action.Delete))
		}
		plan.reaches = slices.DeleteFunc(slices.Clone(plan.reaches), func(reach Reach) bool { return reach.below })
		return plan, err
	case *logpb.Order_Reopen:
		return v.planReopen(order.Table, spans.Of(action.Reopen), files, clock)
	case *logpb.Order_Vouch:
		return v.planVouch(order.Table, spans.Of(action.Vouch))
	case *logpb.Order_LeftBehind:
		return v.planLeft(order.Table, spans.Of(action.LeftBehind))
	case *logpb.Order_Lost:
		return planLoss(order.Table, action.Lost, files)
	case *logpb.Order_Drop:
		return v.planDrop(order)
	case *logpb.Order_TrustCompactors:
		return v.planTrust(order.Table, action.TrustCompactors)
	case *logpb.Order_StripeTag:
		if v.Table(order.Table).StripeTag == action.StripeTag {
			return plan{}, nil
		}
		return plan{apply: func(s *State, env jobs.Env) {
			s.edit(order.Table).StripeTag = action.StripeTag
			s.tidy(order.Table, env)
		}}, v.checkRoom(order.Table)
	}
	return plan{}, errUnknownOrder
}

// planErasure plans a delete by the rules that its entry asks for.
func (v *View) planErasure(order *logpb.Order, files jobs.Lister) (plan, error) {
	d := order.GetDelete()
	if order.Record == nil {
		reaches, err := v.planUnrecorded(order.Table, d, files)
		return plan{reaches, func(s *State, env jobs.Env) { s.eraseUnrecorded(d, reaches, env) }}, err
	}
	reaches, record, err := v.planDelete(order.Table, d, files)
	if err == nil {
		err = v.checkRoomToErase(reaches, order.Revocable)
	}
	return plan{reaches, func(s *State, env jobs.Env) {
		if order.Record = record; s.IsOccupied(env.Catalog, order.Table) {
			s.noteHadRows(order.Table)
		}
		s.erase(s.newErasure(order.Table, d, order, env), reaches, env)
	}}, err
}
