package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

const maxRequestBytes = 32 << 20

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
		connect.WithCodec(codec{"proto", proto.Marshal, proto.Unmarshal}),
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

// guardRPC refuses, with the cause, two requests that Connect would reject without one.
func guardRPC(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost && !errorWriter.IsSupported(r) || r.Header.Get("Content-Type") == "application/x-www-form-urlencoded":
			r.Header.Set("Content-Type", "application/json") // the form of the answer
			writeError(w, r, model.Refuse(model.Invalid, `send JSON with the header "Content-Type: application/json", or use gRPC`))
		case r.ContentLength > maxRequestBytes:
			writeError(w, r, errTooLarge)
		default:
			r.Body = boundedBody{http.MaxBytesReader(w, r.Body, maxRequestBytes)}
			next.ServeHTTP(w, r)
		}
	})
}

// boundedBody ends an overlong body of unstated length with an error that Connect sends on as it is.
type boundedBody struct{ io.ReadCloser }

func (b boundedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		err = api.ErrorOf(errTooLarge)
	}
	return n, err
}

// unmarshalJSON refuses a field that it does not know: a delete with "tag" for "tags" must not
// match every row.
func unmarshalJSON(data []byte, m proto.Message) error {
	if data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF"))); len(data) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, m)
}

// codec defers a decoding error. Connect would answer it before any interceptor could add the Refused
// detail, so it travels inside the message, as a field that no schema has, to checkDecoded.
type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
}

const decodeErrorField = protowire.MaxValidNumber

func (c codec) Name() string                        { return c.name }
func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c codec) Unmarshal(data []byte, message any) error {
	m := message.(proto.Message)
	if err := c.unmarshal(data, m); err != nil {
		tag := protowire.AppendTag(nil, decodeErrorField, protowire.BytesType)
		m.ProtoReflect().SetUnknown(protowire.AppendString(tag, fmt.Sprintf("%.300v", err)))
	}
	return nil
}

// checkDecoded refuses a request that did not decode, or that has an option of a later version,
// which this node would otherwise ignore.
func checkDecoded(message any) error {
	unknown := message.(proto.Message).ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	field, _, n := protowire.ConsumeTag(unknown)
	if field != decodeErrorField {
		return model.Refuse(model.Invalid, "the request has field number %d, which this version does not know", field)
	}
	cause, _ := protowire.ConsumeString(unknown[n:])
	return model.Refuse(model.Invalid, "malformed request: %s", strings.ToValidUTF8(cause, "\uFFFD"))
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
