package rpc

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
)

// far delays all that is written to it.
type far struct {
	net.Conn
	delay time.Duration
	// before is closed once the last write has arrived.
	before chan struct{}
}

func (c *far) Write(p []byte) (int, error) {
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

// callOver makes a call that takes its server 20 s, in fake time.
func callOver(t *testing.T, roundTrip time.Duration) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipes)
		server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			time.Sleep(20 * time.Second)
		})}
		server.Protocols.SetUnencryptedHTTP2(true)
		go func() { _ = server.Serve(listener) }()
		transport := NewTransport(nil)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, other := net.Pipe()
			listener <- &far{Conn: other, delay: roundTrip}
			return near, nil
		}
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
	for _, roundTrip := range []time.Duration{1200 * time.Millisecond, timers.MaxRoundTrip} {
		if _, err := callOver(t, roundTrip); err != nil {
			t.Errorf("on a round trip of %v: %v", roundTrip, err)
		}
	}
}

func TestACallLeavesASilentNodeWithinTwoSeconds(t *testing.T) {
	if took, err := callOver(t, time.Hour); err == nil || took > 2*time.Second {
		t.Errorf("it took %v, and got %v", took, err)
	}
}
