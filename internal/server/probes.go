package server

import (
	"context"
	"errors"
	"log"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"golang.org/x/net/netutil"

	"github.com/tidewell-grid/keelson/internal/recovery/restore"
	"github.com/tidewell-grid/keelson/model"
)

// handleProbes serves the probes, which need no credential, and the profiles, which need an administrator's.
func (s *Server) handleProbes() {
	s.mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(restore.AppliedHeader, restore.Applied(s.node.Replica().View()))
		answerProbe(w, "")
	})
	s.mux.HandleFunc("GET /readyz", s.serveReadiness)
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

// A probe is a few bytes, and whoever sends it gives up within seconds.
const (
	probeTimeout        = 2 * time.Second
	maxProbeConnections = 64
)

// ServeProbes answers only /livez and /readyz on l, in plain HTTP, until that is closed. It shares no queue
// and no budget with the node's own port, so a flood there holds up no probe.
func (s *Server) ServeProbes(l net.Listener) error {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { answerProbe(w, "") })
	routes.HandleFunc("GET /readyz", s.serveReadiness)
	probes := &http.Server{
		Handler: routes, ReadTimeout: probeTimeout, WriteTimeout: probeTimeout, MaxHeaderBytes: 8 << 10,
		ErrorLog: log.New(httpLog{s.logger}, "", 0),
	}
	probes.SetKeepAlivesEnabled(false) // An idle connection would keep one of the few places.
	defer probes.Close()
	if err := probes.Serve(netutil.LimitListener(l, maxProbeConnections)); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (s *Server) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	answerProbe(w, s.node.Waiting())
}
