package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	wire "github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

// A node that is shown a token can use it. So a command shows one only to the nodes that its user has
// named, and to those that prove to be writers.

// guardsToken reports whether the session has a token, and the means to tell a node's role.
func (s *session) guardsToken() bool { return s.Token != "" && s.Credentials != "" }

// writersAt is only for addresses that the cluster has given as those of writers.
func (s *session) writersAt(addresses ...string) (*session, error) {
	if !s.guardsToken() {
		return s.only(addresses...)
	}
	credentials, err := identity.Load(s.Credentials)
	if err != nil {
		return nil, err
	}
	c, err := client.New(client.Config{URLs: addresses, TLS: credentials.WriterTLS(), Token: s.Token})
	return &session{c, s.Console, s.remote}, err
}

// askMember returns one member's own answer.
func askMember[Request, Response any, Named interface {
	*Response
	GetName() string
}](ctx context.Context, s *session, m *api.Member, method func(*session) rpc[Request, Response], request *Request) (*Response, error) {
	node, relayed := s, s.guardsToken() && m.Role != string(model.Writer)
	if !relayed {
		var err error
		if node, err = s.writersAt(m.Address); err != nil {
			return nil, err
		}
		defer node.Close()
	}
	answer, err := call(ctx, node, func(ctx context.Context, req *connect.Request[Request]) (*connect.Response[Response], error) {
		if relayed {
			req.Header().Set(wire.MemberHeader, m.Name)
		}
		return method(node)(ctx, req)
	}, request)
	switch refusal, name := api.RefusalIn(err), Named(answer).GetName(); {
	case refusal != nil:
		return nil, refusal
	case err != nil || name == m.Name:
		return answer, err
	default:
		return nil, fmt.Errorf("%s answers at its address", name)
	}
}
