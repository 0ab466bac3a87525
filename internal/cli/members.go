package cli

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
)

// A node that is shown a token can use it. So a command shows one only to the nodes that its user has
// named, and to those that prove to be writers.

// writersAt is for addresses that the cluster has given. With a token, it reaches only the writers among them.
func (s *session) writersAt(addresses ...string) (*session, error) {
	if s.Token == "" || s.Credentials == "" {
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
	node, err := s.writersAt(m.Address)
	if err != nil {
		return nil, err
	}
	defer node.Close()
	answer, err := call(ctx, node, method(node), request)
	switch refusal, name := api.RefusalIn(err), Named(answer).GetName(); {
	case refusal != nil:
		return nil, refusal
	case err != nil || name == m.Name:
		return answer, err
	default:
		return nil, fmt.Errorf("%s answers at its address", name)
	}
}
