package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

// maxWait is the age past which no request is passed on. Not every writer's handler asks for the age.
const maxWait = 10 * time.Second

// Forward returns a handler that passes any request on to a writer, as it arrives. The writer sees a
// caller that hangs up. Without credentials, give nil.
func Forward(node *service.Service, arrivals *Arrivals, credentials *identity.Credentials) http.Handler {
	f := &forwarder{node: node, arrivals: arrivals, scheme: "http", transport: Within(node, transportToWriters(node, nil))}
	if credentials != nil {
		f.scheme, f.transport = "https", Within(node, transportToWriters(node, credentials.WriterTLS()))
	}
	return &httputil.ReverseProxy{Rewrite: rewrite, Transport: f, ErrorHandler: f.fail}
}

// rewrite restores the malformed parameters that the proxy has dropped, so that the writer can refuse them. It declines
// an offer of another protocol, such as h2c. HTTP/2, which the writers are called by, forbids one.
func rewrite(r *httputil.ProxyRequest) {
	r.Out.URL.RawQuery = r.In.URL.RawQuery
	r.Out.Header.Del("Connection")
	r.Out.Header.Del("Upgrade")
}

type forwarder struct {
	node      *service.Service
	arrivals  *Arrivals
	scheme    string
	transport http.RoundTripper
}

// RoundTrip tries the writers until one takes the request. The body is read only then.
func (f *forwarder) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.Header.Get(rpc.FromHeader) != "":
		return nil, errors.New("it has been passed on already")
	case f.scheme == "https" && r.Header.Get("Authorization") == "":
		return nil, errors.New("a certificate proves nothing beyond its own connection: use a token, or call a writer")
	}
	if r.Body == nil { // The frames carry the request's age, so an empty body is framed too.
		r.Body = http.NoBody
	}
	over, end := context.WithCancel(r.Context())
	defer end()
	began, questions, failure := time.Now(), questionsTo(r), errors.New("it knows of no writer yet")
	for _, writer := range writersOf(f.node) {
		attempt := r.Clone(r.Context())
		attempt.URL.Scheme, attempt.URL.Host, attempt.Host = f.scheme, writer.Address, ""
		attempt.Header.Set(rpc.FromHeader, f.node.Status().Self.Name)
		attempt.Header.Del(framedHeader)
		body := vouchedBody{f, r, http.Header{arrivedTrailer: nil}, new(atomic.Bool), &holdUp{since: began}, lagOf(f.node)}
		attempt.Header.Set(lagHeader, body.lag.String())
		attempt.ContentLength, attempt.Trailer, attempt.Body = -1, nil, &answeringBody{body: body, questions: questions, over: over, end: end}
		attempt.Header.Set(framedHeader, strconv.FormatInt(r.ContentLength, 10))
		holdBack(attempt, body.begun)
		response, err := f.transport.RoundTrip(attempt)
		if refusal := api.RefusalIn(err); refusal == nil || refusal.Reason != model.Unreachable || hopeless(f.node, began, err) {
			return response, err
		}
		failure = err
	}
	return nil, failure
}

// holdBack keeps a body unread until the writer asks for it. One that is stopping turns away the streams that cross its
// farewell, and net/http can then still send the request elsewhere.
func holdBack(attempt *http.Request, begun *atomic.Bool) {
	attempt.Header.Set("Expect", "100-continue")
	attempt.GetBody = func() (io.ReadCloser, error) {
		if begun.Load() {
			return nil, errors.New("the writer went away while it was being sent")
		}
		return attempt.Body, nil
	}
}

// vouchedBody ends only for a client that is still there, and then tells the writer when its request arrived.
// A node that wakes from a pause finds requests whose clients left long ago.
type vouchedBody struct {
	*forwarder
	request *http.Request
	trailer http.Header
	begun   *atomic.Bool
	held    *holdUp
	// lag is what the writer was told of this node's clock.
	lag time.Duration
}

// holdUp is about how long a request has waited for a writer to ask for its body. Its client's patience ran meanwhile.
type holdUp struct {
	since  time.Time
	lasted time.Duration
}

func (b vouchedBody) Read(p []byte) (int, error) {
	if !b.begun.Swap(true) {
		b.held.lasted = time.Since(b.held.since).Round(minPause)
	}
	n, err := b.request.Body.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	arrived := b.arrivals.Arrived(b.request)
	if policy := b.node.Policy(""); policy.Stale || b.arrivals.Now().Sub(arrived) > maxWait {
		return 0, errors.New("it has been out of touch with the writers, and cannot tell how old the request is" + policy.StaleNote)
	}
	caughtUp := max(0, b.lag-lagOf(b.node))
	b.trailer.Set(arrivedTrailer, strconv.FormatInt(arrived.Add(-b.held.lasted-caughtUp).UnixNano(), 10))
	return n, cmp.Or(b.unwanted(), err)
}

// unwanted returns an error if the client has left, or may have given up.
func (b vouchedBody) unwanted() error {
	if b.arrivals.HeldUp(b.request) {
		return errors.New("the request has waited through a pause of this node, and its client may have given it up")
	}
	return b.request.Context().Err()
}

// fail answers 503, after which clients keep what they sent and try again.
func (f *forwarder) fail(w http.ResponseWriter, _ *http.Request, err error) {
	message := "this node is not a writer, and could not pass the request to one: " + err.Error()
	nameWriters(w, f.node)
	w.Header().Set("Retry-After", "1")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": "unavailable", "message": message, "error": message}) // fails only if the client has left
}
