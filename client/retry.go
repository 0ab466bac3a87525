package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

// try runs a read on one node after another until it succeeds. The attempt's requests go to that
// node, which they may make wait for minIndex.
func (c *Client) try(ctx context.Context, minIndex uint64, attempt func(context.Context) error) error {
	return c.beginTurns(false).try(ctx, true, minIndex, attempt)
}

// try ends a call that is not repeatable at its first doubt.
func (t *turns) try(ctx context.Context, repeatable bool, minIndex uint64, attempt func(context.Context) error) error {
	for {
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
		t.failed(err)
		if err := t.Wait(ctx, repeatable); err != nil {
			return err
		}
	}
}

// retrying is the interceptor of the generated clients.
func (c *Client) retrying(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		err = c.beginTurns(rpc.Changes(req.Spec().Procedure)).try(ctx, rpc.Repeatable(req.Any()), minIndexOf(req.Any()), func(ctx context.Context) (err error) {
			res, err = next(ctx, req)
			return err
		})
		if err != nil {
			return nil, api.ErrorOf(err)
		}
		return res, nil
	}
}
