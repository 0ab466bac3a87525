package cli

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/model"
)

// defaultURLs are the first nodes of `keelson dev`.
const defaultURLs = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403"

// remote holds the flags of every command that talks to a cluster.
type remote struct {
	URL     []string      `env:"KEELSON_URL" default:"${defaultURLs}" placeholder:"URL" help:"Nodes of the cluster, tried in turn. The default is the cluster of keelson dev."`
	JSON    bool          `env:"KEELSON_JSON" help:"Print the answer as JSON."`
	Timeout time.Duration `env:"KEELSON_TIMEOUT" default:"30s" help:"How long to wait for each answer."`
	access
}

// access holds the flags that say who calls.
type access struct {
	Credentials string `env:"KEELSON_CREDENTIALS" type:"path" placeholder:"DIR" help:"A credential directory from keelson init. With a token it needs only ca.crt."`
	Token       string `env:"KEELSON_TOKEN" help:"A client's token."`
}

// session is a command's link to a cluster and to its user.
type session struct {
	*client.Client
	*Console
	*remote
}

// ProvideSession is how kong makes the *session for a Run method.
func (r *remote) ProvideSession(console *Console) (*session, error) {
	c, err := client.New(client.Config{URLs: r.URL, Credentials: r.Credentials, Token: r.Token})
	if err != nil {
		return nil, usageError("%w", err)
	}
	return &session{c, console, r}, nil
}

// rpc is a method of a generated client.
type rpc[Request, Response any] = func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// call makes one request. The client retries it within the session's timeout.
func call[Request, Response any](ctx context.Context, s *session, method rpc[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, explain(err)
	}
	return response.Msg, nil
}

// explain words an error for a person, and keeps a refusal recognisable.
func explain(err error) error {
	refusal := api.RefusalIn(err)
	switch {
	case refusal == nil:
		return err
	case refusal.Reason == model.Unreachable:
		return fmt.Errorf("no node answered; check --url or KEELSON_URL: %w", refusal)
	}
	return refusal
}

var jsonForm = protojson.MarshalOptions{EmitDefaultValues: true}

// show prints an answer: as JSON if that was asked for, and otherwise by text.
func (s *session) show(answer proto.Message, text func()) error {
	if !s.JSON {
		text()
		return nil
	}
	line, err := jsonForm.Marshal(answer)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(s.Out, "%s\n", line)
	return err
}

// showf is show for an answer whose text is one line.
func (s *session) showf(answer proto.Message, format string, args ...any) error {
	return s.show(answer, func() { fmt.Fprintf(s.Out, format+"\n", args...) })
}

// only returns a session with just these nodes.
func (s *session) only(urls ...string) (*session, error) {
	other := *s.remote
	other.URL = urls
	return other.ProvideSession(s.Console)
}

func (s *session) status(ctx context.Context) (*api.GetStatusResponse, error) {
	return call(ctx, s, s.Cluster.GetStatus, &api.GetStatusRequest{})
}
