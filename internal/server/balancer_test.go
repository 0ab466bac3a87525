package server

import (
	"context"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// connects reports whether a request has needed a new connection.
func (r *rig) connects(c *http.Client, header http.Header) (anew bool) {
	r.t.Helper()
	req := r.request(api.CatalogServiceListTablesProcedure, strings.NewReader("{}"))
	maps.Copy(req.Header, header)
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { anew = !info.Reused }}
	r.expect(c, req.WithContext(httptrace.WithClientTrace(req.Context(), trace)), http.StatusOK)
	return anew
}

// endsConnection reports whether the answer to one request makes the next need a new connection.
func (r *rig) endsConnection(c *http.Client, header http.Header) bool {
	r.connects(c, header)
	return r.connects(c, header)
}

func TestAnUnreadyNodeEndsItsClientsConnections(t *testing.T) {
	t.Parallel()
	r := start(t)
	peer, asPeer := servertest.H2C(t, 0), http.Header{rpc.FromHeader: {"reader-1"}}
	clients := []*http.Client{{Transport: new(http.Transport)}, servertest.H2C(t, 0)}
	r.connects(peer, asPeer)
	for _, c := range clients {
		r.connects(c, nil)
	}
	time.Sleep(unreadyLife)
	for _, c := range clients {
		if r.endsConnection(c, nil) {
			t.Error("a ready node has ended a young connection")
		}
	}
	r.solo.Change(func(s *servertest.Solo) { s.News.Waiting = "its disk does not finish a write" })
	for _, c := range clients {
		r.await("the client connects anew", func() bool { return r.connects(c, nil) })
	}
	if r.endsConnection(peer, asPeer) {
		t.Error("it has ended the connection of another node")
	}
}

func TestAReadyNodeRenewsConnectionsAtDifferentAges(t *testing.T) {
	r := start(t)
	open := withLifetime(func(ctx context.Context, _ net.Conn) context.Context { return ctx })
	endedAt := func(age time.Duration) (ended int) {
		for range 1000 {
			l := open(t.Context(), nil).Value(lifetimeKey{}).(lifetime)
			if l.began = l.began.Add(-age); r.outlived(l) {
				ended++
			}
		}
		return ended
	}
	if young, half, old := endedAt(connectionLife/2), endedAt(connectionLife*3/2), endedAt(2*connectionLife+time.Second); young != 0 || half < 300 || half > 700 || old != 1000 {
		t.Errorf("of 1,000 connections, %d, %d and %d were ended", young, half, old)
	}
}

func TestAListingGoesOnThroughAnotherNode(t *testing.T) {
	t.Parallel()
	members, _ := servertest.Fleet(1, 1)
	holder := startWith(t, members)
	files, at := holder.add("wind", 5)
	members.Members = slices.Clone(members.Members)
	members.Members[0].Address = strings.TrimPrefix(holder.url, "http://")
	other := startWith(t, members) // It has none of the files.
	other.solo.Change(func(s *servertest.Solo) { s.News = roster.Status{Self: members.Members[1]} })

	page, err := holder.page("wind", "")
	holder.check(err)
	token, listed := page.NextPageToken, page.Files
	for page.NextPageToken != "" {
		page, err = other.page("wind", page.NextPageToken)
		if other.check(err); page.Read.Index != at.Index || page.Read.Linearizable {
			t.Errorf("a later page is labeled %v", page.Read)
		}
		listed = append(listed, page.Files...)
	}
	if !slices.EqualFunc(listed, files, func(a *api.File, b model.File) bool { return a.Id == b.ID.String() }) {
		t.Errorf("listed %v", listed)
	}
	_, err = other.page("solar", token)
	other.expectRefusal(err, model.Invalid)
	holder.halt()
	_, err = other.page("wind", token)
	other.expectRefusal(err, model.OutOfRange)
}

func TestAnEventThatAGRPCClientWouldRefuseSendsItBackToAListing(t *testing.T) {
	t.Parallel()
	r := start(t)
	_, before := r.add("wind", 1)
	large := servertest.Adding("wind", 20_000)
	for i := range large.Add {
		large.Add[i].Meta = make([]byte, maxMessageBytes/len(large.Add))
	}
	_, err := r.node.Commit(t.Context(), large)
	r.check(err)

	stock := api.NewCatalogServiceClient(servertest.H2C(t, 0), r.url, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
	stream, err := stock.Watch(t.Context(), connect.NewRequest(&api.WatchRequest{Table: "wind", AfterIndex: before.Index}))
	r.check(err)
	defer stream.Close()
	stream.Receive()
	r.expectRefusal(stream.Err(), model.OutOfRange)
	for event, err := range r.client(client.Config{}).Watch(t.Context(), "wind", before.Index) {
		if err != nil || len(event.Add) != len(large.Add) {
			t.Errorf("the Go client got %d files: %v", len(event.Add), err)
		}
		break
	}
}
