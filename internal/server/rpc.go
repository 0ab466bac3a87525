package server

import (
	"context"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const (
	maxRequestBytes = 32 << 20
	// Large bodies share a budget, so each must arrive in time. Small ones always pass, so that the
	// status can still be asked of a node that is full.
	smallBodyBytes   = 4 << 10
	maxHeldBytes     = 256 << 20
	largeBodyTimeout = time.Minute
)

var (
	readLimit   = connect.WithReadMaxBytes(maxRequestBytes) // also after decompression
	errTooLarge = model.Refuse(model.Invalid, "the request is larger than %d MiB", maxRequestBytes>>20)
)

// HandlerOptions makes a Connect handler behave as Keelson's do: its requests are bounded and read
// strictly, and its errors pass through api.ErrorOf.
func HandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		readLimit,
		connect.WithCompressMinBytes(math.MaxInt), // near clients lose more time to gzip than they save
		connect.WithCodec(codec{"proto", proto.Marshal, unmarshalProto}),
		connect.WithCodec(codec{"json", protojson.Marshal, unmarshalJSON}),
		connect.WithCodec(codec{"json; charset=utf-8", protojson.Marshal, unmarshalJSON}),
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

// guardRPC bounds a request's body, and refuses with the cause what Connect would reject without one.
func (s *Server) guardRPC(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch contentType := r.Header.Get("Content-Type"); {
		case r.Method == http.MethodPost && (contentType == "" || contentType == "application/x-www-form-urlencoded"): // curl's default
			r.Header.Set("Content-Type", "application/json") // the form of the answer
			writeError(w, r, model.Refuse(model.Invalid, `send JSON with the header "Content-Type: application/json", or use gRPC`))
		case r.ContentLength > maxRequestBytes:
			writeError(w, r, errTooLarge)
		default:
			body := &chargedBody{ReadCloser: r.Body, w: w, held: &s.heldBytes}
			defer func() { s.heldBytes.Add(-body.read) }()
			r.Body = body
			next.ServeHTTP(w, r)
		}
	})
}

// chargedBody counts a body as it arrives, until its request is answered. Its errors are ones that
// Connect sends on as they are.
type chargedBody struct {
	io.ReadCloser
	w    http.ResponseWriter
	read int64
	held *atomic.Int64 // by all requests
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	wasSmall := b.read <= smallBodyBytes
	b.read += int64(n)
	switch held := b.held.Add(int64(n)); {
	case b.read > maxRequestBytes:
		return 0, api.ErrorOf(errTooLarge)
	case n == 0 || b.read <= smallBodyBytes:
	case held > maxHeldBytes:
		return 0, api.ErrorOf(model.Refuse(model.Overloaded, "this node holds %d MiB of unanswered requests", maxHeldBytes>>20))
	case wasSmall:
		_ = http.NewResponseController(b.w).SetReadDeadline(time.Now().Add(largeBodyTimeout)) // fails only on a closed connection
	}
	return n, err
}

// refusals is the interceptor that lets handlers take well-formed requests and return plain errors.
type refusals struct{}

func (refusals) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		if err = checkDecoded(req.Any()); err == nil {
			res, err = next(ctx, req)
		}
		if err != nil {
			return nil, api.ErrorOf(err)
		}
		return res, nil
	}
}

func (refusals) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if err := next(ctx, checkedConn{conn}); err != nil {
			return api.ErrorOf(err)
		}
		return nil
	}
}

func (refusals) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type checkedConn struct{ connect.StreamingHandlerConn }

func (c checkedConn) Receive(message any) error {
	if err := c.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return checkDecoded(message)
}
