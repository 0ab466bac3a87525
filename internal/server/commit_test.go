package server

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/oklog/ulid/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/model"
)

const refusedDetail = "keelson.v1.Refused"

func TestABadChangeIsRefusedWithItsCause(t *testing.T) {
	r := start(t)
	edited := func(edit func(*api.CommitRequest)) io.Reader {
		req := api.CommitRequestOf(servertest.Adding("wind", 1))
		edit(req)
		return strings.NewReader(protojson.Format(req))
	}
	huge := bytes.Repeat([]byte(" "), admit.MaxRequestBytes+1)
	before := r.solo.Replica.Position()
	for _, bad := range []struct {
		cause string
		body  io.Reader
	}{
		{"malformed request", strings.NewReader(`{"id": `)},
		{"malformed request", strings.NewReader("{\"id\": \"\xff\"}")},
		{"ad", strings.NewReader(`{"ad": []}`)},
		{"yesterday", strings.NewReader(`{"add": [{"minTime": "yesterday"}]}`)},
		{"not a ULID", edited(func(c *api.CommitRequest) { c.Id = "1" })},
		{"add[0]: maxTime is missing", edited(func(c *api.CommitRequest) { c.Add[0].MaxTime = nil })},
		{"1678", edited(func(c *api.CommitRequest) { c.Add[0].MaxTime.Seconds = 1e11 })},
		{"_keelson/", edited(func(c *api.CommitRequest) { c.Add[0].Key = "_keelson/" + c.Add[0].Id })},
		{"nested objects", strings.NewReader(`{"add": [` + strings.Repeat("{},", admit.MaxMessages) + "{}]}")},
		{"larger than 32 MiB", bytes.NewReader(huge)},
		{"larger than 32 MiB", io.MultiReader(bytes.NewReader(huge))}, // of unstated length
	} {
		r.expect(http.DefaultClient, r.request(api.CatalogServiceCommitProcedure, bad.body), http.StatusBadRequest, bad.cause, refusedDetail)
	}
	form := r.request(api.CatalogServiceCommitProcedure, strings.NewReader("{}"))
	form.Header.Set("Content-Type", "application/x-www-form-urlencoded") // what curl -d sends
	r.expect(http.DefaultClient, form, http.StatusBadRequest, "Content-Type: application/json")

	later := api.CommitRequestOf(servertest.Adding("wind", 1))
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, err := r.catalog().Commit(t.Context(), connect.NewRequest(later))
	r.expectRefusal(err, model.Invalid)

	hollow := &api.CommitRequest{Add: slices.Repeat([]*api.File{{}}, admit.MaxMessages)}
	_, err = r.catalog().CommitBatch(t.Context(), connect.NewRequest(&api.CommitBatchRequest{Changes: []*api.CommitRequest{hollow}}))
	r.expectRefusal(err, model.Invalid)

	if after := r.solo.Replica.Position(); after != before {
		t.Errorf("the log moved from %v to %v", before, after)
	}
}

func TestAFullNodeRefusesAndRecovers(t *testing.T) {
	r := start(t)
	commit := func() error {
		_, err := r.catalog().Commit(t.Context(), connect.NewRequest(api.CommitRequestOf(servertest.Adding("wind", 100))))
		return err
	}
	for limit, add := range map[int64]func(int64){r.gate.Requests.Limit(): adder(r.gate.Requests), admit.MaxInFlight: func(n int64) { r.gate.InFlight.Add(n) }} {
		add(limit)
		r.expectRefusal(commit(), model.Overloaded)
		add(-limit)
		r.check(commit())
	}
	if r.halt(); r.gate.Requests.Held() != 0 || r.gate.InFlight.Load() != 0 {
		t.Errorf("%d requests and %d bytes are still counted", r.gate.InFlight.Load(), r.gate.Requests.Held())
	}
}

func TestAnUnknownFieldIsRefusedAtAnyDepth(t *testing.T) {
	r := start(t)
	later := protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)
	for name, part := range map[string]func(*api.CommitRequest) proto.Message{
		"a change": func(c *api.CommitRequest) proto.Message { return c },
		"a file":   func(c *api.CommitRequest) proto.Message { return c.Add[1] },
		"a time":   func(c *api.CommitRequest) proto.Message { return c.Add[1].MaxTime },
	} {
		change := api.CommitRequestOf(servertest.Adding("wind", 2))
		part(change).ProtoReflect().SetUnknown(later)
		_, err := r.catalog().Commit(t.Context(), connect.NewRequest(change))
		r.expectRefusal(err, model.Invalid)
		res, err := r.catalog().CommitBatch(t.Context(), connect.NewRequest(&api.CommitBatchRequest{Changes: []*api.CommitRequest{change, api.CommitRequestOf(servertest.Adding("wind", 1))}}))
		if r.check(err); res.Msg.Results[0].Refused.GetReason() != string(model.Invalid) || res.Msg.Results[1].Code != 0 {
			t.Errorf("with an unknown field in %s, a batch gets %v", name, res.Msg.Results)
		}
	}
}

func TestJSONMayBeSavedByAnyEditor(t *testing.T) {
	r := start(t)
	body := "\uFEFF" + strings.ReplaceAll(protojson.Format(api.CommitRequestOf(servertest.Adding("wind", 1))), "\n", "\r\n") + "\r\n"
	r.expect(http.DefaultClient, r.request(api.CatalogServiceCommitProcedure, strings.NewReader(body)), http.StatusOK, `"index"`)
	r.expect(http.DefaultClient, r.request(api.ClusterServiceGetStatusProcedure, strings.NewReader("")), http.StatusOK, "writer-1")
}

