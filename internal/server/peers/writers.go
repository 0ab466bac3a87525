// Package peers puts a node's own questions to other members, with the node's credential.
package peers

import (
	"crypto/tls"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

const (
	questionTimeout   = time.Second
	connectionTimeout = 10 * time.Second
)

// Writers is how a node puts a question to a writer. It can do without the answer.
type Writers struct {
	Client *http.Client
	scheme string
}

// NewWriters takes nil credentials on loopback without TLS.
func NewWriters(node *service.Service, credentials *identity.Credentials) Writers {
	build := func(config *tls.Config) identity.Transport {
		return &http.Transport{TLSClientConfig: config, IdleConnTimeout: connectionTimeout, TLSHandshakeTimeout: connectionTimeout}
	}
	transport, scheme := build(nil), "http://"
	if credentials != nil {
		transport, scheme = credentials.Transport(build), "https://"
	}
	return Writers{Client: &http.Client{Transport: relay.Within(node, transport), Timeout: questionTimeout}, scheme: scheme}
}

// URL returns the base URL of the member at an address.
func (w Writers) URL(address string) string { return w.scheme + address }

// RequestFrom returns a request that names the node which sends it.
func RequestFrom[T any](node string, message *T) *connect.Request[T] {
	request := connect.NewRequest(message)
	request.Header().Set(rpc.FromHeader, node)
	return request
}
