package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// freshAtSlack covers the steps in which the cluster's time moves.
const freshAtSlack = time.Second

// checkFresh refuses an answer that is staler than its node knows, as after a suspension that none of its clocks has counted.
// The request was sent at asked. This machine's clock only raises the suspicion, and a linearizable read then tells the cluster's time.
func (c *Client) checkFresh(ctx context.Context, read model.Read, limit *time.Duration, asked time.Time) error {
	exceeds := func(present time.Time) bool { return present.Sub(read.FreshAt)-freshAtSlack > *limit }
	if limit == nil || read.Linearizable || read.FreshAt.IsZero() || !exceeds(asked) {
		return nil
	}
	res, err := c.catalog.ListFiles(ctx, connect.NewRequest(&api.ListFilesRequest{Table: "-", Linearizable: true, PageSize: 1}))
	if err != nil {
		return model.Refuse(model.Stale, "by this machine's clock the answer is %v stale, maxStaleness is %v, and the node cannot show otherwise: %v", asked.Sub(read.FreshAt), *limit, err)
	}
	if present := res.Msg.Label().FreshAt.Add(-time.Since(asked)); exceeds(present) {
		return model.Refuse(model.Stale, "the answer is %v stale, which its node did not know, and maxStaleness is %v", present.Sub(read.FreshAt), *limit)
	}
	return nil
}

// checkReply is checkFresh for any request and its reply. It passes those that are no reads.
func (c *Client) checkReply(ctx context.Context, request, reply any, asked time.Time) error {
	options, isRead := request.(api.ReadOptions)
	labeled, hasLabel := reply.(interface{ GetRead() *api.Read })
	if !isRead || !hasLabel {
		return nil
	}
	fresh, err := api.ParseFreshness(options)
	if err != nil {
		return err
	}
	return c.checkFresh(ctx, labeled.GetRead().Model(), fresh.MaxStaleness, asked)
}
