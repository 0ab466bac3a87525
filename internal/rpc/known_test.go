package rpc

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/known"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// far delays all that a server sends, by a round trip that writers allow each other.
type far struct{ net.Listener }

type farConn struct{ net.Conn }

func (l far) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return farConn{conn}, err
}

func (c farConn) Write(p []byte) (int, error) {
	time.Sleep(1200 * time.Millisecond)
	return c.Conn.Write(p)
}

func TestAClientsLongCallSurvivesALongLink(t *testing.T) {
	need.Long(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
		case <-time.After(20 * time.Second):
		}
	}))
	server.Listener, server.Config.Protocols = far{server.Listener}, new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil)
	reply, err := NewTransport(nil).RoundTrip(request)
	if err == nil {
		_ = reply.Body.Close()
	}
	known.Bug(t, err)
}
