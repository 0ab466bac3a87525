package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// pageSize is the most that a node allows.
const pageSize = 10_000

// listingStarts is how often a listing whose later page is refused begins at one URL, which may be a balancer's.
const listingStarts = 3

// List returns the live files of a selection, all as of one index. If a node fails between pages,
// the listing starts again on another. A selection with no span is of all time.
func (c *Client) List(ctx context.Context, sel model.Selection, fresh model.Freshness) (listing model.Listing, err error) {
	sel = sel.OrAllTime()
	err = c.try(ctx, fresh.MinIndex, func(ctx context.Context) (err error) {
		for range listingStarts {
			listing, err = c.listPages(ctx, api.ListFilesRequestOf(sel, fresh))
			if connect.CodeOf(err) != connect.CodeOutOfRange {
				break
			}
		}
		return err
	})
	return listing, err
}

func (c *Client) listPages(ctx context.Context, request *api.ListFilesRequest) (model.Listing, error) {
	var files []model.File
	var shared model.DeleteLists
	var linearizable bool // Only the first page says so, and it holds of the listing as a whole.
	for request.PageSize = pageSize; ; {
		asked, sent := connect.NewRequest(request), time.Now()
		asked.Header().Set(api.PackedHeader, "1")
		asked.Header().Set(api.KnowsHeader, api.StripingFeature)
		res, err := c.catalog.ListFiles(ctx, asked)
		if err == nil && request.PageToken == "" {
			err = c.checkReply(ctx, request, res.Msg, sent)
		}
		if err != nil {
			return model.Listing{}, err
		}
		before := len(files)
		if files, err = res.Msg.AppendFiles(files); err != nil {
			return model.Listing{}, err
		}
		for i := before; i < len(files); i++ {
			shared.Share(&files[i])
		}
		read := res.Msg.Label()
		linearizable = linearizable || read.Linearizable
		if request.PageToken = res.Msg.NextPageToken; request.PageToken == "" {
			read.Linearizable = linearizable
			return model.Listing{Files: files, Read: read}, nil
		}
	}
}

// Tables returns, in order, the tables that have a file.
func (c *Client) Tables(ctx context.Context) ([]string, error) {
	tables, _, err := c.ListTables(ctx, model.Freshness{})
	return tables, err
}

// ListTables is Tables with the read options, and the answer's label.
func (c *Client) ListTables(ctx context.Context, fresh model.Freshness) (tables []string, read model.Read, err error) {
	options := api.ListFilesRequestOf(model.Selection{}, fresh)
	request := &api.ListTablesRequest{Linearizable: options.Linearizable, MinIndex: options.MinIndex, MaxStaleness: options.MaxStaleness}
	err = c.try(ctx, fresh.MinIndex, func(ctx context.Context) error {
		asked := time.Now()
		res, err := c.catalog.ListTables(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		tables, read = res.Msg.Tables, res.Msg.Read.Model()
		return c.checkFresh(ctx, read, fresh.MaxStaleness, asked)
	})
	if err != nil {
		return nil, model.Read{}, err
	}
	return tables, read, nil
}

// Watch yields every change to a table after the given index, in order, and resumes on another node
// when its own fails. It ends with an error: a refusal with model.OutOfRange means that no node that
// can serve it reaches back that far, so list again and watch from the listing's index. One with model.Stale
// means that every node is cut off from the majority; watch again from the last event's index.
func (c *Client) Watch(ctx context.Context, table string, afterIndex uint64) iter.Seq2[model.Event, error] {
	return func(yield func(model.Event, error) bool) {
		request := &api.WatchRequest{Table: table, AfterIndex: afterIndex}
		// After a break it begins at the next node, since the last may accept a watch that it cannot serve.
		for t, stopped := c.beginTurns(false), false; !stopped; {
			err := t.try(ctx, true, 0, func(ctx context.Context) error {
				return c.stream(ctx, request, func(e model.Event) bool {
					stopped = !yield(e, nil)
					return !stopped
				})
			})
			if err != nil {
				yield(model.Event{}, err)
				return
			}
		}
	}
}

// stream follows one node, advancing request. It returns nil if the node accepted the watch,
// however that ended, so that a long watch gets a full set of retries for each break.
func (c *Client) stream(ctx context.Context, request *api.WatchRequest, yield func(model.Event) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.catalog.Watch(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		event, err := stream.Msg().Model()
		if err != nil {
			return err
		}
		request.AfterIndex = event.Index
		if !yield(event) {
			return nil
		}
	}
	if stream.ResponseHeader().Get(api.WatchingHeader) != "" {
		return nil
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return errors.New("the watch ended before it began")
}
