package server

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestARequestIsChargedForWhatItDecodesTo(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.requests.held.Add(maxHeldBytes - 4<<20)
	batchOf := func(changes, files int) error {
		batch := &api.CommitBatchRequest{}
		for range changes {
			batch.Changes = append(batch.Changes, api.CommitRequestOf(adding("wind", files)))
		}
		_, err := r.catalog().CommitBatch(t.Context(), connect.NewRequest(batch))
		return err
	}
	r.check(batchOf(1, 2000))
	r.expectRefusal(batchOf(2000, 1), model.Overloaded)

	hollow := &api.CommitRequest{Add: slices.Repeat([]*api.File{{}}, 100_000)}
	_, err := r.catalog().Commit(t.Context(), connect.NewRequest(hollow))
	r.expectRefusal(err, model.Overloaded)
}

func TestTheLargestBatchFitsAnIdleNode(t *testing.T) {
	t.Parallel()
	batch := &api.CommitBatchRequest{}
	for range maxBatchChanges {
		change := adding("wind", 40)
		for i := range change.Add {
			change.Add[i].Meta = make([]byte, 115)
		}
		batch.Changes = append(batch.Changes, api.CommitRequestOf(change))
	}
	if size := proto.Size(batch); size < maxRequestBytes*9/10 {
		t.Fatalf("the batch has only %d bytes", size)
	}
	if memory := memoryOf(batch.ProtoReflect()) + maxBatchChanges*changeBytes; memory > maxHeldBytes {
		t.Errorf("it is charged %d MiB", memory>>20)
	}
}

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
	data := []byte(protojson.Format(api.CommitRequestOf(adding("wind", 20_000))))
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
	if held, charged := live()-before, memoryOf(request.ProtoReflect()); held > charged {
		t.Errorf("it holds %d bytes, and is charged %d", held, charged)
	}
	runtime.KeepAlive(data)
}

func TestAWatchDoesNotKeepItsBody(t *testing.T) {
	t.Parallel()
	r := start(t)
	padded := `{"table":"wind"}` + strings.Repeat(" ", 1<<20)
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(padded))), padded...)
	watch := r.request(api.CatalogServiceWatchProcedure, bytes.NewReader(body))
	watch.Header.Set("Content-Type", "application/connect+json")
	response, err := http.DefaultClient.Do(watch)
	r.check(err)
	defer response.Body.Close()
	if held := r.requests.held.Load() + r.reads.held.Load(); response.Header.Get(api.WatchingHeader) == "" || held > smallRequestBytes {
		t.Errorf("%d bytes are held, and the answer is %v", held, response.Header)
	}
}

func TestReadsCannotKeepChangesOut(t *testing.T) {
	t.Parallel()
	r := start(t)
	changesAndStatusPass := func() {
		t.Helper()
		r.add("wind", 100)
		r.expect(http.DefaultClient, r.request(api.ClusterServiceGetStatusProcedure, strings.NewReader("{}")), http.StatusOK)
	}
	r.reads.held.Add(maxHeldReadBytes)
	r.expect(http.DefaultClient, r.request(api.CatalogServiceListTablesProcedure, strings.NewReader("{}"+strings.Repeat(" ", smallRequestBytes))), http.StatusTooManyRequests)
	changesAndStatusPass()

	r.inFlight.Add(maxInFlight - keptForChanges)
	defer r.inFlight.Add(keptForChanges - maxInFlight)
	r.expect(http.DefaultClient, r.request(api.CatalogServiceListTablesProcedure, strings.NewReader("{}")), http.StatusTooManyRequests)
	changesAndStatusPass()
}

func TestAFullNodeAnswersPointsWith503(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.Handle("/write", model.IngestRight, http.NotFoundHandler())
	r.inFlight.Add(maxInFlight)
	defer r.inFlight.Add(-maxInFlight)
	r.expect(http.DefaultClient, r.request("/write", strings.NewReader("wind kw=1")), http.StatusServiceUnavailable)
}

func TestALargeReplyCountsInFull(t *testing.T) {
	t.Parallel()
	replies := &budget{limit: maxReplyMemory}
	first, second := reply{held: share{budget: replies}}, reply{held: share{budget: replies}}
	if !first.hasRoom(maxReplyMemory) || second.hasRoom(maxReplyMemory) {
		t.Errorf("the replies hold %d and %d bytes", first.held.taken, second.held.taken)
	}
}

func TestALostFileMustBeNamed(t *testing.T) {
	t.Parallel()
	start(t).maintain("DropLostFile", `{"id":"ID"}`, http.StatusBadRequest, "file", refusedDetail)
}

// lines is a log that a test can wait for.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestAHandlersPanicIsLoggedAsAnError(t *testing.T) {
	t.Parallel()
	logged := make(lines, 16)
	r := startWith(t, roster.Found("test", 1, founder, 1), func(cfg *Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError}))
	})
	r.Handle("/faulty", model.ReadRight, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	for _, client := range []*http.Client{http.DefaultClient, h2c(t, 0)} {
		if response, err := client.Do(r.request("/faulty", strings.NewReader("{}"))); err == nil {
			response.Body.Close()
		}
		r.await("the panic is logged", func() bool { return len(logged) > 0 && strings.Contains(<-logged, "a bug") })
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
	q := &request{held: share{budget: &budget{limit: maxHeldBytes}}, w: w}
	if err := q.takeForBody(gzipBytes); err != nil || w.last.IsZero() {
		t.Fatalf("while it is unzipped, the deadline is %v: %v", w.last, err)
	}
	if err := q.decoded(&api.WatchRequest{Table: "wind"}); err != nil || !w.last.IsZero() {
		t.Errorf("once it is a watch, the deadline is %v: %v", w.last, err)
	}
}
