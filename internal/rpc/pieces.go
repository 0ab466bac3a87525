package rpc

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pieceSize is the least of a body that a node acknowledges. A link of 25 kbit/s carries it before the node counts as silent.
	pieceSize = 4 << 10
	// A link is quick if it carries a whole frame in quickFrame.
	quickFrame = Silence / 10
)

// Transport sends a body in small frames, since a node says nothing until it has a whole one. Those cost
// both ends more, so it does without once the link to a node has proved quick.
type Transport struct {
	*http.Transport
	// quick has a key for each host whose last long body arrived quickly.
	quick sync.Map
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	size, sent, began := pieceSize, new(atomic.Int64), time.Now()
	if _, quick := t.quick.Load(r.URL.Host); quick {
		size = FrameSize
	}
	inPieces := func(body io.ReadCloser) io.ReadCloser {
		if sent.Store(0); body == nil || body == http.NoBody {
			return body
		}
		return pieces{body, size, sent}
	}
	cut := *r
	if cut.Body = inPieces(r.Body); r.GetBody != nil {
		cut.GetBody = func() (io.ReadCloser, error) {
			body, err := r.GetBody()
			return inPieces(body), err
		}
	}
	response, err := t.Transport.RoundTrip(&cut)
	switch frames := time.Duration(sent.Load() / FrameSize); {
	case frames == 0:
	case err != nil || time.Since(began) > frames*quickFrame:
		t.quick.Delete(r.URL.Host)
	case response.StatusCode < http.StatusMultipleChoices: // A refusal may have come before the body arrived.
		t.quick.Store(r.URL.Host, nil)
	}
	return response, err
}

// pieces relies on net/http, which makes a frame of each read.
type pieces struct {
	io.ReadCloser
	size int
	sent *atomic.Int64
}

func (b pieces) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), b.size)])
	b.sent.Add(int64(n))
	return n, err
}
