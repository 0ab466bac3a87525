package server

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 10_000
	// maxMessageBytes is within the 4 MiB that gRPC clients take by default.
	maxMessageBytes = 4_000_000
)

func (c catalogService) ListFiles(ctx context.Context, req *connect.Request[api.ListFilesRequest]) (*connect.Response[api.ListFilesResponse], error) {
	if holder, elsewhere := c.s.holderElsewhere(req); elsewhere {
		return c.s.fetchPage(ctx, holder, req.Msg)
	}
	page, err := c.listPage(ctx, req)
	if errors.Is(err, errAged) { // Its blocks are cached now, so a newer view can be listed at once.
		admit.ReplyTo(ctx).Release()
		page, err = c.listPage(ctx, req)
	}
	return page, err
}

var errAged = model.Refuse(model.Stale, "by the time that this reader had fetched the files, their listing was staler than maxStaleness")

func hasAged(read model.Read, maxStaleness *time.Duration) bool {
	return !read.Linearizable && maxStaleness != nil && read.Staleness > *maxStaleness
}

func (c catalogService) listPage(ctx context.Context, req *connect.Request[api.ListFilesRequest]) (*connect.Response[api.ListFilesResponse], error) {
	l, after, err := c.s.findListing(ctx, req.Msg)
	if err != nil {
		return nil, err
	}
	if req.Msg.PageToken == "" {
		l.knowsStriping = knowsStriping(req)
	}
	size := defaultPageSize
	if req.Msg.PageSize != 0 {
		size = int(min(req.Msg.PageSize, maxPageSize))
	}
	view, failure := c.s.node.Fetching(ctx, l.view, size)
	files := pageOfFiles{table: l.selection.Table, packed: req.Header().Get(api.PackedHeader) != ""}
	more := files.fill(view.RowsAfter(l.selection, after), size, admit.ReplyTo(ctx))
	if err := failure(); model.ReasonOf(err) == model.Unreachable && req.Msg.PageToken != "" { // Its view may never be served again.
		return nil, model.Refuse(model.OutOfRange, "the listing cannot go on; start it again without pageToken: %v", err)
	} else if err != nil {
		return nil, err
	}
	if files.needsStriping && !l.knowsStriping {
		return nil, errNeedsStriping
	}
	if more && files.count == 0 {
		return nil, admit.ErrNoRoomToReply
	}
	read := l.read
	if req.Msg.PageToken != "" || view != l.view { // Time has passed since the label was true.
		read = replica.Aged(read, l.readAt, time.Now())
	}
	if req.Msg.PageToken != "" {
		read.Linearizable = false // It lacks what was saved between the first page and this request.
	} else if hasAged(read, l.maxStaleness) {
		return nil, errAged
	}
	page := files.message()
	page.Read, page.WholeUntil = api.ReadOf(read), api.OptionalTimeOf(read.WholeUntil)
	if more {
		page.NextPageToken = c.s.listings.keep(l, c.s.node.Status().Self.ID) + "." + base64.RawURLEncoding.EncodeToString(files.last[:])
	} else {
		c.s.listings.finish(l.id)
	}
	return connect.NewResponse(page), nil
}

// holderElsewhere returns the other member that began a listing. A request is passed on once at most.
func (s *Server) holderElsewhere(req *connect.Request[api.ListFilesRequest]) (roster.Member, bool) {
	if req.Msg.PageToken == "" || req.Header().Get(rpc.FromHeader) != "" {
		return roster.Member{}, false
	}
	holder, found := s.node.Replica().Roster().Member(holderOf(req.Msg.PageToken))
	return holder, found && holder.ID != s.node.Status().Self.ID
}

// fetchPage gets a later page from the member that holds the listing's view, since a balancer may send each
// request to another node.
func (s *Server) fetchPage(ctx context.Context, holder roster.Member, req *api.ListFilesRequest) (*connect.Response[api.ListFilesResponse], error) {
	out := admit.ReplyTo(ctx)
	if !out.HasRoom(maxMessageBytes) {
		return nil, admit.ErrNoRoomToReply
	}
	asked := time.Now()
	page, err := peers.Ask[api.ListFilesResponse](ctx, s.members, holder, api.CatalogServiceListFilesProcedure, req)
	out.Release() // The page is counted again, at its true size, as it is sent.
	if refusal := api.RefusalIn(err); refusal != nil && slices.Contains([]model.Reason{model.Invalid, model.Overloaded}, refusal.Reason) {
		return nil, refusal
	}
	if err != nil {
		return nil, model.Refuse(model.OutOfRange, "the listing is held by %s, which cannot go on with it; start it again without pageToken: %.300v", holder.Name, err)
	}
	page.Read = api.ReadOf(replica.Aged(page.Read.Model(), asked, time.Now()))
	return connect.NewResponse(page), nil
}

// findListing starts a listing, or resumes the one that the page token names. The cursor is in the
// token and not in the listing, so asking for a page twice gives the same page.
func (s *Server) findListing(ctx context.Context, req *api.ListFilesRequest) (l listing, after catalog.Cursor, err error) {
	selection, err := req.Model()
	if err != nil {
		return l, after, err
	}
	if req.PageToken == "" {
		fresh, err := api.ParseFreshness(req)
		if err != nil {
			return l, after, err
		}
		l.selection, l.readAt, l.maxStaleness = selection, time.Now(), fresh.MaxStaleness
		if l.view, l.read, err = s.node.Select(ctx, selection, fresh); err == nil && l.view.Catalog().Paged() {
			l.base = l.view.Catalog().Since()
		}
		return l, after, err
	}
	id, encoded, _ := strings.Cut(req.PageToken, ".")
	cursor, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(cursor) != len(after) {
		return l, after, model.Refuse(model.Invalid, "pageToken is not the nextPageToken of a listing")
	}
	l, ok := s.listings.find(id)
	switch {
	case !ok:
		return l, after, model.Refuse(model.OutOfRange, "the listing has expired, or its node has gone; start it again without pageToken")
	case !continues(selection, l.selection):
		return l, after, model.Refuse(model.Invalid, "pageToken belongs to a listing of another table, shard or time range")
	}
	return l, catalog.Cursor(cursor), nil
}

// continues reports whether each part of a later page's selection is either left out or unchanged.
func continues(later, first model.Selection) bool {
	return (later.Table == "" || later.Table == first.Table) &&
		(later.Shard == nil || (first.Shard != nil && *later.Shard == *first.Shard)) &&
		(later.Span == model.AllTime() || later.Span == first.Span)
}

func (c catalogService) ListTables(ctx context.Context, req *connect.Request[api.ListTablesRequest]) (*connect.Response[api.ListTablesResponse], error) {
	fresh, err := api.ParseFreshness(req.Msg)
	if err != nil {
		return nil, err
	}
	answer, err := c.listTables(ctx, fresh)
	if errors.Is(err, errAged) { // As in ListFiles.
		answer, err = c.listTables(ctx, fresh)
	}
	return connect.NewResponse(answer), err
}

func (c catalogService) listTables(ctx context.Context, fresh model.Freshness) (*api.ListTablesResponse, error) {
	asked := time.Now()
	view, read, err := c.s.node.ReadCatalog(ctx, fresh)
	if err != nil {
		return nil, err
	}
	tables, err := c.s.node.Tables(ctx, view)
	if err != nil {
		return nil, err
	}
	read = replica.Aged(read, asked, time.Now())
	if hasAged(read, fresh.MaxStaleness) {
		return nil, errAged
	}
	return &api.ListTablesResponse{Tables: tables, Read: api.ReadOf(read)}, nil
}
