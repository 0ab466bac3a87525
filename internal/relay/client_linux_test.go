package relay

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// rawClient returns a connection to a handler, which is served as a node's are.
func rawClient(t *testing.T, handler http.HandlerFunc) (_ net.Conn, start func()) {
	server := httptest.NewUnstartedServer(Receive(handler))
	server.Config.ConnContext = WithConn
	t.Cleanup(server.Close)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn, server.Start
}

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(conn, text); err != nil {
		t.Fatal(err)
	}
}

const rawWrite = "POST /write HTTP/1.1\r\nHost: node\r\nContent-Length: 7\r\n\r\nm f=1 1"

func TestOnlyARequestThatWaitedThroughALongPauseIsHeldUp(t *testing.T) {
	arrivals, held := &Arrivals{Now: time.Now}, make(chan bool, 1)
	conn, wake := rawClient(t, func(_ http.ResponseWriter, r *http.Request) { held <- arrivals.HeldUp(r) })
	arrivals.note(time.Now().Add(-5*time.Second), time.Now())
	send(t, conn, rawWrite)
	time.Sleep(2 * minPause)
	wake()
	if !<-held {
		t.Error("one that waited in its socket passes")
	}
	for seen, want := range map[sight]bool{
		{arrivals.stopped, true}: true, {arrivals.woke, true}: false, {arrivals.woke.Add(maxBacklog), false}: false,
	} {
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), sightKey{}, seen), http.MethodPost, "/write", nil)
		if arrivals.HeldUp(request) != want {
			t.Errorf("for %+v, want %v", seen, want)
		}
	}
}

// Only the handshake waits in the socket. The request follows it at once, though its client may have given up.
func TestARequestWhoseHandshakeWaitedThroughALongPauseIsHeldUp(t *testing.T) {
	arrivals, held := &Arrivals{Now: time.Now}, make(chan bool, 1)
	server := httptest.NewUnstartedServer(Receive(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { held <- arrivals.HeldUp(r) })))
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		arrivals.note(time.Now(), time.Now())
		for quiet := time.Duration(0); quiet < heldUp; time.Sleep(beat) {
			socket, _ := socketOf(WithConn(ctx, conn))
			quiet = socket.quiet
		}
		return WithConn(ctx, conn)
	}
	server.StartTLS()
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, http.NoBody)
	reply, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if !<-held {
		t.Error("it passes for one that has just been sent")
	}
}
