package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

// try runs a read on one node after another until it succeeds. The attempt's requests go to that
// node, which they may make wait for minIndex.
func (c *Client) try(ctx context.Context, minIndex uint64, attempt func(context.Context) error) error {
	return c.beginTurns(false).try(ctx, true, minIndex, attempt)
}

// try ends a call that is not repeatable at its first doubt. The time for retries begins at the first failure,
// since a sound attempt at an adoption, an undo or an audit can take minutes.
func (t *turns) try(ctx context.Context, repeatable bool, minIndex uint64, attempt func(context.Context) error) error {
	for failing := false; ; {
		n := t.take()
		ahead, err := t.route.unlessBehind(ctx, n, minIndex, attempt)
		if ahead >= 0 {
			t.next = ahead
			continue
		}
		if err == nil {
			t.answered(n)
			return nil
		}
		if !failing {
			t.Tally, failing = retry.Begin(len(t.route.nodes)), true
		}
		t.failed(n, err)
		if !t.change && retry.Definite(err) { // An unanswered read leaves nothing in doubt.
			return api.RefusalIn(err)
		}
		if err := t.Wait(ctx, repeatable); err != nil {
			return err
		}
	}
}

// retrying is the interceptor of the generated clients.
func (c *Client) retrying(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		err = c.beginTurns(rpc.Changes(req.Spec().Procedure)).try(ctx, rpc.Repeatable(req.Any()), minIndexOf(req.Any()), func(ctx context.Context) (err error) {
			asked := time.Now()
			if res, err = next(ctx, req); err != nil {
				return err
			}
			return c.checkReply(ctx, req.Any(), res.Any(), asked)
		})
		if err != nil {
			return nil, api.ErrorOf(err)
		}
		return res, nil
	}
}
