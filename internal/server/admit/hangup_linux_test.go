package admit

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/tidewell-grid/keelson/model"
)

func TestAWriteSeesAHangUpBehindFurtherBytes(t *testing.T) {
	r, arrived := assemble(t), make(chan context.Context)
	ingest := func(*http.Request) model.Right { return model.IngestRight }
	server := r.NewServer(r.Track(ingest, http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
		_, _ = io.Copy(io.Discard, req.Body)
		arrived <- req.Context()
		<-t.Context().Done()
	})))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	go func() { _ = server.Serve(r.Listener(listener)) }()
	defer server.Close()

	conn, err := net.Dial("tcp", listener.Addr().String())
	r.check(err)
	_, err = io.WriteString(conn, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx")
	r.check(err)
	client := <-arrived
	_, err = io.WriteString(conn, "\r\n")
	r.check(err)
	r.check(client.Err())
	r.check(conn.Close())
	r.await("the hang-up is seen", func() bool { return client.Err() != nil })
}
