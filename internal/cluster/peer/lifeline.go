package peer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// A lifeline is an idle connection that stands beside a route, and closes the moment that the route's
// sender dies. The route itself stays open until the kernel has freed the sender's memory, which takes
// 100 ms and more with a large catalog. The receiver closes a route when one of its lifelines closes.
//
// The receiver offers lifelines, by naming the route in its answer to the handshake. That name is a
// secret between the two ends, so it is all that a lifeline needs to show.
const (
	lifeline    = Kind("lifeline")
	routeHeader = "Keelson-Route"
	// lifelinesPerRoute is two because one, at most, closes late (see hold).
	lifelinesPerRoute = 2
	// The receiver sends a byte at each lifelineBeat. A proxy would close a lifeline that stayed idle, and that
	// would pass for the sender's death.
	lifelineBeat = time.Second
)

// routes holds each accepted route that is open, as a *socket under its name.
type routes struct{ open sync.Map }

func (rs *routes) add(route *socket) (name string) {
	name = rand.Text()
	rs.open.Store(name, route)
	context.AfterFunc(route.open, func() { rs.open.Delete(name) })
	return name
}

func (rs *routes) serveLifeline(w http.ResponseWriter, r *http.Request) {
	found, _ := rs.open.Load(r.Header.Get(routeHeader))
	route, ok := found.(*socket)
	if !ok {
		http.Error(w, "no such route is open", http.StatusForbidden)
		return
	}
	line, err := hijack(w)
	if err != nil {
		return
	}
	defer line.Close()
	defer context.AfterFunc(route.open, line.Close)()
	if line.switchProtocols("") != nil {
		return
	}
	// One byte says that it is held. Until then its end means nothing: the handshake may have timed out.
	if _, err := line.reader.ReadByte(); err == nil {
		go beat(line)
		_, _ = line.reader.ReadByte() // Nothing more comes, so this returns when it closes.
		route.Close()
	}
}

// beat ends when the lifeline closes, or is full.
func beat(line *socket) {
	for machine.Sleep(line.open, lifelineBeat) && errors.Join(line.writer.WriteByte(0), line.Flush()) == nil {
		continue
	}
}

// openLifeline gives a route one lifeline, if it can. A route works without.
func (t TCP) openLifeline(route *socket, name string, from Identity, to roster.Member) error {
	header := from.header(to)
	header.Set(routeHeader, name)
	line, _, err := t.open(route.open, to, string(lifeline), header)
	if err != nil {
		return err
	}
	// Only this descriptor is closed. TLS would tell the other end.
	raw := line.raw
	if secure, ok := raw.(*tls.Conn); ok {
		raw = secure.NetConn()
	}
	defer raw.Close()
	tcp, ok := raw.(*net.TCPConn)
	if !ok {
		return errors.ErrUnsupported
	}
	if err := hold(route.open, tcp); err != nil {
		return err
	}
	return errors.Join(line.writer.WriteByte(0), line.Flush())
}
