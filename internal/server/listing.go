package server

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/model"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 10_000
	// maxPageBytes is within the 4 MiB that gRPC clients take by default.
	maxPageBytes = 4_000_000

	// A view shares all but what has changed since, so an open listing costs little, briefly.
	maxListings     = 1024
	listingLifetime = time.Minute // from its latest page
)

// listing is the state that all pages of one listing are read from.
type listing struct {
	id        string // empty until it outlasts its first page
	selection model.Selection
	view      *state.View
	read      model.Read
	readAt    time.Time // no later than when read was true
}

// fitLevel leaves out what the third release's API lacks, while a member may be of it. Files are removed as they
// were listed, through any node, and that release refuses unknown JSON.
func (s *Server) fitLevel(files []*api.File) {
	if s.node.Replica().Roster().Level < level.Four {
		for _, file := range files {
			file.Striping, file.AsOf = nil, 0
		}
	}
}

func (c catalogService) ListFiles(ctx context.Context, req *connect.Request[api.ListFilesRequest]) (*connect.Response[api.ListFilesResponse], error) {
	l, after, err := c.s.findListing(ctx, req.Msg)
	if err != nil {
		return nil, err
	}
	size := defaultPageSize
	if req.Msg.PageSize != 0 {
		size = int(min(req.Msg.PageSize, maxPageSize))
	}
	files, more := fillPage(l.view.FilesAfter(l.selection, after), size, admit.ReplyTo(ctx))
	if more && len(files) == 0 {
		return nil, admit.ErrNoRoomToReply
	}
	page := &api.ListFilesResponse{Files: api.FilesOf(files), Read: api.ReadOf(l.read), WholeUntil: api.OptionalTimeOf(l.read.WholeUntil)}
	c.s.fitLevel(page.Files)
	if req.Msg.PageToken != "" {
		page.Read = api.ReadOf(replica.Aged(l.read, l.readAt, time.Now()))
		page.Read.Linearizable = false // It lacks what was saved between the first page and this request.
	}
	if more {
		next := catalog.CursorAt(files[len(files)-1])
		page.NextPageToken = c.s.listings.keep(l) + "." + base64.RawURLEncoding.EncodeToString(next[:])
	} else {
		c.s.listings.finish(l.id)
	}
	return connect.NewResponse(page), nil
}

// fillPage takes files until the page is full by count or by bytes, or the node has no room for more.
func fillPage(files iter.Seq[model.File], size int, out *admit.Reply) (page []model.File, more bool) {
	total := 0
	for file := range files {
		bytes := api.SizeOf(&file)
		if total += bytes; len(page) == size || total > maxPageBytes && len(page) > 0 || !out.HasRoom(bytes) {
			return page, true
		}
		page = append(page, file)
	}
	return page, false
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
		l.selection, l.readAt = selection, time.Now()
		l.view, l.read, err = s.node.Select(ctx, selection, fresh)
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
		return l, after, model.Refuse(model.OutOfRange, "the listing has expired or is another node's; start it again without pageToken")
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
	var res api.ListTablesResponse
	err = c.s.node.Scan(ctx, fresh, func(view *state.View, read model.Read) {
		res.Tables, res.Read = slices.Collect(view.Tables()), api.ReadOf(read)
	})
	return connect.NewResponse(&res), err
}

// listings holds the listings that have further pages. When it is full, a finished one goes first,
// and then the one that has been idle longest.
type listings struct {
	mu   sync.Mutex
	open map[string]*openListing
}

type openListing struct {
	listing
	used   time.Time // zero once finished; it stays in case the last page is asked for again
	expiry *time.Timer
}

// keep holds l for another lifetime, and returns its id.
func (c *listings) keep(l listing) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.id == "" {
		l.id = rand.Text()
	}
	c.drop(l.id)
	if len(c.open) >= maxListings {
		c.drop(slices.MinFunc(slices.Collect(maps.Values(c.open)), func(a, b *openListing) int { return a.used.Compare(b.used) }).id)
	}
	c.open[l.id] = &openListing{l, time.Now(), time.AfterFunc(listingLifetime, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drop(l.id)
	})}
	return l.id
}

func (c *listings) drop(id string) {
	if l := c.open[id]; l != nil {
		l.expiry.Stop()
		delete(c.open, id)
	}
}

func (c *listings) find(id string) (listing, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.open[id]; l != nil {
		return l.listing, true
	}
	return listing{}, false
}

func (c *listings) finish(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.open[id]; l != nil {
		l.used = time.Time{}
	}
}
