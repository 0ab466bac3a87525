package fault

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Request is what a node asked of the bucket.
type Request struct {
	Node   string `json:"node"`
	Method string `json:"method"`
	// Key is empty for a listing and for a batch delete.
	Key         string `json:"key,omitempty"`
	IfMatch     string `json:"ifMatch,omitempty"`
	IfNoneMatch string `json:"ifNoneMatch,omitempty"`
	// Deletes holds the keys that a single or a batch delete names.
	Deletes []string `json:"deletes,omitempty"`
	Body    []byte   `json:"-"`
}

// Exchange is a request that reached the bucket, with the bucket's own answer. It took effect
// between Forwarded and Answered, which may be long after the node gave up on it.
type Exchange struct {
	Request
	Arrived, Forwarded, Answered time.Time
	// Status is zero if the bucket did not answer.
	Status int
	ETag   string
	// Length is the Content-Length of the answer.
	Length int64
}

// Effect is what a [BucketFault] does to a request.
type Effect int

// The effects.
const (
	// Reject answers with the fault's Status. The bucket never sees the request.
	Reject Effect = iota
	// Cut swallows the request and stays silent until the node gives up or the fault is lifted.
	Cut
	// LoseReply delivers the request and then drops the connection.
	LoseReply
	// Hold delivers the request once the fault is lifted, even if the node has given up or died.
	Hold
)

// BucketFault describes which requests fail, and how.
type BucketFault struct {
	// Node is empty to affect every node.
	Node string
	// Match is nil to affect every request. Calls to it are serialized.
	Match  func(Request) bool
	Effect Effect
	// Status is 403, 409, 500, 503 or 507, for Reject.
	Status int
}

// Injection is a fault in force.
type Injection struct {
	// Hit delivers the first request that the fault affects.
	Hit <-chan Request
	// Lift ends the fault and releases what it holds. It may be called more than once.
	Lift func()

	fault  BucketFault
	hit    chan Request
	lifted chan struct{}
}

// Latency is a log-normal distribution. The zero value adds nothing.
type Latency struct{ Median, P99 time.Duration }

func (l Latency) draw() time.Duration {
	const z99 = 2.326 // the 99th percentile of the standard normal distribution
	if l.Median <= 0 || l.P99 <= l.Median {
		return l.Median
	}
	sigma := math.Log(float64(l.P99)/float64(l.Median)) / z99
	return time.Duration(float64(l.Median) * math.Exp(sigma*rand.NormFloat64()))
}

// Bucket stands between the nodes and an S3 server that is addressed by path. It changes no
// header, not even Host, so signatures stay valid.
type Bucket struct {
	transport *http.Transport
	observe   func(Exchange)

	mu        sync.Mutex
	latency   Latency
	perMiB    time.Duration
	link      *rate.Limiter
	usesLink  func(Request) bool
	injected  []*Injection
	endpoints []*http.Server
}

// NewBucket returns a proxy with no endpoints. If observe is not nil it is called, concurrently,
// for each request that reaches the server, before the node sees the answer.
func NewBucket(observe func(Exchange)) *Bucket {
	return &Bucket{transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}, observe: observe}
}

// Endpoint returns a URL that the named node is to use in place of the S3 server's.
func (b *Bucket) Endpoint(node, serverURL string) (string, error) {
	upstream, err := url.Parse(serverURL)
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		r.RequestURI, r.URL.Scheme, r.URL.Host = "", upstream.Scheme, upstream.Host
		b.serve(node, w, r)
	})}
	go func() { _ = server.Serve(listener) }() // ends with Close
	b.mu.Lock()
	defer b.mu.Unlock()
	b.endpoints = append(b.endpoints, server)
	return "http://" + listener.Addr().String(), nil
}

// SetLatency delays every request: half on the way in and half on the way out.
func (b *Bucket) SetLatency(l Latency) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.latency = l
}

// Narrow limits each request to a number of bytes a second.
func (b *Bucket) Narrow(bytesPerSecond int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.perMiB = time.Second << 20 / time.Duration(bytesPerSecond)
}

// linkChunk is what one request sends in a turn on a shared link.
const linkChunk = 16 << 10

// ShareLink has the bodies of some requests share a number of bytes a second, in turns.
func (b *Bucket) ShareLink(bytesPerSecond int, uses func(Request) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.link, b.usesLink = rate.NewLimiter(rate.Limit(bytesPerSecond), 4*linkChunk), uses
}

