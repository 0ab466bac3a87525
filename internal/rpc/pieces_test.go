package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// gauged notes the longest read of a body.
type gauged struct {
	io.Reader
	longest int
}

func (g *gauged) Read(p []byte) (int, error) {
	n, err := g.Reader.Read(p)
	g.longest = max(g.longest, n)
	return n, err
}

func TestFramesAreSmallUnlessTheLastLongBodyArrivedQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipes)
		server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch _, _ = io.Copy(io.Discard, r.Body); r.URL.Path {
			case "/slow":
				time.Sleep(time.Second)
			case "/refused":
				w.WriteHeader(http.StatusUnauthorized)
			}
		})}
		server.Protocols.SetUnencryptedHTTP2(true)
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		transport := newTransport(nil, nil, ofClients)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, other := net.Pipe()
			listener <- other
			return near, nil
		}
		for i, c := range []struct {
			url  string
			size int
		}{{"a/refused", pieceSize}, {"a/", pieceSize}, {"b/", pieceSize}, {"a/slow", FrameSize}, {"a/", pieceSize}} {
			body := &gauged{Reader: bytes.NewReader(make([]byte, 2*FrameSize))}
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+c.url, body)
			reply, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			if reply.Body.Close(); body.longest != c.size {
				t.Errorf("request %d has frames of %d bytes, not %d", i, body.longest, c.size)
			}
		}
	})
}