func TestOnlyACertainFailureCarriesTheRefusedDetail(t *testing.T) {
	r := start(t)
	expired := servertest.Adding("wind", 1)
	expired.ID = ulid.MustNewDefault(time.Now().Add(-time.Hour))
	for _, c := range []struct {
		name    string
		change  model.Change
		failure error
		code    connect.Code
		refused bool
	}{
		{"conflict", model.Change{ID: model.NewID(), Remove: servertest.Adding("wind", 1).Add}, nil, connect.CodeAborted, true},
		{"expired id", expired, nil, connect.CodeFailedPrecondition, false},
		{"no majority", servertest.Adding("wind", 1), model.Refuse(model.NoMajority, "no leader"), connect.CodeUnavailable, true},
		{"lost answer", servertest.Adding("wind", 1), errors.New("the link to the leader broke"), connect.CodeUnavailable, false},
	} {
		r.solo.Change(func(s *servertest.Solo) { s.Failure = c.failure })
		request := api.CommitRequestOf(c.change)
		_, alone := r.catalog().Commit(t.Context(), connect.NewRequest(request))
		batch, err := r.catalog().CommitBatch(t.Context(), connect.NewRequest(&api.CommitBatchRequest{Changes: []*api.CommitRequest{request}}))
		r.check(err)
		_, batched := batch.Msg.Results[0].Model()
		for _, err := range []error{alone, batched} {
			if connect.CodeOf(err) != c.code || (api.RefusalIn(err) != nil) != c.refused {
				t.Errorf("%s: got %v, want code %v and refused = %v", c.name, err, c.code, c.refused)
			}
		}
	}
}

func TestConcurrentCommitsEachGetTheirOwnAnswer(t *testing.T) {
	r := start(t)
	c := r.client(client.Config{})
	var savedAt sync.Map
	var committing sync.WaitGroup
	for i := range 500 {
		committing.Go(func() {
			change := servertest.Adding("wind", 1)
			if i%5 == 0 {
				change.Add[0].Key = "no-id"
				_, err := c.Commit(t.Context(), change)
				r.expectRefusal(err, model.Invalid)
			} else if at, err := c.Commit(t.Context(), change); err != nil {
				t.Error(err)
			} else {
				savedAt.Store(change.Add[0].ID, at.Index)
			}
		})
	}
	committing.Wait()
	listing, err := c.List(t.Context(), everything("wind"), model.Freshness{})
	r.check(err)
	if len(listing.Files) != 400 {
		t.Errorf("%d files are live, want 400", len(listing.Files))
	}
	for _, f := range listing.Files {
		if index, _ := savedAt.Load(f.ID); index != f.Index {
			t.Errorf("%s was added at %d, and its commit was told %v", f.ID, f.Index, index)
		}
	}
}

func TestStoppingAnswersWhatWasAccepted(t *testing.T) {
	r := start(t)
	r.expect(http.DefaultClient, r.request("/readyz", nil), http.StatusOK)
	r.solo.Change(func(s *servertest.Solo) {
		s.Proposed = func() {
			go r.halt()
			for !r.node.Stopping() {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(linger + 3*drainStep)
		}
	})
	_, err := r.catalog().Commit(t.Context(), connect.NewRequest(api.CommitRequestOf(servertest.Adding("wind", 1))))
	r.check(err)
	r.halt()
	if r.node.Waiting() == "" {
		t.Error("a stopped node is ready")
	}
}

// BenchmarkCommit measures the client and the server together, without consensus.
func BenchmarkCommit(b *testing.B) {
	r := start(b)
	r.solo.Change(func(s *servertest.Solo) { s.Discard = true })
	c := r.client(client.Config{})
	h2c := &http.Transport{Protocols: new(http.Protocols)}
	h2c.Protocols.SetUnencryptedHTTP2(true)
	stub := api.NewCatalogServiceClient(&http.Client{Transport: h2c}, r.url, connect.WithAcceptCompression("gzip", nil, nil))
	for name, commit := range map[string]func(model.Change) error{
		"one to a request": func(change model.Change) error {
			_, err := stub.Commit(b.Context(), connect.NewRequest(api.CommitRequestOf(change)))
			return err
		},
		"batched by the client": func(change model.Change) error {
			_, err := c.Commit(b.Context(), change)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetParallelism(64)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := commit(servertest.Adding("wind", 1)); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

func TestABatchOfPlainChangesTurnsAwayOneThatWaits(t *testing.T) {
	r := start(t)
	waiting := servertest.Adding("owned", 1)
	waiting.Durability = model.Archived
	batch := connect.NewRequest(&api.CommitBatchRequest{Changes: []*api.CommitRequest{api.CommitRequestOf(waiting), api.CommitRequestOf(servertest.Adding("wind", 1))}})
	batch.Header().Set(rpc.PlainHeader, "1")
	res, err := r.catalog().CommitBatch(t.Context(), batch)
	r.check(err)
	_, err = res.Msg.Results[0].Model()
	r.expectRefusal(err, model.Overloaded)
	if tables := slices.Collect(r.node.Replica().View().Tables()); !res.Msg.Results[0].Waits || !slices.Equal(tables, []string{"wind"}) {
		t.Errorf("the answers are %v, and the tables %q", res.Msg.Results, tables)
	}
}
