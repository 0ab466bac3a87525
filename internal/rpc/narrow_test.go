package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
)

// narrow takes all that is written to it at once, as a socket does, and carries so many bits a second.
type narrow struct {
	far
	rate int
	free time.Time
}

func (c *narrow) Write(p []byte) (int, error) {
	for packet := range slices.Chunk(p, 1500) {
		c.delay = max(0, time.Until(c.free)) + time.Duration(8*len(packet))*time.Second/time.Duration(c.rate)
		c.free = time.Now().Add(c.delay)
		_, _ = c.far.Write(packet) // It never fails.
	}
	return len(p), nil
}

// sendOverNarrowLink sends a body that takes the link 20 s, in fake time. From freezesAt on, nothing that the server writes arrives.
func sendOverNarrowLink(t *testing.T, p patience, rate int, freezesAt time.Duration) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		listener, began := make(pipes), time.Now()
		server := &http.Server{
			Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReadFrameSize: FrameSize},
			Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }),
		}
		server.Protocols.SetUnencryptedHTTP2(true)
		go func() { _ = server.Serve(listener) }()
		transport := newTransport(nil, nil, p)
		transport.DialContext = p.watching(func(context.Context, string, string) (net.Conn, error) {
			near, other := net.Pipe()
			listener <- &far{Conn: other, freezes: began.Add(freezesAt)}
			return &narrow{rate: rate, far: far{Conn: near, freezes: began.Add(time.Hour)}}, nil
		})
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node", bytes.NewReader(make([]byte, 20*rate/8)))
		var reply *http.Response
		if reply, err = transport.RoundTrip(request); err == nil {
			_ = reply.Body.Close()
		}
		took = time.Since(began)
		_ = server.Close()
		time.Sleep(2 * time.Minute) // All that is under way ends.
	})
	return took, err
}

func TestAPingThatQueuesBehindABodyCutsNoConnection(t *testing.T) {
	for _, p := range []patience{ofClients, ofNodes} {
		if took, err := sendOverNarrowLink(t, p, 250_000, time.Hour); err != nil {
			t.Errorf("%v: after %v: %v", p, took, err)
		}
	}
}

func TestABodyPassesALinkThatNeedsSecondsForOneFrame(t *testing.T) {
	for _, p := range []patience{ofClients, ofNodes} {
		for _, rate := range []int{50_000, 25_000} {
			if took, err := sendOverNarrowLink(t, p, rate, time.Hour); err != nil {
				t.Errorf("%v at %d bit/s: after %v: %v", p, rate, took, err)
			}
		}
	}
}

func TestANodeThatFreezesDuringALongBodyIsLeftWithinTwoSeconds(t *testing.T) {
	for _, p := range []patience{ofClients, ofNodes} {
		for _, at := range []time.Duration{0, 5 * time.Second} {
			if took, err := sendOverNarrowLink(t, p, 250_000, at); err == nil || took < at || took > at+2*time.Second {
				t.Errorf("%v: with a freeze at %v it took %v, and got %v", p, at, took, err)
			}
		}
	}
}

func TestABodyPassesALinkOf15KilobitsASecond(t *testing.T) {
	_, err := sendOverNarrowLink(t, ofNodes, 15_000, time.Hour)
	known.Bug(t, err, "has not answered a ping")
}
