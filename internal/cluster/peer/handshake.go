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
	"strconv"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/timers"
	"github.com/tidewell-grid/keelson/internal/machine/names"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// PathPrefix is where a node's peer handler is mounted.
	PathPrefix = "/keelson.peer/"
	// protocol names the version of the handshake and of every frame.
	protocol = "keelson-peer/2"
)

// Credentials prove each node's role to the others.
type Credentials interface {
	ClientTLS() *tls.Config
	// Role returns the role in the certificate that the other end presented.
	Role(*tls.ConnectionState) (model.Role, error)
}

// TCP is the real Network.
type TCP struct {
	// Credentials is nil on loopback without TLS.
	Credentials Credentials
}

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, from Identity, to roster.Member, purpose Purpose) (Conn, error) {
	raw, err := t.connect(ctx, to)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", to.Name, err)
	}
	ctx, cancel := context.WithTimeout(ctx, timers.Handshake)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	reader, err := upgrade(raw, from, to, purpose)
	if !stop() || err != nil {
		raw.Close()
		return nil, fmt.Errorf("dial %s: %w", to.Name, errors.Join(err, ctx.Err()))
	}
	return newSocket(raw, reader), nil
}

func (t TCP) connect(ctx context.Context, to roster.Member) (net.Conn, error) {
	if t.Credentials == nil {
		return names.Dial(ctx, to.Address, timers.Handshake)
	}
	config := t.Credentials.ClientTLS().Clone()
	config.NextProtos = []string{"http/1.1"}
	raw, err := names.DialTLS(ctx, to.Address, timers.Handshake, config)
	if err != nil {
		return nil, err
	}
	if err := t.checkRole(new(raw.ConnectionState()), to.Role); err != nil {
		raw.Close()
		return nil, err
	}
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

func upgrade(raw net.Conn, from Identity, to roster.Member, purpose Purpose) (*bufio.Reader, error) {
	url := "http://" + to.Address + PathPrefix + string(purpose.Kind)
	if purpose.Kind == Snapshot {
		url += "?min=" + strconv.FormatUint(purpose.MinIndex, 10)
	}
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {protocol},
		"Keelson-Cluster": {from.Cluster}, "Keelson-Bucket": {from.Bucket}, "Keelson-To": {hex(to.ID)},
		"Keelson-From": {from.Name}, "Keelson-Id": {hex(from.ID)}, "Keelson-Boot": {hex(from.Boot)},
		"Keelson-Role": {string(from.Role)}, "Keelson-Address": {from.Address},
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

// Handler passes each call to serve, which returns when it is done with it. Mount it at PathPrefix.
func (t TCP) Handler(serve func(Call)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(httpCall{t, w, r}) })
}

type httpCall struct {
	network  TCP
	response http.ResponseWriter
	request  *http.Request
}

func (c httpCall) Purpose() Purpose {
	minIndex, _ := strconv.ParseUint(c.request.URL.Query().Get("min"), 10, 64) // Zero if it is absent.
	return Purpose{Kind(strings.TrimPrefix(c.request.URL.Path, PathPrefix)), minIndex}
}

func (c httpCall) Decline(why string) { http.Error(c.response, why, http.StatusServiceUnavailable) }

func (c httpCall) Accept(self Identity, roles ...model.Role) (Conn, Identity, error) {
	from, err := c.identify(self, roles)
	if err != nil {
		http.Error(c.response, err.Error(), http.StatusForbidden)
		return nil, from, err
	}
	raw, buffered, err := http.NewResponseController(c.response).Hijack()
	if err != nil {
		http.Error(c.response, "peers speak HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return nil, from, err
	}
	// The dialer sends nothing until it is answered, so the server's small buffer is empty.
	conn := newSocket(raw, bufio.NewReaderSize(buffered, bufferSize))
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	if err := errors.Join(raw.SetDeadline(time.Time{}), conn.Flush()); err != nil {
		conn.Close()
		return nil, from, err
	}
	return conn, from, nil
}

func (c httpCall) identify(self Identity, roles []model.Role) (Identity, error) {
	h := c.request.Header
	from := Identity{Boot: unhex(h.Get("Keelson-Boot")), Cluster: h.Get("Keelson-Cluster"), Member: roster.Member{
		ID: unhex(h.Get("Keelson-Id")), Name: h.Get("Keelson-From"),
		Role: model.Role(h.Get("Keelson-Role")), Address: h.Get("Keelson-Address"),
	}}
	from.Bucket, from.Certified = h.Get("Keelson-Bucket"), c.network.Credentials != nil
	from.Host, _, _ = net.SplitHostPort(c.request.RemoteAddr) // The server has formatted it.
	if h.Get("Upgrade") != protocol {
		return from, fmt.Errorf("%s speaks %s, not %.40q", self.Name, protocol, h.Get("Upgrade"))
	}
	if err := self.Admit(from, unhex(h.Get("Keelson-To")), roles...); err != nil {
		return from, err
	}
	return from, c.network.checkRole(c.request.TLS, from.Role)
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
