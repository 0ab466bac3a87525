package admit

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/model"
)

// ReadLimit bounds the size of a request.
var ReadLimit = connect.WithReadMaxBytes(MaxRequestBytes)

// HandlerOptions makes a Connect handler behave as Keelson's do: its requests are bounded and read
// strictly, and its errors pass through api.ErrorOf.
func HandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		ReadLimit,
		connect.WithCompressMinBytes(math.MaxInt), // near clients lose more time to gzip than they save
		connect.WithCodec(codec{"proto", proto.Marshal, decodeProto}),
		connect.WithCodec(codec{"json", marshalJSON, decodeJSON}),
		connect.WithCodec(codec{"json; charset=utf-8", marshalJSON, decodeJSON}),
		connect.WithInterceptors(refusals{}),
	)
}

// ServiceAt returns the protobuf service that a route serves, if it serves one.
func ServiceAt(pattern string) (string, bool) {
	name := strings.Trim(pattern, "/")
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	_, ok := descriptor.(protoreflect.ServiceDescriptor)
	return name, ok
}

// GuardRPC bounds a request's body and its reply, and refuses with the cause what Connect would reject without one.
func (g *Gate) GuardRPC(right func(*http.Request) model.Right, next http.Handler) http.Handler {
	next = g.BoundReply(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch contentType := r.Header.Get("Content-Type"); {
		case r.Method == http.MethodPost && (contentType == "" || contentType == "application/x-www-form-urlencoded"): // curl's default
			r.Header.Set("Content-Type", "application/json") // the form of the answer
			WriteError(w, r, model.Refuse(model.Invalid, `send JSON with the header "Content-Type: application/json", or use gRPC`))
		case r.ContentLength > MaxRequestBytes:
			WriteError(w, r, errTooLarge)
		default:
			q := &Request{held: budget.Reservation{Part: g.Requests}, most: MaxHeldBytes, w: w}
			if right(r) == model.ReadRight {
				q.held.Part, q.most = g.Reads, maxHeldReadBytes
			}
			defer q.held.Release()
			next.ServeHTTP(w, q.charge(r))
		}
	})
}

// refusals is the interceptor that lets handlers take well-formed requests and return plain errors.
type refusals struct{}

func (refusals) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		if err = accept(ctx, req.Any()); err == nil {
			res, err = next(ctx, req)
		}
		if err == nil {
			err = ReplyTo(ctx).admit(req.Spec().Procedure, res)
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
	return accept(c.ctx, message)
}

// accept refuses a message that is malformed, or for which the node has no room.
func accept(ctx context.Context, message any) error {
	memory, err := takeVerdict(message.(proto.Message))
	if err != nil {
		return err
	}
	return RequestOf(ctx).decoded(memory)
}

var errorWriter = connect.NewErrorWriter()

// WriteError answers in the request's RPC protocol, or else as JSON with a code and a message, which
// is also InfluxDB's form.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	err = api.ErrorOf(err)
	if r.URL.Path == influxQLPath || r.URL.Path == InfluxWritePath {
		w = influxError{w, err.Error()}
	}
	_ = errorWriter.Write(w, r, err) // fails only if the client has gone
}

// The paths of InfluxDB 1.
const (
	InfluxWritePath = "/write"
	influxQLPath    = "/query"
)

// influxError adds the key "error" to an error in JSON. Some clients of InfluxDB 1 take an answer without it for an
// empty result, whatever its status.
type influxError struct {
	http.ResponseWriter
	message string
}

func (w influxError) Write(body []byte) (int, error) {
	var keys map[string]any
	if json.Unmarshal(body, &keys) != nil || keys == nil {
		return w.ResponseWriter.Write(body)
	}
	keys["error"] = w.message
	return len(body), json.NewEncoder(w.ResponseWriter).Encode(keys)
}
