package server

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/server/servertest"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

func TestARequestIsChargedForWhatItDecodesTo(t *testing.T) {
	t.Parallel()
	r := start(t)
	adder(r.gate.Requests)(r.gate.Requests.Limit() - 4<<20)
	batchOf := func(changes, files int) error {
		batch := &api.CommitBatchRequest{}
		for range changes {
			batch.Changes = append(batch.Changes, api.CommitRequestOf(servertest.Adding("wind", files)))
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
		change := servertest.Adding("wind", 40)
		for i := range change.Add {
			change.Add[i].Meta = make([]byte, 115)
		}
		batch.Changes = append(batch.Changes, api.CommitRequestOf(change))
	}
	if size := proto.Size(batch); size < admit.MaxRequestBytes*9/10 {
		t.Fatalf("the batch has only %d bytes", size)
	}
	if memory := admit.MemoryOf(batch) + maxBatchChanges*changeBytes; memory > admit.MaxHeldBytes {
		t.Errorf("it is charged %d MiB", memory>>20)
	}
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
	if held := r.gate.Requests.Held() + r.gate.Reads.Held(); response.Header.Get(api.WatchingHeader) == "" || held > admit.SmallRequestBytes {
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
	adder(r.gate.Reads)(r.gate.Reads.Limit())
	r.expect(http.DefaultClient, r.request(api.CatalogServiceListTablesProcedure, strings.NewReader("{}"+strings.Repeat(" ", admit.SmallRequestBytes))), http.StatusTooManyRequests)
	changesAndStatusPass()

	r.gate.InFlight.Add(admit.MaxInFlight - admit.KeptForChanges)
	defer r.gate.InFlight.Add(admit.KeptForChanges - admit.MaxInFlight)
	r.expect(http.DefaultClient, r.request(api.CatalogServiceListTablesProcedure, strings.NewReader("{}")), http.StatusTooManyRequests)
	changesAndStatusPass()
}

func TestAFullNodeAnswersPointsWith503(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.Handle("/write", model.IngestRight, http.NotFoundHandler())
	r.gate.InFlight.Add(admit.MaxInFlight)
	defer r.gate.InFlight.Add(-admit.MaxInFlight)
	r.expect(http.DefaultClient, r.request("/write", strings.NewReader("wind kw=1")), http.StatusServiceUnavailable)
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
	r := startWith(t, roster.Found("test", 1, servertest.Founder, 1), func(cfg *Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError}))
	})
	r.Handle("/faulty", model.ReadRight, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	for _, client := range []*http.Client{http.DefaultClient, servertest.H2C(t, 0)} {
		if response, err := client.Do(r.request("/faulty", strings.NewReader("{}"))); err == nil {
			response.Body.Close()
		}
		r.await("the panic is logged", func() bool { return len(logged) > 0 && strings.Contains(<-logged, "a bug") })
	}
}
