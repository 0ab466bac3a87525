package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// retryFor bounds the retries of a call that has no deadline. It outlasts the 10 s within
	// which a majority has a leader.
	retryFor = 30 * time.Second
	// The pause after each round of the nodes doubles between these.
	minPause = 10 * time.Millisecond
	maxPause = time.Second
)

// tally decides, from the failed attempts of one call, whether to go on and what to report.
type tally struct {
	nodes    int
	failures int
	refusal  *model.Refusal // the most telling one
	doubt    error          // the latest failure after which the request may yet be applied
	final    bool           // some answer is one that every node would give
}

func (t *tally) add(err error) {
	t.failures++
	refusal := api.RefusalIn(err)
	if refusal == nil {
		t.doubt = err
		t.final = t.final || !worthRetrying(err)
		return
	}
	if !t.final && (t.refusal == nil || refusal.Reason != model.Unreachable) {
		t.refusal = refusal
	}
	t.final = t.final || !particularToNode(refusal.Reason)
}

// exhausted reports that another attempt is pointless: the answer is final, or every node has
// refused and there is no doubt to resolve.
func (t *tally) exhausted() bool { return t.final || (t.doubt == nil && t.failures >= t.nodes) }

// pause is the wait before the next attempt: none until every node has had its turn.
func (t *tally) pause() time.Duration {
	if t.failures%t.nodes != 0 {
		return 0
	}
	limit := min(minPause<<min(t.failures/t.nodes-1, 10), maxPause)
	return limit/2 + rand.N(limit/2)
}

// err is the call's error. A refusal speaks for its own attempt alone, so it is passed on as one
// only if no other attempt is in doubt.
func (t *tally) err() error {
	switch {
	case t.doubt == nil:
		return t.refusal
	case t.refusal == nil:
		return t.doubt
	default:
		return fmt.Errorf("%w (another attempt was refused: %s)", t.doubt, t.refusal.Message)
	}
}

func particularToNode(reason model.Reason) bool {
	switch reason {
	case model.Unreachable, model.NoMajority, model.Overloaded, model.Stale, model.OutOfRange:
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
		return !connect.IsWireError(err)
	}
}

// try runs attempt on one node after another until it succeeds. The attempt's requests go to that
// node. If it is not repeatable, the first doubt ends the call.
func (c *Client) try(ctx context.Context, repeatable bool, attempt func(context.Context) error) error {
	t, began := tally{nodes: len(c.nodes)}, time.Now()
	for at := int(c.preferred.Load()); ; at = (at + 1) % len(c.nodes) {
		err := attempt(routeTo(ctx, c.nodes[at].url))
		if err == nil {
			c.preferred.Store(int32(at))
			return nil
		}
		t.add(err)
		if t.exhausted() || (t.doubt != nil && !repeatable) || outOfTime(ctx, began) {
			return t.err()
		}
		select {
		case <-time.After(t.pause()):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), t.err())
		}
	}
}

func outOfTime(ctx context.Context, began time.Time) bool {
	if _, bounded := ctx.Deadline(); bounded || ctx.Err() != nil {
		return ctx.Err() != nil
	}
	return time.Since(began) > retryFor
}

// retrying is the interceptor of the generated clients.
func (c *Client) retrying(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		// Repeating a transfer that names no successor would move the lead twice.
		transfer, ok := req.Any().(*api.TransferLeadershipRequest)
		err = c.try(ctx, !ok || transfer.To != "", func(ctx context.Context) (err error) {
			res, err = next(ctx, req)
			return err
		})
		if err != nil {
			return nil, api.ErrorOf(err)
		}
		return res, nil
	}
}
