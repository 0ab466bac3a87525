package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/machine/names"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/timers"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// PathPrefix is where a node's peer handler is mounted.
	PathPrefix = "/keelson.peer/"
	// protocol names the version of the handshake and of every frame.
	protocol = "keelson-peer/2"
	// placeHeader is in the answer to a call.
	placeHeader = "Keelson-Place"
)

// Credentials prove each node's role to the others.
type Credentials interface {
	LinkTLS() *tls.Config
	// Role returns the role in the certificate that the other end presented.
	Role(*tls.ConnectionState) (model.Role, error)
}

// TCP is the real Network.
type TCP struct {
	// Credentials is nil on loopback without TLS.
	Credentials Credentials
	// Budget has the memory for the long frames that its Handler takes from learners. It defaults to a modest one.
	Budget *budget.Budget
}

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, from Identity, to roster.Member, purpose Purpose) (Conn, error) {
	path := string(purpose.Kind)
	if purpose.Kind == Snapshot {
		path += fmt.Sprintf("?min=%d&bytes=%d", purpose.MinIndex, purpose.MaxBytes)
	}
	conn, answer, err := t.open(ctx, to, path, from.header(to))
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", to.Name, err)
	}
	conn.place = answer.Get(placeHeader)
	if name := answer.Get(routeHeader); name != "" && canHold {
		for range lifelinesPerRoute {
			go func() { _ = t.openLifeline(conn, name, from, to) }() // Without it, a crash is noticed later.
		}
	}
	return conn, nil
}

// open makes a connection, and returns it with the header of the other end's answer.
func (t TCP) open(ctx context.Context, to roster.Member, path string, header http.Header) (*socket, http.Header, error) {
	raw, err := t.connect(ctx, to)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timers.Handshake)
	defer cancel()
	conn := newSocket(raw, bufio.NewReaderSize(raw, bufferSize))
	stop := context.AfterFunc(ctx, conn.Close)
	answer, err := conn.upgrade("http://"+to.Address+PathPrefix+path, header)
	if !stop() || err != nil {
		conn.Close()
		return nil, nil, errors.Join(err, ctx.Err())
	}
	return conn, answer, nil
}

func (t TCP) connect(ctx context.Context, to roster.Member) (net.Conn, error) {
	if t.Credentials == nil {
		return names.Dial(ctx, to.Address, timers.Handshake)
	}
	config := t.Credentials.LinkTLS().Clone()
	config.NextProtos = []string{"http/1.1"}
	raw, err := names.DialTLS(ctx, to.Address, timers.Handshake, config)
	if err != nil {
		return nil, err
	}
	if err := t.checkRole(new(raw.ConnectionState()), to.Role); err != nil {
		raw.Close()
		return nil, err
	}
	names.Recheck(raw, config)
	return raw, nil
}

func (t TCP) checkRole(state *tls.ConnectionState, claimed model.Role) error {
	if t.Credentials == nil {
		return nil
	}
	role, err := t.Credentials.Role(state)
	if err == nil && role != claimed {
		return fmt.Errorf("a %s's credential cannot act as a %s", role, claimed)
	}
	return err
}

func (id Identity) header(to roster.Member) http.Header {
	return http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {protocol},
		"Keelson-Cluster": {id.Cluster}, "Keelson-Bucket": {id.Bucket}, "Keelson-To": {hex(to.ID)},
		"Keelson-From": {id.Name}, "Keelson-Id": {hex(id.ID)}, "Keelson-Boot": {hex(id.Boot)},
		"Keelson-Role": {string(id.Role)}, "Keelson-Address": {id.Address}, "Keelson-Level": {hex(uint64(id.Level))},
	}
}

func (c *socket) upgrade(url string, header http.Header) (http.Header, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = header
	if err := request.Write(c.raw); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		why := strings.TrimSpace(string(body))
		if response.StatusCode == http.StatusForbidden {
			return nil, &Rejection{why}
		}
		return nil, errors.New(why)
	}
	return response.Header, nil
}

