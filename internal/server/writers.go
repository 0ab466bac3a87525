package server

import (
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/rpc"
)

const questionTimeout = time.Second

// writers is how a node puts a question to a writer, with its own credential. It can do without the answer.
type writers struct {
	client *http.Client
	scheme string
}

func newWriters(credentials *identity.Credentials) writers {
	transport := &http.Transport{IdleConnTimeout: 10 * time.Second, TLSHandshakeTimeout: headerTimeout}
	w := writers{client: &http.Client{Transport: transport, Timeout: questionTimeout}, scheme: "http://"}
	if credentials != nil {
		transport.TLSClientConfig, w.scheme = credentials.ClientTLS(), "https://"
	}
	return w
}

func requestFrom[T any](node string, message *T) *connect.Request[T] {
	request := connect.NewRequest(message)
	request.Header().Set(rpc.FromHeader, node)
	return request
}
