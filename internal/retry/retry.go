// Package retry decides when to repeat a call, and what may be said of its outcome: a call is
// refused only if none of its attempts can have been applied.
package retry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// Limit bounds the retries of a call that has no deadline. It outlasts the 10 s within
	// which a majority has a leader.
	Limit = 30 * time.Second
	// The pause after each round of the nodes doubles between these.
	minPause = 10 * time.Millisecond
	maxPause = time.Second
)

// The engine refuses a query for these reasons by the files that one node lists, which may be long gone.
const (
	objectGone  model.Reason = "object_gone"
	foreignFile model.Reason = "foreign_file"
)

// Tally holds the failed attempts of one call.
type Tally struct {
	nodes    int
	began    time.Time
	failures int
	redials  int
	refusals int            // since the latest doubt
	refusal  *model.Refusal // the most telling one
	doubt    error          // the latest failure after which the request may yet be applied
	final    bool           // some answer is one that every node would give
}

// Begin starts the tally of a call that can choose among so many nodes.
func Begin(nodes int) Tally { return Tally{nodes: nodes, began: time.Now()} }

// Restart begins a new round, of so many nodes. What is known of the outcome stays.
func (t *Tally) Restart(nodes int) { t.nodes, t.failures = nodes, 0 }

// Add records a failed attempt.
//
// A connection shows the certificate that opened it, and a node closes it on refusing that. The next
// shows the renewed one, so one such refusal for each node does not count.
func (t *Tally) Add(err error) {
	refusal := api.RefusalIn(err)
	if refusal != nil && refusal.Reason == model.Unauthenticated && t.redials < t.nodes {
		t.redials, t.refusal = t.redials+1, refusal
		return
	}
	t.failures++
	if refusal == nil {
		if t.doubt == nil || !cutShort(err) {
			t.doubt = err
		} else if !cutShort(t.doubt) {
			t.doubt = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("%w (an earlier attempt: %s)", context.DeadlineExceeded, t.doubt.Error()))
		}
		t.refusals = 0
		t.final = t.final || !worthRetrying(err)
		return
	}
	t.refusals++
	// A node's own word that it cannot reach something tells more than a node that cannot be reached.
	tellsMore := t.refusal == nil || refusal.Reason != model.Unreachable || t.refusal.Reason == model.Unreachable && connect.IsWireError(err)
	if !t.final && tellsMore && (!t.outOfRange() || !particularToNode(refusal.Reason)) {
		t.refusal = refusal
	}
	t.final = t.final || !particularToNode(refusal.Reason)
}

// outOfRange reports that a sound node has told the caller to list again. Only a read is told so, and can always
// do it, so the trouble of another node must not hide that answer.
func (t *Tally) outOfRange() bool { return t.refusal != nil && t.refusal.Reason == model.OutOfRange }

// Exhausted reports that there is to be no other attempt: the answer is final, every node has
// refused and there is no doubt to resolve, or the time is up.
func (t *Tally) Exhausted(ctx context.Context) bool {
	_, bounded := ctx.Deadline()
	bounded = bounded && !t.outOfRange()
	refused := t.doubt == nil && t.failures >= t.nodes || t.outOfRange() && t.refusals >= t.nodes
	return t.final || refused || ctx.Err() != nil || (!bounded && time.Since(t.began) > Limit)
}

// Pause is the wait before the next attempt: none until every node has had its turn.
func (t *Tally) Pause() time.Duration {
	if t.failures == 0 || t.failures%t.nodes != 0 {
		return 0
	}
	limit := min(minPause<<min(t.failures/t.nodes-1, 10), maxPause)
	return limit/2 + rand.N(limit/2)
}

// Err is the call's error. A refusal speaks for its own attempt alone, so it is passed on as one
// only if no other attempt is in doubt.
func (t *Tally) Err() error {
	switch {
	case t.doubt == nil || t.outOfRange():
		return t.refusal
	case t.refusal == nil:
		return t.doubt
	default:
		doubt := api.ErrorOf(t.doubt) // Only the text inside a coded error is passed on.
		return connect.NewError(doubt.Code(), fmt.Errorf("%w (another attempt was refused: %s)", doubt.Unwrap(), t.refusal.Message))
	}
}

// Wait returns nil when the next attempt is due, or the call's error if there is to be none. While
// the outcome is in doubt, only a repeatable call goes on.
func (t *Tally) Wait(ctx context.Context, repeatable bool) error {
	if t.outOfRange() && ctx.Err() != nil {
		return errors.Join(ctx.Err(), t.Err())
	}
	if t.Exhausted(ctx) || (t.doubt != nil && !repeatable) {
		return t.Err()
	}
	if !machine.Sleep(ctx, t.Pause()) {
		return errors.Join(ctx.Err(), t.Err())
	}
	return nil
}

// Do calls attempt on a single node, until it succeeds or Wait ends the call.
func Do(ctx context.Context, repeatable func() bool, attempt func() error) error {
	for t := Begin(1); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		t.Add(err)
		if err := t.Wait(ctx, repeatable()); err != nil {
			return err
		}
	}
}

// InPart returns the error of a call of which a part may have been applied. That is never a refusal.
func InPart(err error) error {
	if refusal := api.RefusalIn(err); refusal != nil {
		return fmt.Errorf("%s (a part may have been saved)", refusal.Message)
	}
	return err
}

// Definite reports whether an error is a refusal of the request itself, which any sound node would give.
func Definite(err error) bool {
	refusal := api.RefusalIn(err)
	return refusal != nil && refusal.Reason != model.Unauthenticated && !particularToNode(refusal.Reason)
}

func particularToNode(reason model.Reason) bool {
	switch reason {
	case model.Unreachable, model.NoMajority, model.Overloaded, model.Stale, model.OutOfRange, objectGone, foreignFile:
		return true
	default:
		return false
	}
}

// worthRetrying tells a lost or cut-short answer from a definite one.
func worthRetrying(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return true
	case connect.CodeUnimplemented, connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return false
	default:
		return !connect.IsWireError(err) && !errors.Is(err, model.ErrOutcomeExpired)
	}
}

// cutShort reports whether an attempt ended with its caller's patience. That says less than any node's own answer.
func cutShort(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded
}