// Handler passes each call to serve, which returns when it is done with it. Mount it at PathPrefix.
func (t TCP) Handler(serve func(Call)) http.Handler {
	accepted, memory := new(routes), cmp.Or(t.Budget, budget.New(budget.Config{}))
	frames := map[model.Role]model.Memory{model.Reader: memory.Memory(budget.ReaderFrames), model.Compactor: memory.Memory(budget.CompactorFrames)}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if call := (httpCall{t, accepted, frames, w, r}); call.Purpose().Kind == lifeline {
			accepted.serveLifeline(w, r)
		} else {
			serve(call)
		}
	})
}

type httpCall struct {
	network  TCP
	routes   *routes
	frames   map[model.Role]model.Memory
	response http.ResponseWriter
	request  *http.Request
}

func (c httpCall) Purpose() Purpose {
	minIndex, _ := strconv.ParseUint(c.request.URL.Query().Get("min"), 10, 64) // Zero if it is absent.
	maxBytes, _ := strconv.ParseUint(c.request.URL.Query().Get("bytes"), 10, 64)
	return Purpose{Kind(strings.TrimPrefix(c.request.URL.Path, PathPrefix)), minIndex, maxBytes}
}

func (c httpCall) Decline(why string) { http.Error(c.response, why, http.StatusServiceUnavailable) }

func (c httpCall) Accept(self Identity, roles ...model.Role) (Conn, Identity, error) {
	from, err := c.identify(self, roles)
	if err != nil {
		http.Error(c.response, err.Error(), http.StatusForbidden)
		return nil, from, err
	}
	conn, err := hijack(c.response)
	if err != nil {
		return nil, from, err
	}
	conn.learners = c.frames[from.Role]
	offer := placeHeader + ": " + self.Place + "\r\n"
	if kind := c.Purpose().Kind; kind == Control || kind == Data {
		offer += routeHeader + ": " + c.routes.add(conn) + "\r\n"
	}
	if err := conn.switchProtocols(offer); err != nil {
		conn.Close()
		return nil, from, err
	}
	return conn, from, nil
}

func hijack(w http.ResponseWriter) (*socket, error) {
	raw, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "peers speak HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return nil, err
	}
	// The dialer sends nothing until it is answered, so the server's small buffer is empty.
	return newSocket(raw, bufio.NewReaderSize(buffered, bufferSize)), nil
}

// switchProtocols ends a handshake, with any further lines of header.
func (c *socket) switchProtocols(lines string) error {
	_, _ = io.WriteString(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n"+lines+"\r\n")
	return errors.Join(c.raw.SetDeadline(time.Time{}), c.Flush())
}

func (c httpCall) identify(self Identity, roles []model.Role) (Identity, error) {
	h := c.request.Header
	from := Identity{Boot: unhex(h.Get("Keelson-Boot")), Cluster: h.Get("Keelson-Cluster"), Member: roster.Member{
		ID: unhex(h.Get("Keelson-Id")), Name: h.Get("Keelson-From"),
		Role: model.Role(h.Get("Keelson-Role")), Address: h.Get("Keelson-Address"),
	}}
	from.Bucket, from.Certified = h.Get("Keelson-Bucket"), c.network.Credentials != nil
	from.Level = level.Level(unhex(h.Get("Keelson-Level")))
	from.Source = sourceOf(c.request)
	if h.Get("Upgrade") != protocol {
		return from, fmt.Errorf("%s speaks %s, not %.40q", self.Name, protocol, h.Get("Upgrade"))
	}
	if err := self.Admit(from, unhex(h.Get("Keelson-To")), roles...); err != nil {
		return from, err
	}
	return from, c.network.checkRole(c.request.TLS, from.Role)
}

func sourceOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // The server has formatted it.
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
		return host
	}
	return r.TLS.PeerCertificates[0].Subject.CommonName + " " + host
}

func hex(n uint64) string { return strconv.FormatUint(n, 16) }

// unhex returns zero, which is no id, for anything malformed.
func unhex(s string) uint64 {
	n, err := strconv.ParseUint(s, 16, 64)
	if err != nil {
		return 0
	}
	return n
}
