package chaos

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/lab/chaos/promise"
	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/model"
)

// ledgers are tables with no policy and no objects, so that only the clients' changes shape them.
var ledgers = []string{"ledger_a", "ledger_b", "ledger_c"}

const (
	// ledgerFiles is the size that the clients steer a ledger towards. It is small, so that their
	// changes conflict and whole listings are cheap to keep.
	ledgerFiles = 10
	// One saved change in resendOneIn is sent again, and one listing in pageOneIn is paged.
	resendOneIn, pageOneIn = 20, 10
	watchFor               = 3 * time.Second
)

func (s *Stage) catalog(n *local.Node) api.CatalogServiceClient {
	return api.NewCatalogServiceClient(s.http, n.URL())
}

// commit adds files to a ledger, and removes some that a client has listed.
func (s *Stage) commit() {
	c := promise.Change{ID: model.NewID(), Table: pick(s.random, ledgers)}
	request := &api.CommitRequest{Id: c.ID.String()}
	listed := s.newestListing(c.Table).GetFiles()
	adds, removes := 1, min(len(listed)/ledgerFiles+1, len(listed))
	if len(listed) < ledgerFiles {
		adds, removes = 1+s.random.IntN(2), min(s.random.IntN(2), len(listed))
	}
	for range adds {
		request.Add = append(request.Add, newFile(c.Table, time.Now().Add(-between(s.random, 0, 48*time.Hour))))
	}
	for _, i := range s.random.Perm(len(listed))[:removes] {
		request.Remove = append(request.Remove, listed[i])
	}
	c.Add, c.Remove = s.ids(request.Add), s.ids(request.Remove)

	send := func(ctx context.Context, n *local.Node) (model.Position, error) {
		reply, err := call(ctx, s.catalog(n).Commit, request)
		return model.Position{Index: reply.GetIndex(), Term: reply.GetTerm()}, err
	}
	c.Attempts = s.submit(send)
	s.record(func(*promise.History) {
		if first := c.Attempts[0]; first.Outcome == promise.Saved && first.Start.After(s.seen.saved) {
			s.seen.saved = first.Start
		}
	})
	if c.Attempts[len(c.Attempts)-1].Outcome == promise.Saved && s.random.IntN(resendOneIn) == 0 {
		machine.Sleep(s.loading, between(s.random, 0, 5*time.Second))
		c.Attempts = append(c.Attempts, s.attempt(s.anyNode(), send))
	}
	s.record(func(h *promise.History) { h.Changes = append(h.Changes, c) })
}

// bloat writes more to the log than a writer keeps. Each change also removes a file that is not
// live, so it is refused and the catalog stays small.
func (s *Stage) bloat(n *local.Node) {
	const changes, files = 280, 1000 // a little over a megabyte each
	for range changes {
		request := &api.CommitRequest{Id: model.NewID().String(), Remove: []*api.File{newFile("bloat", time.Now())}}
		for range files {
			f := newFile("bloat", time.Now())
			f.Meta = make([]byte, model.MaxMetaBytes)
			request.Add = append(request.Add, f)
		}
		s.Await("a large change is refused by the state", func(ctx context.Context) error {
			_, err := call(ctx, s.catalog(n).Commit, request)
			if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Conflict {
				return errors.Join(errors.New("it met no conflict"), err)
			}
			return nil
		})
	}
}

func newFile(table string, at time.Time) *api.File {
	id, instant := model.NewID().String(), api.TimeOf(at.UnixNano())
	return &api.File{Id: id, Key: table + "/" + id, Table: table, MinTime: instant, MaxTime: instant, Rows: 1, Bytes: 1}
}

func (s *Stage) newestListing(table string) *api.ListFilesResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen.listed[table]
}

func (s *Stage) ids(files []*api.File) []model.ID {
	ids := make([]model.ID, len(files))
	for i, f := range files {
		var err error
		ids[i], err = api.ParseID("id", f.Id)
		s.must(err)
	}
	return ids
}

func (s *Stage) listLedger(ctx context.Context, n *local.Node) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout+s.config.Slack)
	defer cancel()
	var pageSize uint32
	if s.random.IntN(pageOneIn) == 0 {
		pageSize = ledgerFiles / 2
	}
	_, _, _ = s.list(ctx, n, pick(s.random, ledgers), s.anyFreshness(), pageSize) // recorded
}

// listEngineFiles notes which objects are live.
func (s *Stage) listEngineFiles() {
	ctx, cancel := context.WithTimeout(s.loading, readTimeout)
	defer cancel()
	_, _, _ = s.list(ctx, s.anyNode(), pick(s.random, engineTables()), model.Freshness{}, 0) // recorded
}

func engineTables() []string {
	return slices.Concat([]string{archive}, slices.Sorted(maps.Keys(rollups)), slices.Sorted(maps.Values(rollups)))
}

// list reads and records all the files of a table.
func (s *Stage) list(
	ctx context.Context, n *local.Node, table string, asked model.Freshness, pageSize uint32,
) (promise.Listing, []*api.File, error) {
	request := api.ListFilesRequestOf(model.Selection{Table: table, Span: model.AllTime()}, asked)
	request.PageSize = pageSize
	var whole api.ListFilesResponse
	l := promise.Listing{Read: timeRead(n, table, asked, func() (*api.Read, error) {
		for {
			page, err := call(ctx, s.catalog(n).ListFiles, request)
			if err != nil {
				return nil, err
			}
			// The options and the label are those of the first page; the checkers see any other's drift.
			whole.Files, whole.Read = append(whole.Files, page.Files...), cmp.Or(whole.Read, page.Read)
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				return whole.Read, nil
			}
		}
	})}
	if l.Error != "" {
		if !errors.Is(ctx.Err(), context.Canceled) {
			s.record(func(h *promise.History) { h.Listings = append(h.Listings, l) })
		}
		return l, nil, errors.New(l.Error)
	}
	for i, id := range s.ids(whole.Files) {
		l.Files = append(l.Files, promise.File{ID: id, Index: whole.Files[i].Index})
	}
	s.record(func(h *promise.History) {
		if h.Listings = append(h.Listings, l); l.Label.Index > s.seen.listed[table].GetRead().GetIndex() {
			s.seen.listed[table] = &whole
		}
	})
	return l, whole.Files, nil
}

// watch follows a ledger for a while, from an index that may be behind the node or ahead of it.
func (s *Stage) watch(ctx context.Context, n *local.Node) {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	newest := s.known().index
	w := promise.Watch{Node: n.Name, Table: pick(s.random, ledgers), After: newest - s.random.Uint64N(min(newest, 100)+1)}
	stream, err := s.catalog(n).Watch(ctx, connect.NewRequest(&api.WatchRequest{Table: w.Table, AfterIndex: w.After}))
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		if event := stream.Msg(); len(event.Add)+len(event.Remove) > 0 {
			w.Events = append(w.Events, promise.Event{Index: event.Index, Add: s.ids(event.Add), Remove: s.ids(event.Remove)})
		}
	}
	if len(w.Events) > 0 {
		s.record(func(h *promise.History) { h.Watches = append(h.Watches, w) })
	}
}
