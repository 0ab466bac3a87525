package engine

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/engine/internal/points"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// bufferBytes bounds the line protocol that a writer has taken and not yet answered.
	bufferBytes = 128 << 20
	// bodyTimeout keeps a stalled client from holding on to the buffer.
	bodyTimeout   = time.Minute
	writePatience = time.Second
)

var precisions = map[string]lineprotocol.Precision{
	"": lineprotocol.Nanosecond, "ns": lineprotocol.Nanosecond, "us": lineprotocol.Microsecond,
	"ms": lineprotocol.Millisecond, "s": lineprotocol.Second,
}

// ingest serves InfluxDB's write endpoint. A request is saved whole or not at all.
type ingest struct {
	catalog catalog
	buffer  *semaphore.Weighted
	cores   cores
	queue   *flushQueue
}

func newIngest(c catalog, objects uploader) *ingest {
	cores := quarterOfCores()
	return &ingest{c, semaphore.NewWeighted(bufferBytes), cores, newFlushQueue((&flusher{c, objects, cores}).flush)}
}

func (in *ingest) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // fails only on a closed connection
	if err := in.write(r); err != nil {
		// A client that is still sending would see a reset connection in place of the answer.
		_, _ = io.CopyN(io.Discard, r.Body, maxBodyBytes)
		writeError(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (in *ingest) write(r *http.Request) error {
	precision, ok := precisions[strings.ToLower(r.URL.Query().Get("precision"))]
	if !ok {
		return model.Refuse(model.Invalid, "precision %.20q is not one of ns, us, ms and s", r.URL.Query().Get("precision"))
	}
	if in.catalog.Overloaded() {
		return model.Refuse(model.Overloaded, "this writer is overloaded")
	}
	if in.catalog.Policy("").Stale {
		return errors.New("nothing was written: this writer has not caught up with a majority of the writers")
	}
	held := charge{budget: in.buffer}
	defer held.release()
	tables, err := in.parse(r, precision, &held)
	if err != nil || len(tables) == 0 {
		return err
	}
	return in.queue.save(r.Context(), tables, int(held.bytes))
}

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (in *ingest) parse(r *http.Request, precision lineprotocol.Precision, held *charge) (map[string]*points.Frame, error) {
	text := bodyBuffers.Get().(*bytes.Buffer)
	defer bodyBuffers.Put(text)
	text.Reset()
	if err := readBody(r, text, held); err != nil {
		return nil, err
	}
	parser := points.Parser{Precision: precision, Now: time.Now(), Admit: in.admit}
	waiting, cancel := patience(r.Context(), writePatience)
	defer cancel()
	return onCore(waiting, in.cores, func() (map[string]*points.Frame, error) { return parser.Parse(text.Bytes()) })
}

// admit judges expiry for each request by itself. The catalog judges whole files, so there an
// expired point would pass or fail by the company that it was flushed in.
func (in *ingest) admit(table string) (earliest int64, err error) {
	return in.catalog.Policy(table).Cutoff, model.ValidateTable(table)
}

// influxError is the body of InfluxDB's errors. Its official clients drop, without telling the
// caller, an error that says "unable to parse" or "partial write", so no message here does.
type influxError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Line    int    `json:"line,omitempty"`
}

// writeError answers 429 or 503 if a retry may succeed. Only a 503 can leave the outcome unknown.
func writeError(w http.ResponseWriter, err error) {
	status, reply := http.StatusServiceUnavailable, influxError{Code: "unavailable", Message: err.Error()}
	var reason model.Reason
	if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		reason = refusal.Reason
	}
	if line, ok := errors.AsType[*points.LineError](err); ok {
		reason, reply.Line = model.Invalid, line.Line
		reply.Message += "; nothing was written"
	}
	switch {
	case errors.Is(err, errTooLarge):
		status, reply.Code = http.StatusRequestEntityTooLarge, "request too large"
	case errors.Is(err, points.ErrExpired):
		status, reply.Code = http.StatusUnprocessableEntity, "unprocessable entity"
	case reason == model.Invalid && !errors.Is(err, errCommitRefused):
		status, reply.Code = http.StatusBadRequest, "invalid"
	case reason == model.Overloaded:
		status, reply.Code = http.StatusTooManyRequests, "too many requests"
	}
	if status >= http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, status, reply)
}

func writeJSON(w http.ResponseWriter, status int, reply any) {
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(reply) // fails only if the client has left
}
