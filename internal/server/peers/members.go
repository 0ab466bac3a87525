package peers

import (
	"context"
	"crypto/tls"
	"net/http"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

// maxAnswerBytes is far above any page, and bounds what a member can make this node hold.
const maxAnswerBytes = 32 << 20

// Members asks another member on a caller's behalf.
type Members struct {
	node   *service.Service
	client *http.Client
	scheme string
}

// NewMembers takes nil credentials on loopback without TLS.
func NewMembers(node *service.Service, credentials *identity.Credentials) Members {
	if credentials == nil {
		return Members{node, &http.Client{Transport: rpc.NewTransport(nil)}, "http://"}
	}
	transport := credentials.Transport(func(config *tls.Config) identity.Transport { return rpc.NewTransport(config) })
	return Members{node, &http.Client{Transport: transport}, "https://"}
}

// Ask makes one call to a member, in this node's name.
func Ask[Response, Request any](ctx context.Context, m Members, member roster.Member, procedure string, message *Request) (*Response, error) {
	client := connect.NewClient[Request, Response](m.client, m.scheme+member.Address+procedure, connect.WithReadMaxBytes(maxAnswerBytes))
	res, err := client.CallUnary(ctx, RequestFrom(m.node.Status().Self.Name, message))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}