// crossLink hangs up on a sender that leaves meanwhile. The rest of its body then takes no turn.
func (b *Bucket) crossLink(ctx context.Context, r Request) {
	b.mu.Lock()
	link, uses := b.link, b.usesLink
	b.mu.Unlock()
	if link == nil || !uses(r) {
		return
	}
	for chunk := range slices.Chunk(r.Body, linkChunk) {
		if link.WaitN(ctx, len(chunk)) != nil {
			hangUp()
		}
	}
}

func (b *Bucket) transmission(bytes int64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.perMiB * time.Duration(bytes) >> 20
}

// Inject puts a fault in force. Of several that match a request, the oldest applies.
func (b *Bucket) Inject(f BucketFault) *Injection {
	in := &Injection{fault: f, hit: make(chan Request, 1), lifted: make(chan struct{})}
	in.Hit = in.hit
	in.Lift = sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.injected = slices.DeleteFunc(b.injected, func(other *Injection) bool { return other == in })
		close(in.lifted)
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	b.injected = append(b.injected, in)
	return in
}

// Close lifts every fault and closes every endpoint.
func (b *Bucket) Close() {
	b.mu.Lock()
	injected := slices.Clone(b.injected)
	for _, server := range b.endpoints {
		server.Close()
	}
	b.mu.Unlock()
	for _, in := range injected {
		in.Lift()
	}
	b.transport.CloseIdleConnections()
}

// fate returns the fault that applies to a request, if any, and its latency.
func (b *Bucket) fate(r Request) (*Injection, time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, in := range b.injected {
		if f := in.fault; (f.Node == "" || f.Node == r.Node) && (f.Match == nil || f.Match(r)) {
			select {
			case in.hit <- r:
			default:
			}
			return in, b.latency.draw()
		}
	}
	return nil, b.latency.draw()
}

func (b *Bucket) serve(node string, w http.ResponseWriter, r *http.Request) {
	exchange := Exchange{Request: describe(node, r), Arrived: time.Now()}
	in, latency := b.fate(exchange.Request)
	time.Sleep(latency/2 + b.transmission(r.ContentLength))
	b.crossLink(r.Context(), exchange.Request)
	if in != nil {
		switch in.fault.Effect {
		case Reject:
			reject(w, in.fault.Status)
			return
		case Cut:
			select {
			case <-in.lifted:
			case <-r.Context().Done():
			}
			hangUp()
		case Hold:
			<-in.lifted
		}
	}
	reply, err := b.forward(r, exchange)
	if err != nil {
		hangUp()
	}
	defer reply.Body.Close()
	if in != nil && in.fault.Effect == LoseReply {
		hangUp()
	}
	time.Sleep(latency / 2)
	if r.Method == http.MethodGet {
		time.Sleep(b.transmission(reply.ContentLength))
	}
	maps.Copy(w.Header(), reply.Header)
	w.WriteHeader(reply.StatusCode)
	if _, err := io.Copy(w, reply.Body); err != nil {
		hangUp()
	}
}

// forward delivers a request whether or not its sender still waits, and reports the exchange.
func (b *Bucket) forward(r *http.Request, e Exchange) (*http.Response, error) {
	out := r.WithContext(context.WithoutCancel(r.Context()))
	out.Body = http.NoBody
	if len(e.Body) > 0 {
		out.Body = io.NopCloser(bytes.NewReader(e.Body))
	}
	e.Forwarded = time.Now()
	reply, err := b.transport.RoundTrip(out)
	e.Answered = time.Now()
	if err == nil {
		e.Status, e.ETag, e.Length = reply.StatusCode, reply.Header.Get("ETag"), reply.ContentLength
	}
	if b.observe != nil {
		b.observe(e)
	}
	return reply, err
}

// describe consumes the request's body.
func describe(node string, r *http.Request) Request {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		hangUp()
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	request := Request{
		Node: node, Method: r.Method, Key: key, Body: body,
		IfMatch: r.Header.Get("If-Match"), IfNoneMatch: r.Header.Get("If-None-Match"),
	}
	var batch struct {
		Keys []string `xml:"Object>Key"`
	}
	if r.Method == http.MethodDelete {
		request.Deletes = []string{key}
	} else if r.URL.Query().Has("delete") && xml.Unmarshal(body, &batch) == nil {
		request.Deletes = batch.Keys
	}
	return request
}

var errorCodes = map[int]string{
	http.StatusForbidden:           "AccessDenied",
	http.StatusConflict:            "ConditionalRequestConflict",
	http.StatusInternalServerError: "InternalError",
	http.StatusServiceUnavailable:  "SlowDown",
	http.StatusInsufficientStorage: "QuotaExceeded",
}

func reject(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>injected fault</Message></Error>", errorCodes[status])
}

// hangUp ends the current handler and drops its connection.
func hangUp() { panic(http.ErrAbortHandler) }
