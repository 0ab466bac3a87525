// Package server is a node's public face: the RPCs, who may call them, the probes, the metrics and
// the status page. It answers from the node's replica and sends changes to consensus.
package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const newsInterval = 2 * time.Millisecond

// Consensus is the node's part in the cluster, as a voter or a learner. A *model.Refusal from any
// of its methods means that nothing was applied.
type Consensus interface {
	Propose(ctx context.Context, command []byte) (model.Position, error)
	// ReadIndex returns an index at or above every change saved before the call.
	ReadIndex(ctx context.Context) (uint64, error)
	Transfer(ctx context.Context, to string) (term uint64, err error)
	Remove(ctx context.Context, name string) (index uint64, err error)
	Status() roster.Status
}

// Config is what a Server stands on.
type Config struct {
	Version   string
	Replica   *replica.Replica
	Consensus Consensus
	Bucket    bucket.Store
	// Credentials is nil on loopback without TLS, where every local program has every right.
	Credentials *identity.Credentials
	Logger      *slog.Logger
}

// Server implements the services of package api.
type Server struct {
	version     string
	replica     *replica.Replica
	consensus   Consensus
	credentials *identity.Credentials
	logger      *slog.Logger

	mux      *http.ServeMux
	services []string // for reflection
	listings listings
	metrics  metrics
	hearsay  *hearsay

	// stopping ends when the node begins to stop.
	stopping  context.Context
	stop      context.CancelFunc
	inFlight  atomic.Int64
	heldBytes atomic.Int64 // of RPC bodies
}

// New returns a server with Keelson's own routes.
func New(cfg Config) *Server {
	s := &Server{
		version: cfg.Version, replica: cfg.Replica, consensus: cfg.Consensus,
		credentials: cfg.Credentials, logger: cfg.Logger,
		mux: http.NewServeMux(), listings: listings{open: map[string]*openListing{}},
	}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.metrics, s.hearsay = newMetrics(s), newHearsay(cfg.Credentials)

	s.mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { answerProbe(w, "") })
	s.mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { answerProbe(w, s.waiting(s.consensus.Status())) })
	s.Handle("GET /metrics", model.ReadRight, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	s.handlePage()

	options := HandlerOptions()
	s.handleService(api.NewCatalogServiceHandler(catalogService{s}, options))
	s.handleService(api.NewClusterServiceHandler(s, options))
	s.handleService(api.NewMaintenanceServiceHandler(maintenanceService{s}, options))
	s.handleService(api.NewRecoveryServiceHandler(recoveryService{s, cfg.Bucket, make(chan struct{}, 1)}, options))

	reflector := grpcreflect.NewReflector(grpcreflect.NamerFunc(func() []string { return s.services }))
	path, handler := grpcreflect.NewHandlerV1(reflector, readLimit)
	s.Handle(path, model.ReadRight, handler)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, readLimit)
	s.Handle(path, model.ReadRight, handler)
	return s
}

// Handle serves pattern to callers that have the right. Call it before Serve.
func (s *Server) Handle(pattern string, right model.Right, handler http.Handler) {
	if service, ok := serviceAt(pattern); ok {
		s.services = append(s.services, service)
		handler = s.guardRPC(handler)
	}
	s.mux.Handle(pattern, s.authorize(func(*http.Request) model.Right { return right }, handler))
}

// HandlePeers serves the node-to-node links, which check their own credentials and outlive a drain.
func (s *Server) HandlePeers(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, s.cutDisowned(handler))
}

func (s *Server) handleService(path string, handler http.Handler) {
	service, _ := serviceAt(path)
	s.services = append(s.services, service)
	s.mux.Handle(path, s.authorize(rightOfMethod, s.guardRPC(handler)))
}

// waiting says why the node is not ready, or nothing. Consensus decides, and a missing leader is no
// reason: a reader still has labeled answers to give.
func (s *Server) waiting(status roster.Status) string {
	if s.stopping.Err() != nil {
		return "the node is stopping"
	}
	return status.Waiting
}

// AwaitReady waits until /readyz passes.
func (s *Server) AwaitReady(ctx context.Context) error {
	status, err := s.awaitNews(ctx, func(status roster.Status) bool { return s.waiting(status) == "" })
	if err != nil {
		return fmt.Errorf("%s: %w", s.waiting(status), err)
	}
	return nil
}

// awaitNews polls, which only rare calls do.
func (s *Server) awaitNews(ctx context.Context, enough func(roster.Status) bool) (roster.Status, error) {
	for ; ; time.Sleep(newsInterval) {
		if status := s.consensus.Status(); enough(status) {
			return status, nil
		} else if ctx.Err() != nil {
			return status, ctx.Err()
		}
	}
}

func answerProbe(w http.ResponseWriter, failure string) {
	if failure != "" {
		http.Error(w, failure, http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write([]byte("ok\n"))
}

// propose saves a command, or returns why it was not saved.
func (s *Server) propose(ctx context.Context, command []byte) (model.Position, error) {
	began := time.Now()
	at, err := s.consensus.Propose(ctx, command)
	s.metrics.countChange(began, err)
	return at, err
}
