package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// retriable holds the flag of every command whose change applies once under its id.
type retriable struct {
	ID string `placeholder:"ULID" help:"Repeat an earlier attempt whose outcome is unknown."`
}

// id returns the same id on every call.
func (r *retriable) id() string {
	if r.ID == "" {
		r.ID = model.NewID().String()
	}
	return r.ID
}

// failure says whether a change that failed may still have been saved.
func (r *retriable) failure(err error) error {
	if _, refused := errors.AsType[*model.Refusal](err); refused {
		return unchanged(err)
	}
	return fmt.Errorf("the outcome is unknown; to learn it, run the same command with --id %s: %w", r.id(), err)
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
