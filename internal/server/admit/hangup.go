package admit

import (
	"context"
	"net"
	"net/http"
)

// watchHangUp returns a request whose context asks the socket whenever it is asked for its error. Over HTTP/1, net/http
// stops watching at the first byte behind a body. A write would then be saved long after its client had hung up.
func watchHangUp(r *http.Request) (_ *http.Request, stop context.CancelFunc) {
	ctx, end := context.WithCancel(r.Context())
	return r.WithContext(watched{ctx, end, visitorOf(connOf(r)).Conn}), end
}

type watched struct {
	context.Context
	end  context.CancelFunc
	conn net.Conn
}

func (w watched) Err() error {
	if w.Context.Err() == nil && hasHungUp(w.conn) {
		w.end()
	}
	return w.Context.Err()
}
