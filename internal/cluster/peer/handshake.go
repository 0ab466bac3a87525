// Package peer carries messages between nodes. A connection opens as an HTTP upgrade on the node's
// one address, which settles who is at each end, and then carries length-prefixed frames.
package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// PathPrefix is where a node's peer handler is mounted.
	PathPrefix = "/keelson.peer/"
	// protocol names the version of the handshake and of every frame.
	protocol         = "keelson-peer/2"
	handshakeTimeout = 2 * time.Second
)

// Credentials prove each node's role to the others.
type Credentials interface {
	ClientTLS() *tls.Config
	// Role returns the role in the certificate that the other end presented.
	Role(*tls.ConnectionState) (model.Role, error)
}

// Identity is who is at one end of a connection.
type Identity struct {
	roster.Member
	// Boot tells one process from another with the same id.
	Boot uint64
	// Cluster names the cluster and its epoch.
	Cluster string
	// Certified is set on a caller whose certificate proved its role.
	Certified bool
}

// Endpoint is this node's end of its connections.
type Endpoint struct {
	Self Identity
	// Credentials is nil on loopback without TLS.
	Credentials Credentials
}

// Dial opens a connection for the named purpose.
func (e Endpoint) Dial(ctx context.Context, to roster.Member, purpose string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := e.connect(ctx, to)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", to.Name, err)
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	reader, err := e.upgrade(raw, to, purpose)
	if !stop() || err != nil {
		raw.Close()
		return nil, fmt.Errorf("dial %s: %w", to.Name, errors.Join(err, ctx.Err()))
	}
	return newConn(raw, reader), nil
}

func (e Endpoint) connect(ctx context.Context, to roster.Member) (net.Conn, error) {
	if e.Credentials == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", to.Address)
	}
	config := e.Credentials.ClientTLS().Clone()
	config.NextProtos = []string{"http/1.1"}
	raw, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	if err := e.checkRole(new(raw.(*tls.Conn).ConnectionState()), to.Role); err != nil {
		raw.Close()
		return nil, err
	}
	return raw, nil
}

func (e Endpoint) checkRole(state *tls.ConnectionState, claimed model.Role) error {
	if e.Credentials == nil {
		return nil
	}
	role, err := e.Credentials.Role(state)
	if err == nil && role != claimed {
		return fmt.Errorf("a %s's credential cannot act as a %s", role, claimed)
	}
	return err
}

func (e Endpoint) upgrade(raw net.Conn, to roster.Member, purpose string) (*bufio.Reader, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+to.Address+PathPrefix+purpose, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {protocol},
		"Keelson-Cluster": {e.Self.Cluster}, "Keelson-To": {hex(to.ID)},
		"Keelson-From": {e.Self.Name}, "Keelson-Id": {hex(e.Self.ID)}, "Keelson-Boot": {hex(e.Self.Boot)},
		"Keelson-Role": {string(e.Self.Role)}, "Keelson-Address": {e.Self.Address},
	}
	if err := request.Write(raw); err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(raw, bufferSize)
	response, err := http.ReadResponse(reader, request)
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
	return reader, nil
}

// Rejection is a peer's reason for not taking a connection, when trying again will not help.
type Rejection struct{ Reason string }

func (r *Rejection) Error() string { return "rejected: " + r.Reason }

// Purpose returns what a connection is being opened for.
func Purpose(r *http.Request) string { return strings.TrimPrefix(r.URL.Path, PathPrefix) }

// Accept takes a connection from a node of this cluster that has one of the roles. On an error it
// has answered the request with the reason.
func (e Endpoint) Accept(w http.ResponseWriter, r *http.Request, roles ...model.Role) (*Conn, Identity, error) {
	from, err := e.identify(r, roles)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return nil, from, err
	}
	raw, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "peers speak HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return nil, from, err
	}
	// The dialer sends nothing until it is answered, so the server's small buffer is empty.
	conn := newConn(raw, bufio.NewReaderSize(buffered, bufferSize))
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	if err := errors.Join(raw.SetDeadline(time.Time{}), conn.Flush()); err != nil {
		conn.Close()
		return nil, from, err
	}
	return conn, from, nil
}

func (e Endpoint) identify(r *http.Request, roles []model.Role) (Identity, error) {
	h := r.Header
	from := Identity{Boot: unhex(h.Get("Keelson-Boot")), Cluster: h.Get("Keelson-Cluster"), Member: roster.Member{
		ID: unhex(h.Get("Keelson-Id")), Name: h.Get("Keelson-From"),
		Role: model.Role(h.Get("Keelson-Role")), Address: h.Get("Keelson-Address"),
	}}
	from.Certified = e.Credentials != nil
	switch {
	case h.Get("Upgrade") != protocol:
		return from, fmt.Errorf("%s speaks %s, not %.40q", e.Self.Name, protocol, h.Get("Upgrade"))
	case from.Cluster != e.Self.Cluster:
		return from, fmt.Errorf("%s belongs to another cluster or epoch", e.Self.Name)
	case unhex(h.Get("Keelson-To")) != e.Self.ID:
		return from, fmt.Errorf("this is %s, under another id", e.Self.Name)
	case from.Boot == 0:
		return from, errors.New("the handshake names no boot")
	case !slices.Contains(roles, from.Role):
		return from, fmt.Errorf("a %.20s may not open this connection", from.Role)
	}
	return from, errors.Join(from.Validate(), e.checkRole(r.TLS, from.Role))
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
