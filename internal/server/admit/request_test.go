package admit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/model"
)

func TestALongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	for _, c := range []struct {
		codec codec
		data  []byte
	}{
		{codec{decode: decodeProto}, bytes.Repeat([]byte{11<<3 | 2, 0}, 8<<20)},
		{codec{decode: decodeJSON}, []byte(`{"groupBy":[""` + strings.Repeat(`,""`, 8<<20) + "]}")},
	} {
		var query api.QueryRequest
		if _, err := c.codec.decode(c.data, &query); err == nil || len(query.GroupBy) > 0 {
			t.Errorf("%d names were decoded: %v", len(query.GroupBy), err)
		}
	}
}

func TestADecodedRequestHoldsNoMoreThanItIsCharged(t *testing.T) {
	data := []byte(protojson.Format(api.CommitRequestOf(servertest.Adding("wind", 20_000))))
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var request api.CommitRequest
	before := live()
	if err := unmarshalJSON(data, &request); err != nil {
		t.Fatal(err)
	}
	if held, charged := live()-before, MemoryOf(&request); held > charged {
		t.Errorf("it holds %d bytes, and is charged %d", held, charged)
	}
	runtime.KeepAlive(data)
}

// Decoding sets aside a field whose number it knows too, if that has another type on the wire.
func TestAFieldThatDecodingSetsAsideIsRefusedAtAnyDepth(t *testing.T) {
	t.Parallel()
	number := func(field protowire.Number) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), 1)
	}
	for name, c := range map[string]struct {
		spoil func(*api.CommitRequest) proto.Message
		field protowire.Number
	}{
		"in a change":          {func(c *api.CommitRequest) proto.Message { return c }, 999},
		"in a time":            {func(c *api.CommitRequest) proto.Message { return c.Add[1].MaxTime }, 3},
		"a number for text":    {func(c *api.CommitRequest) proto.Message { return c.Add[0] }, 1},
		"a verdict of its own": {func(c *api.CommitRequest) proto.Message { return c }, memoryField},
	} {
		sound, spoiled := api.CommitRequestOf(servertest.Adding("wind", 2)), api.CommitRequestOf(servertest.Adding("wind", 2))
		c.spoil(spoiled).ProtoReflect().SetUnknown(number(c.field))
		isNamed := func(err error) bool {
			return err != nil && strings.Contains(err.Error(), fmt.Sprintf("field number %d,", c.field))
		}

		var alone api.CommitRequest
		if err := pass(t, spoiled, &alone); !isNamed(err) {
			t.Errorf("%s: alone it got %v", name, err)
		}
		var batch api.CommitBatchRequest
		if err := pass(t, &api.CommitBatchRequest{Changes: []*api.CommitRequest{sound, spoiled}}, &batch); err != nil {
			t.Fatalf("%s: the whole batch got %v", name, err)
		}
		if first, second := CheckDecoded(batch.Changes[0]), CheckDecoded(batch.Changes[1]); first != nil || !isNamed(second) {
			t.Errorf("%s: the changes of a batch got %v and %v", name, first, second)
		}
	}
}

func TestAnUnknownFieldOfABatchRefusesItWhole(t *testing.T) {
	t.Parallel()
	batch := &api.CommitBatchRequest{Changes: []*api.CommitRequest{api.CommitRequestOf(servertest.Adding("wind", 1))}}
	batch.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, memoryField, protowire.VarintType), 1))
	if err := pass(t, batch, new(api.CommitBatchRequest)); err == nil {
		t.Error("it was accepted")
	}
}

// pass decodes one message into another, and returns the verdict.
func pass(t *testing.T, sent, received proto.Message) error {
	t.Helper()
	data, err := proto.Marshal(sent)
	if err != nil {
		t.Fatal(err)
	}
	return errors.Join(codec{decode: decodeProto}.Unmarshal(data, received), CheckDecoded(received))
}

func BenchmarkAcceptingABatch(b *testing.B) {
	const changes = 256
	batch := &api.CommitBatchRequest{}
	for range changes {
		batch.Changes = append(batch.Changes, api.CommitRequestOf(servertest.Adding("wind", 1)))
	}
	data, _ := proto.Marshal(batch)
	for b.Loop() {
		var received api.CommitBatchRequest
		err := errors.Join(codec{decode: decodeProto}.Unmarshal(data, &received), accept(b.Context(), &received))
		for _, change := range received.Changes {
			err = errors.Join(err, CheckDecoded(change))
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*changes), "ns/change")
}

func TestALargeReplyCountsInFull(t *testing.T) {
	t.Parallel()
	replies := budget.New(budget.Config{}).Part(budget.Replies)
	first, second := Reply{held: budget.Reservation{Part: replies}}, Reply{held: budget.Reservation{Part: replies}}
	if !first.HasRoom(int(replies.Limit())) || second.HasRoom(int(replies.Limit())) {
		t.Errorf("the replies hold %d and %d bytes", first.held.Bytes(), second.held.Bytes())
	}
}

// deadlines notes the last one for reading.
type deadlines struct {
	http.ResponseWriter
	last time.Time
}

func (d *deadlines) SetReadDeadline(at time.Time) error {
	d.last = at
	return nil
}

func TestOnlyARequestThatHoldsMuchHasADeadline(t *testing.T) {
	w := new(deadlines)
	q := &Request{held: budget.Reservation{Part: budget.New(budget.Config{}).Part(budget.Requests)}, most: MaxHeldBytes, w: w}
	if err := q.takeForBody(gzipBytes); err != nil || w.last.IsZero() {
		t.Fatalf("while it is unzipped, the deadline is %v: %v", w.last, err)
	}
	if err := q.decoded(MemoryOf(&api.WatchRequest{Table: "wind"})); err != nil || !w.last.IsZero() {
		t.Errorf("once it is a watch, the deadline is %v: %v", w.last, err)
	}
}

func TestARefusalOfInfluxQLHasTheKeyThatItsClientsRead(t *testing.T) {
	reply := httptest.NewRecorder()
	WriteError(reply, httptest.NewRequest(http.MethodPost, "/query", nil), model.Refuse(model.Unauthenticated, "it expired"))
	var body struct{ Code, Error string }
	err := json.Unmarshal(reply.Body.Bytes(), &body)
	if err != nil || reply.Code != http.StatusUnauthorized || body.Code != "unauthenticated" || !strings.Contains(body.Error, "it expired") {
		t.Errorf("got %d %s", reply.Code, reply.Body)
	}
}
