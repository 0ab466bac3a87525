// Package client talks to a Keelson cluster through any of its nodes.
//
// A call goes to the node that last answered and moves on when that node is dead, frozen or cut off.
// Once a writer has answered a commit, calls go to the leader, if its advertised address is among the URLs.
// A change also goes on to the writers, if a reader or compactor cannot take it and names them.
// It is retried with its id, so it applies once, and it ends in one of three ways:
//
//   - no error: it is saved;
//   - an error that wraps a *model.Refusal: no attempt of this call was applied;
//   - any other error: the outcome is unknown. Call again with the same id to learn it.
package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

// base is the URL of every request, until the router replaces its host with that of the attempt's node.
const base = "http://keelson"

// Config says where the cluster is and who calls.
type Config struct {
	// URLs are nodes of one cluster, in order of preference. A bare host:port is allowed.
	URLs []string
	// Credentials is a directory that holds the cluster's ca.crt and, unless Token is set, the
	// caller's tls.crt and tls.key. It is read again when it changes.
	Credentials string
	// TLS is used in place of Credentials by a caller that holds its certificates itself.
	TLS *tls.Config
	// Token is sent as a bearer token.
	Token string
}

// Client is safe for concurrent use. Share one: concurrent commits travel together.
type Client struct {
	// The unary calls of these services retry as Commit does, and return a *connect.Error.
	Cluster     api.ClusterServiceClient
	Maintenance api.MaintenanceServiceClient
	Query       api.QueryServiceClient
	Recovery    api.RecoveryServiceClient
	Usage       api.UsageServiceClient

	catalog   api.CatalogServiceClient
	adoption  api.AdoptionServiceClient
	transport identity.Transport
	routed    *router
	// given holds the nodes of Config.URLs. Changes go to the same route, until a node names the writers.
	given   *route
	changes atomic.Pointer[route]
	waiting waitingTables
	// lastWrite is how long the last answer to a write of lines took. On a narrow link, the next needs as long.
	lastWrite atomic.Int64
}

// New returns a client. It connects on first use.
func New(cfg Config) (*Client, error) {
	if len(cfg.URLs) == 0 {
		return nil, errors.New("no node URL given")
	}
	build := func(config *tls.Config) identity.Transport { return rpc.NewTransport(config) }
	c := &Client{given: &route{}, transport: build(cfg.TLS)}
	if cfg.Credentials != "" {
		credentials, err := identity.Load(cfg.Credentials)
		if err != nil {
			return nil, err
		}
		c.transport = credentials.Transport(build)
	}
	routed := &router{c.transport, strings.TrimSpace(cfg.Token), c.addWriters}
	c.routed = routed
	// Nodes are near, and gzip would cost more time than it saves.
	plain := connect.WithAcceptCompression("gzip", nil, nil)
	retrying := connect.WithInterceptors(connect.UnaryInterceptorFunc(c.retrying))
	c.Cluster = api.NewClusterServiceClient(routed, base, plain, retrying)
	c.Maintenance = api.NewMaintenanceServiceClient(routed, base, plain, retrying)
	c.Query = api.NewQueryServiceClient(routed, base, plain, retrying)
	c.Recovery = api.NewRecoveryServiceClient(routed, base, plain, retrying)
	c.Usage = api.NewUsageServiceClient(routed, base, plain, retrying)
	c.catalog = api.NewCatalogServiceClient(routed, base, plain)
	c.adoption = api.NewAdoptionServiceClient(routed, base, plain)
	for _, text := range cfg.URLs {
		u, err := parseURL(text, cfg.TLS != nil || cfg.Credentials != "")
		if err != nil {
			return nil, err
		}
		c.given.nodes = append(c.given.nodes, &node{url: u, catalog: c.catalog})
	}
	c.changes.Store(c.given)
	return c, nil
}

// Close releases the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func parseURL(text string, secure bool) (*url.URL, error) {
	full := strings.TrimSpace(text)
	switch {
	case strings.Contains(full, "://"):
	case secure:
		full = "https://" + full
	default:
		full = "http://" + full
	}
	u, err := url.Parse(full)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" || strings.Trim(u.Path, "/") != "" {
		return nil, fmt.Errorf("node URL %q is not like http://host:port or https://host:port", text)
	}
	if secure && u.Scheme == "http" {
		return nil, fmt.Errorf("node URL %q must start with https://, since a credential is given", text)
	}
	return u, nil
}
