package model

import (
	"errors"
	"fmt"
)

// Reason is a stable word for why a request was refused.
type Reason string

// The reasons for a refusal.
const (
	Invalid      Reason = "invalid"      // malformed, or past a limit of size
	Conflict     Reason = "conflict"     // the state that the request relied on has changed
	Precondition Reason = "precondition" // the state does not allow the request
	NotFound     Reason = "not_found"
	NoMajority   Reason = "no_majority" // no leader with a majority of writers was reached
	Overloaded   Reason = "overloaded"  // a bounded queue is full
	Fenced       Reason = "fenced"      // the request belongs to a term that has ended

	Stale           Reason = "stale"        // the node cannot answer as freshly as the read demands
	OutOfRange      Reason = "out_of_range" // the node no longer holds that index or listing
	Unreachable     Reason = "unreachable"  // the request reached no node that could take it
	Unauthenticated Reason = "unauthenticated"
	Denied          Reason = "denied" // the caller lacks the right
)

// Refusal says that an attempt was certainly not applied. After any other error the outcome is
// unknown, and the caller retries with the same id.
type Refusal struct {
	Reason  Reason
	Message string
}

// Refuse returns a *Refusal with a formatted message.
func Refuse(reason Reason, format string, args ...any) error {
	return &Refusal{reason, fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Message }

// ReasonOf returns nothing unless the error is a refusal.
func ReasonOf(err error) Reason {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Reason
	}
	return ""
}
