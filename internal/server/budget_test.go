package server

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/model"
)

func (r *rig) deleteTurbines(table string, n int) {
	for turbine := range n {
		r.maintain("Delete", fmt.Sprintf(`{"id":"ID","table":%q,%s,"tags":{"turbine":"t%d"}}`, table, allTime, turbine), http.StatusOK)
	}
}

func TestAPageIsBoundedByBytesAndAListingSharesItsDeletes(t *testing.T) {
	t.Parallel()
	r := start(t)
	const files, deletes = 500, 200
	r.add("wind", files)
	r.deleteTurbines("wind", deletes)
	page, err := r.catalog().ListFiles(t.Context(), connect.NewRequest(&api.ListFilesRequest{Table: "wind"}))
	r.check(err)
	if size := proto.Size(page.Msg); size > maxMessageBytes || size < maxMessageBytes/2 || page.Msg.NextPageToken == "" {
		t.Errorf("a page of %d files has %d bytes", len(page.Msg.Files), size)
	}
	listing, err := r.client(client.Config{}).List(t.Context(), everything("wind"), model.Freshness{})
	r.check(err)
	first, last := listing.Files[0].PendingDeletes, listing.Files[len(listing.Files)-1].PendingDeletes
	if len(listing.Files) != files || len(last) != deletes || &first[0] != &last[0] {
		t.Errorf("listed %d files, the last with %d deletes; shared: %v", len(listing.Files), len(last), &first[0] == &last[0])
	}
}

func TestANodeThatIsFullOfRepliesShortensPagesAndRefusesOnlyReads(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.add("wind", 300)
	r.add("heavy", 1)
	r.deleteTurbines("heavy", 300)
	adder(r.gate.Replies)(r.gate.Replies.Limit())

	listing, err := r.client(client.Config{}).List(t.Context(), everything("wind"), model.Freshness{})
	if err != nil || len(listing.Files) != 300 {
		t.Errorf("listed %d of 300 files: %v", len(listing.Files), err)
	}
	_, err = r.client(client.Config{}).List(t.Context(), everything("heavy"), model.Freshness{})
	r.expectRefusal(err, model.Overloaded)
	r.maintain("ListOrders", "{}", http.StatusTooManyRequests, refusedDetail)
	r.expect(http.DefaultClient, r.request(api.ClusterServiceGetStatusProcedure, strings.NewReader("{}")), http.StatusOK)
	batch := &api.CommitBatchRequest{}
	for range 2000 {
		batch.Changes = append(batch.Changes, api.CommitRequestOf(servertest.Adding("solar", 1)))
	}
	_, err = r.catalog().CommitBatch(t.Context(), connect.NewRequest(batch))
	r.check(err)

	// A watch waits for room, and skips nothing.
	time.AfterFunc(100*time.Millisecond, func() { adder(r.gate.Replies)(-r.gate.Replies.Limit()) })
	for event, err := range r.client(client.Config{}).Watch(t.Context(), "wind", 0) {
		if err != nil || len(event.Add) != 300 || r.gate.Replies.Held() > r.gate.Replies.Limit()/2 {
			t.Errorf("an event of %d files, with %d bytes held: %v", len(event.Add), r.gate.Replies.Held(), err)
		}
		break
	}
	r.await("nothing is held", func() bool { return r.gate.Replies.Held() == 0 })
}

func TestAStalledClientIsDroppedAndAQuietWatchIsNot(t *testing.T) {
	need.Long(t)
	t.Parallel()
	r := start(t)
	r.add("wind", 5000)
	adder(r.gate.Replies)(r.gate.Replies.Limit() / 2)
	quiet, err := r.catalog().Watch(t.Context(), connect.NewRequest(&api.WatchRequest{Table: "wind"}))
	r.check(err)
	defer quiet.Close()
	quiet.Receive()

	stalled, err := servertest.H2C(t, 16<<10).Do(r.request(api.CatalogServiceListFilesProcedure, strings.NewReader(`{"table":"wind","pageSize":5000}`)))
	r.check(err)
	defer stalled.Body.Close()
	r.await("the reply is given up", func() bool { return r.gate.Replies.Held() == r.gate.Replies.Limit()/2 })
	if _, err := io.ReadAll(stalled.Body); err == nil {
		t.Error("the client was not told that its reply is cut short")
	}
	if r.add("wind", 1); !quiet.Receive() {
		t.Errorf("the quiet watch ended: %v", quiet.Err())
	}
}

