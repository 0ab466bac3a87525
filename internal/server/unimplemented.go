package server

import (
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/internal/server/admit"
)

// answerUnknownMethods turns the plain 404 of a route or a service into gRPC's own status. A client of gRPC
// would take a 404 for that only if its text ended the stream, which deliver prevents.
func answerUnknownMethods(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
			w = &grpcAnswer{ResponseWriter: w, request: r}
		}
		next.ServeHTTP(w, r)
	})
}

type grpcAnswer struct {
	http.ResponseWriter
	request  *http.Request
	replaced bool
}

func (a *grpcAnswer) WriteHeader(status int) {
	if a.replaced = status == http.StatusNotFound; !a.replaced {
		a.ResponseWriter.WriteHeader(status)
		return
	}
	unknown := connect.NewError(connect.CodeUnimplemented, fmt.Errorf("this node has no method %.128q", a.request.URL.Path))
	admit.WriteError(a.ResponseWriter, a.request, unknown)
}

func (a *grpcAnswer) Write(data []byte) (int, error) {
	if a.replaced {
		return len(data), nil
	}
	return a.ResponseWriter.Write(data)
}

// Flush is here because Connect looks for it without unwrapping.
func (a *grpcAnswer) Flush() {
	_ = http.NewResponseController(a.ResponseWriter).Flush() // the next write fails too
}

func (a *grpcAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }
