package admit

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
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
		{codec{unmarshal: proto.Unmarshal, survey: surveyProto}, bytes.Repeat([]byte{11<<3 | 2, 0}, 8<<20)},
		{codec{unmarshal: unmarshalJSON, survey: surveyJSON}, []byte(`{"groupBy":[""` + strings.Repeat(`,""`, 8<<20) + "]}")},
	} {
		var query api.QueryRequest
		if err := c.codec.decode(c.data, &query); err == nil || len(query.GroupBy) > 0 {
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
	if held, charged := live()-before, MemoryOf(request.ProtoReflect()); held > charged {
		t.Errorf("it holds %d bytes, and is charged %d", held, charged)
	}
	runtime.KeepAlive(data)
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
	if err := q.decoded(&api.WatchRequest{Table: "wind"}); err != nil || !w.last.IsZero() {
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
