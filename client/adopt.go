package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/retry"
	"github.com/tidewell-grid/keelson/model"
)

// adoptPause is the wait after every node has had no leader, or no room.
const adoptPause = 500 * time.Millisecond

// Adopt adds another program's objects to a table, and reports each batch once it is saved. If a writer fails, another
// goes on behind the last batch. It gives up once nothing has been reported for 30 s of failures. It returns a
// refusal only if it has saved nothing.
func (c *Client) Adopt(ctx context.Context, request *api.AdoptRequest, report func(*api.AdoptResponse)) error {
	saved := false
	err := c.adopt(ctx, proto.CloneOf(request), func(batch *api.AdoptResponse) {
		saved = !request.DryRun // The writer saves ahead of what it reports.
		report(batch)
	})
	if saved {
		return retry.InPart(err)
	}
	return err
}

// adopt advances the request with each batch.
func (c *Client) adopt(ctx context.Context, request *api.AdoptRequest, report func(*api.AdoptResponse)) error {
	for advanced, finished := time.Now(), false; !finished; {
		err := c.beginTurns(true).try(ctx, true, 0, func(routed context.Context) error {
			stream, err := c.adoption.AdoptChecked(routed, connect.NewRequest(request))
			if err != nil {
				return err
			}
			defer stream.Close()
			before := request.After
			for stream.Receive() {
				report(stream.Msg())
				request.After, advanced = stream.Msg().Cursor, time.Now()
			}
			if finished = stream.Err() == nil; request.After != before { // The next attempt begins a new round.
				return nil
			}
			return stream.Err()
		})
		refusal := api.RefusalIn(err)
		passing := refusal != nil && (refusal.Reason == model.NoMajority || refusal.Reason == model.Overloaded)
		if err != nil && (!passing || time.Since(advanced) > retry.Limit || !machine.Sleep(ctx, adoptPause)) {
			return err
		}
	}
	return nil
}
