package api

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/model"
)

var refusalCodes = map[model.Reason]connect.Code{
	model.Invalid:         connect.CodeInvalidArgument,
	model.Conflict:        connect.CodeAborted,
	model.Precondition:    connect.CodeFailedPrecondition,
	model.NotFound:        connect.CodeNotFound,
	model.NoMajority:      connect.CodeUnavailable,
	model.Overloaded:      connect.CodeResourceExhausted,
	model.Fenced:          connect.CodeAborted,
	model.Stale:           connect.CodeUnavailable,
	model.OutOfRange:      connect.CodeOutOfRange,
	model.Unreachable:     connect.CodeUnavailable,
	model.Unauthenticated: connect.CodeUnauthenticated,
	model.Denied:          connect.CodePermissionDenied,
}

// ErrorOf converts an error for the wire. Only a *model.Refusal gets the Refused detail. A
// *connect.Error keeps its code, and any other error is an outcome in doubt.
func ErrorOf(err error) *connect.Error {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		return coded
	}
	refusal, refused := errors.AsType[*model.Refusal](err)
	switch {
	case refused:
		code, known := refusalCodes[refusal.Reason]
		if !known {
			code = connect.CodeFailedPrecondition
		}
		return withRefused(connect.NewError(code, err), refusal.Reason)
	case errors.Is(err, model.ErrOutcomeExpired), errors.Is(err, model.ErrNoObject):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, context.Canceled):
		return connect.NewError(connect.CodeCanceled, err)
	case errors.Is(err, context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	default:
		return connect.NewError(connect.CodeUnavailable, err)
	}
}

func withRefused(err *connect.Error, reason model.Reason) *connect.Error {
	// Without the detail the answer only says less: that the outcome is unknown.
	if detail, bad := connect.NewErrorDetail(&Refused{Reason: string(reason)}); bad == nil {
		err.AddDetail(detail)
	}
	return err
}

// RefusalIn returns the refusal that err wraps or carries as a Refused detail. It is nil if the
// outcome is unknown.
func RefusalIn(err error) *model.Refusal {
	if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		return refusal
	}
	coded, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range coded.Details() {
		value, _ := detail.Value() // a detail of an unknown type is not ours
		if refused, ok := value.(*Refused); ok {
			return &model.Refusal{Reason: model.Reason(refused.Reason), Message: coded.Message()}
		}
	}
	return nil
}

// CommitResultOf converts the answer to one change of a batch.
func CommitResultOf(at model.Position, err error) *CommitResult {
	if err == nil {
		return &CommitResult{Index: at.Index, Term: at.Term}
	}
	coded := ErrorOf(err)
	result := &CommitResult{Code: uint32(coded.Code()), Message: strings.ToValidUTF8(coded.Message(), "\uFFFD")}
	if refusal := RefusalIn(err); refusal != nil {
		result.Refused = &Refused{Reason: string(refusal.Reason)}
	}
	return result
}

// Model converts the answer to one change of a batch. The error is the one that Commit would
// have returned.
func (r *CommitResult) Model() (model.Position, error) {
	if r.Code == 0 {
		return model.Position{Index: r.Index, Term: r.Term}, nil
	}
	err := connect.NewWireError(connect.Code(r.Code), errors.New(r.Message))
	if r.Refused != nil {
		err = withRefused(err, model.Reason(r.Refused.Reason))
	}
	return model.Position{}, err
}
