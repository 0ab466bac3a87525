package server

import (
	"context"
	"net/http"
	"net/http/pprof"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/tidewell-grid/keelson/internal/recovery"
	"github.com/tidewell-grid/keelson/model"
)

// handleProbes serves the probes, which need no credential, and the profiles, which need an administrator's.
func (s *Server) handleProbes() {
	s.mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(recovery.AppliedHeader, recovery.Applied(s.node.Replica().View()))
		answerProbe(w, "")
	})
	s.mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { answerProbe(w, s.node.Waiting()) })
	pattern, check := grpchealth.NewHandler(readiness{s}, connect.WithReadMaxBytes(1024))
	s.mux.Handle(pattern, s.gate.Open(check))

	for pattern, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		s.Handle("GET /debug/pprof/"+pattern, model.AdminRight, handler)
	}
}

func answerProbe(w http.ResponseWriter, failure string) {
	if failure != "" {
		http.Error(w, failure, http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("ok\n"))
}

// readiness is /readyz in gRPC's health protocol.
type readiness struct{ *Server }

func (r readiness) Check(_ context.Context, req *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case req.Service != "" && !slices.Contains(r.services, req.Service):
		return nil, connect.NewError(connect.CodeNotFound, nil)
	case r.node.Waiting() != "":
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
