package rpc

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// far delays all that is written to it.
type far struct {
	net.Conn
	delay   time.Duration
	freezes time.Time
	// before is closed once the last write has arrived.
	before chan struct{}
}

func (c *far) Write(p []byte) (int, error) {
	if !time.Now().Before(c.freezes) {
		return len(p), nil
	}
	sent, before, done := bytes.Clone(p), c.before, make(chan struct{})
	c.before = done
	time.AfterFunc(c.delay, func() {
		if before != nil {
			<-before
		}
		_, _ = c.Conn.Write(sent) // The reader sees any failure.
		close(done)
	})
	return len(p), nil
}

// pipes is a listener whose connections are handed to it.
type pipes chan net.Conn

func (l pipes) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipes) Close() error   { close(l); return nil }
func (l pipes) Addr() net.Addr { return &net.UnixAddr{} }

// callOver makes a call that takes its server 20 s, in fake time. From freezesAt on, nothing that the server writes arrives.
func callOver(t *testing.T, dialing, roundTrip, freezesAt time.Duration) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipes)
		server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			time.Sleep(20 * time.Second)
		})}
		server.Protocols.SetUnencryptedHTTP2(true)
		go func() { _ = server.Serve(listener) }()
		transport := NewTransport(nil)
		transport.DialContext = ofClients.watching(func(context.Context, string, string) (net.Conn, error) {
			time.Sleep(dialing)
			near, other := net.Pipe()
			listener <- &far{Conn: other, delay: roundTrip, freezes: time.Now().Add(freezesAt)}
			return near, nil
		})
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node", nil)
		began := time.Now()
		var reply *http.Response
		if reply, err = transport.RoundTrip(request); err == nil {
			_ = reply.Body.Close()
		}
		took = time.Since(began)
		_ = server.Close()
		time.Sleep(time.Minute + roundTrip) // All that is under way ends.
	})
	return took, err
}

func TestAClientsLongCallSurvivesALongLink(t *testing.T) {
	// Behind a proxy the dial takes no time.
	for roundTrip, dialing := range map[time.Duration]time.Duration{1200 * time.Millisecond: 0, timers.MaxRoundTrip: timers.MaxRoundTrip} {
		if _, err := callOver(t, dialing, roundTrip, time.Hour); err != nil {
			t.Errorf("on a round trip of %v: %v", roundTrip, err)
		}
	}
}

func TestACallSoonLeavesANearNodeThatFreezes(t *testing.T) {
	const roundTrip = time.Millisecond
	for _, at := range []time.Duration{0, 3 * time.Second} {
		if took, err := callOver(t, 0, roundTrip, at); err == nil || took > at+roundTrip+1500*time.Millisecond {
			t.Errorf("with a freeze at %v it took %v, and got %v", at, took, err)
		}
	}
}
