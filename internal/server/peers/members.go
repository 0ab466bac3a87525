package peers

import (
	"context"
	"crypto/tls"
	"net/http"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/model"
)

// maxAnswerBytes is far above any status or page, and bounds what a member can make this node hold.
const maxAnswerBytes = 32 << 20

// Members asks another member on a caller's behalf. A node that is shown a token can use it, so a caller
// that has one does not call readers and compactors itself.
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

// Intercept passes on the calls that name another member.
func (m Members) Intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		name := req.Header().Get(rpc.MemberHeader)
		if name == "" || name == m.node.Status().Self.Name {
			return next(ctx, req)
		}
		switch message := req.Any().(type) {
		case *api.GetStatusRequest:
			return askMember[api.GetStatusResponse](ctx, m, name, req.Spec().Procedure, message)
		case *api.GetStateHashRequest:
			return askMember[api.GetStateHashResponse](ctx, m, name, req.Spec().Procedure, message)
		}
		return nil, model.Refuse(model.Invalid, "this call takes no header %s", rpc.MemberHeader)
	}
}

// askMember gives each failure a reason that makes no client ask its other nodes, which would fail alike.
func askMember[Response, Request any](ctx context.Context, m Members, name, procedure string, message *Request) (connect.AnyResponse, error) {
	member, known := m.node.Replica().Roster().Named(name)
	if !known {
		return nil, model.Refuse(model.NotFound, "no member is named %.128q", name)
	}
	answer, err := Ask[Response](ctx, m, member, procedure, message)
	if refusal := api.RefusalIn(err); refusal != nil {
		err = refusal
	}
	if err != nil {
		return nil, model.Refuse(model.Precondition, "%.300v", err)
	}
	return connect.NewResponse(answer), nil
}
