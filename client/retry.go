package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

// try runs a read on one node after another until it succeeds. The attempt's requests go to that
// node. If it is not repeatable, the first doubt ends the call.
func (c *Client) try(ctx context.Context, repeatable bool, attempt func(context.Context) error) error {
	return c.beginTurns(false).try(ctx, repeatable, attempt)
}

func (t *turns) try(ctx context.Context, repeatable bool, attempt func(context.Context) error) error {
	for {
		n := t.take()
		err := attempt(routeTo(ctx, n.url))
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
		err = c.beginTurns(rpc.Changes(req.Spec().Procedure)).try(ctx, rpc.Repeatable(req.Any()), func(ctx context.Context) (err error) {
			res, err = next(ctx, req)
			return err
		})
		if err != nil {
			return nil, api.ErrorOf(err)
		}
		return res, nil
	}
}
