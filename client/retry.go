package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/retry"
)

// try runs attempt on one node after another until it succeeds. The attempt's requests go to that
// node. If it is not repeatable, the first doubt ends the call.
func (c *Client) try(ctx context.Context, repeatable bool, attempt func(context.Context) error) error {
	first := int(c.preferred.Load())
	return retry.Do(ctx, len(c.nodes), func() bool { return repeatable }, func(turn int) error {
		at := (first + turn) % len(c.nodes)
		err := attempt(routeTo(ctx, c.nodes[at].url))
		if err == nil {
			c.preferred.Store(int32(at))
		}
		return err
	})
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
