package server

import (
	"context"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

var readLimit = connect.WithReadMaxBytes(maxRequestBytes)

// HandlerOptions makes a Connect handler behave as Keelson's do: its requests are bounded and read
// strictly, and its errors pass through api.ErrorOf.
func HandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		readLimit,
		connect.WithCompressMinBytes(math.MaxInt), // near clients lose more time to gzip than they save
		connect.WithCodec(codec{"proto", proto.Marshal, proto.Unmarshal, surveyProto}),
		connect.WithCodec(codec{"json", protojson.Marshal, unmarshalJSON, surveyJSON}),
		connect.WithCodec(codec{"json; charset=utf-8", protojson.Marshal, unmarshalJSON, surveyJSON}),
		connect.WithInterceptors(refusals{}),
	)
}

// serviceAt returns the protobuf service that a route serves, if it serves one.
func serviceAt(pattern string) (string, bool) {
	name := strings.Trim(pattern, "/")
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	_, ok := descriptor.(protoreflect.ServiceDescriptor)
	return name, ok
}

// guardRPC bounds a request's body and its reply, and refuses with the cause what Connect would reject without one.
func (s *Server) guardRPC(right func(*http.Request) model.Right, next http.Handler) http.Handler {
	next = s.boundReply(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch contentType := r.Header.Get("Content-Type"); {
		case r.Method == http.MethodPost && (contentType == "" || contentType == "application/x-www-form-urlencoded"): // curl's default
			r.Header.Set("Content-Type", "application/json") // the form of the answer
			writeError(w, r, model.Refuse(model.Invalid, `send JSON with the header "Content-Type: application/json", or use gRPC`))
		case r.ContentLength > maxRequestBytes:
			writeError(w, r, errTooLarge)
		default:
			q := &request{held: share{budget: &s.requests}, w: w}
			if right(r) == model.ReadRight {
				q.held.budget = &s.reads
			}
			defer q.held.release()
			next.ServeHTTP(w, q.charge(r))
		}
	})
}

// refusals is the interceptor that lets handlers take well-formed requests and return plain errors.
type refusals struct{}

func (refusals) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		if err = admit(ctx, req.Any()); err == nil {
			res, err = next(ctx, req)
		}
		if err == nil {
			err = replyTo(ctx).admit(req.Spec().Procedure, res)
		}
		if err != nil {
			return nil, api.ErrorOf(err)
		}
		return res, nil
	}
}

func (refusals) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if err := next(ctx, checkedConn{conn, ctx}); err != nil {
			return api.ErrorOf(err)
		}
		return nil
	}
}

func (refusals) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedConn struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (c checkedConn) Receive(message any) error {
	if err := c.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return admit(c.ctx, message)
}

// admit refuses a message that is malformed, or for which the node has no room.
func admit(ctx context.Context, message any) error {
	if err := checkDecoded(message); err != nil {
		return err
	}
	return requestOf(ctx).decoded(message)
}