func TestACompressedRequestCountsAtItsFullSize(t *testing.T) {
	t.Parallel()
	r := start(t)
	const room = admit.MemoryPerBodyByte * 200 << 10
	adder(r.gate.Requests)(r.gate.Requests.Limit() - room)
	for _, protocol := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithGRPC(), connect.WithGRPCWeb()} {
		zipping := api.NewCatalogServiceClient(servertest.H2C(t, 0), r.url, protocol, connect.WithSendGzip())
		change := servertest.Adding("wind", 300)
		_, err := zipping.Commit(t.Context(), connect.NewRequest(api.CommitRequestOf(change)))
		r.check(err)
		change = servertest.Adding("wind", 300)
		for i := range change.Add {
			change.Add[i].Meta = make([]byte, model.MaxMetaBytes)
		}
		_, err = zipping.Commit(t.Context(), connect.NewRequest(api.CommitRequestOf(change)))
		r.expectRefusal(err, model.Overloaded)
		_, err = zipping.Commit(t.Context(), connect.NewRequest(&api.CommitRequest{Id: strings.Repeat("0", room/admit.MemoryPerBodyByte)}))
		r.expectRefusal(err, model.Overloaded)

		stream, err := zipping.Watch(t.Context(), connect.NewRequest(&api.WatchRequest{Table: "wind"}))
		if r.check(err); !stream.Receive() {
			t.Errorf("a compressed watch: %v", stream.Err())
		}
		stream.Close()
	}
	adder(r.gate.Requests)(room - r.gate.Requests.Limit())

	var bomb bytes.Buffer
	zipper := gzip.NewWriter(&bomb)
	_, _ = zipper.Write(bytes.Repeat([]byte(" "), admit.MaxRequestBytes+1))
	r.check(zipper.Close())
	for cause, body := range map[string][]byte{"larger than 32 MiB": bomb.Bytes(), "unexpected EOF": bomb.Bytes()[:100], "as gzip": []byte(`{"id": "plain"}`)} {
		req := r.request(api.CatalogServiceCommitProcedure, bytes.NewReader(body))
		req.Header.Set("Content-Encoding", "gzip")
		r.expect(http.DefaultClient, req, http.StatusBadRequest, cause, refusedDetail)
	}
}

func TestAnEventWhoseFilesHideTooMuchSendsItsWatchBackToAListing(t *testing.T) {
	t.Parallel()
	r := start(t)
	c := r.client(client.Config{})
	_, before := r.add("wind", 1)
	for turbine := range 100 {
		r.maintain("Delete", fmt.Sprintf(`{"id":"ID","table":"wind",%s,"tags":{"turbine":"%01000d"}}`, allTime, turbine), http.StatusOK)
	}
	for _, files := range []int{10, 200} {
		late := servertest.Adding("wind", files)
		late.AsOf = before.Index
		_, err := c.Commit(t.Context(), late)
		r.check(err)
	}
	added := 0
	for event, err := range c.Watch(t.Context(), "wind", before.Index) {
		if added += len(event.Add); err != nil || added > 10 {
			r.expectRefusal(err, model.OutOfRange)
			break
		}
	}
	listing, err := c.List(t.Context(), everything("wind"), model.Freshness{})
	if r.check(err); added != 10 || len(listing.Files) != 211 {
		t.Errorf("the watch added %d files, and a listing has %d", added, len(listing.Files))
	}
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("timed out until", what)
		}
	}
}

// adder returns what counts memory that belongs to no request, or gives it back if the bytes are negative.
func adder(part *budget.Part) func(bytes int64) { return (&budget.Reservation{Part: part}).Force }
