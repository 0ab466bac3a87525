package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// retriable holds the flag of every command whose change applies once under its id.
type retriable struct {
	ID string `placeholder:"ULID" help:"Repeat an earlier attempt whose outcome is unknown. A time such as now-1h then counts from when the id was made."`
	// fresh is set if the id was made here, so that no earlier attempt can have had it.
	fresh bool
}

// id returns the same id on every call.
func (r *retriable) id() string {
	if r.ID == "" {
		r.ID, r.fresh = model.NewID().String(), true
	}
	return r.ID
}

// time resolves a moment against the time in the id, so that a repeated command sends the same change.
func (r *retriable) time(m moment) time.Time {
	id, err := api.ParseID("id", r.id())
	if err != nil {
		return m.at(time.Now()) // the node refuses the id
	}
	return m.at(id.Timestamp())
}

// mayHaveCaused reports whether an earlier attempt may be the reason for which a dry run was refused,
// as when the table that it dropped is not found.
func (r *retriable) mayHaveCaused(err error) bool {
	refusal := api.RefusalIn(err)
	return !r.fresh && refusal != nil && slices.Contains([]model.Reason{model.NotFound, model.Precondition, model.Conflict}, refusal.Reason)
}

// failure says whether a change that failed may still have been saved.
func (r *retriable) failure(err error) error {
	if _, refused := errors.AsType[*model.Refusal](err); refused {
		return unchanged(err)
	}
	return fmt.Errorf("the outcome is unknown; to learn it, run the same command with --id %s: %w", r.id(), err)
}

// undoableFailure is failure for an order whose time for an undo may already be running.
func (r *retriable) undoableFailure(s *session, err error) error {
	if _, refused := errors.AsType[*model.Refusal](err); !refused {
		fmt.Fprintln(s.Err, "If the order took effect, `keelson history` lists it, with the time until which `keelson undo` can take it back.")
	}
	return r.failure(err)
}

// unchanged speaks for this attempt alone, and not for an earlier one with the same id.
func unchanged(cause error) error {
	return fmt.Errorf("nothing was changed by this attempt: %w", cause)
}

// order makes a change whose answer is only its index. The request carries r's id.
func order[Request any](ctx context.Context, s *session, r *retriable, method rpc[Request, api.OrderResponse], request *Request, done string) error {
	saved, err := call(ctx, s, method, request)
	if err != nil {
		return r.failure(err)
	}
	return s.showf(saved, "%s, at index %d.", done, saved.Index)
}
