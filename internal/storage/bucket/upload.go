package bucket

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// uploadLook is how often an upload's progress is counted.
const uploadLook = 50 * time.Millisecond

// followsUploads counts the bytes of a request's body as the other end takes them.
type followsUploads struct {
	s3.HTTPClient
	moved *atomic.Int64
}

func (c followsUploads) Do(r *http.Request) (*http.Response, error) {
	if r.ContentLength <= 0 {
		return c.HTTPClient.Do(r)
	}
	u, done := &upload{ReadCloser: r.Body, size: r.ContentLength}, make(chan struct{})
	defer close(done)
	defer time.AfterFunc(uploadLook, func() { u.follow(c.moved, done) }).Stop()
	r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: u.use}))
	r.Body = u
	return c.HTTPClient.Do(r)
}

// upload is a request's body, and the socket that carries it.
type upload struct {
	io.ReadCloser
	size   int64
	read   atomic.Int64
	socket atomic.Pointer[net.TCPConn]
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	u.read.Add(int64(n))
	return n, err
}

func (u *upload) use(got httptrace.GotConnInfo) {
	conn := got.Conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, _ := conn.(*net.TCPConn)
	u.socket.Store(socket)
}

// delivered leaves out what the socket still holds, which can be megabytes, and so many seconds of a narrow link.
func (u *upload) delivered() int64 {
	read := u.read.Load()
	if socket := u.socket.Load(); socket != nil {
		return read - unacknowledged(socket)
	}
	return read
}

// follow counts nothing of a body that was taken at once: that request is not slow for its bytes.
func (u *upload) follow(arrived *atomic.Int64, done <-chan struct{}) {
	looks := time.NewTicker(uploadLook)
	defer looks.Stop()
	for counted := int64(0); counted < u.size; {
		delivered := max(counted, u.delivered())
		if counted == 0 && delivered == u.size {
			return
		}
		arrived.Add(delivered - counted)
		counted = delivered
		select {
		case <-done:
			return
		case <-looks.C:
		}
	}
}
