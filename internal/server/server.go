// Package server is a node's public face: the RPCs, who may call them, the probes, the metrics and
// the status page. The work itself is package service's.
package server

import (
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Config is what a Server stands on.
type Config struct {
	Version string
	Node    *service.Service
	Bucket  bucket.Store
	// Traffic may be nil.
	Traffic Traffic
	// Credentials is nil on loopback without TLS, where every local program has every right.
	Credentials *identity.Credentials
	// Relay is set on a reader or compactor that has credentials.
	Relay  *relay.Relay
	Logger *slog.Logger
}

// Traffic tells how the node's calls to the bucket go.
type Traffic interface {
	Failure() error
	Collector() prometheus.Collector
}

// Server implements the services of package api.
type Server struct {
	version     string
	node        *service.Service
	credentials *identity.Credentials
	relay       *relay.Relay
	logger      *slog.Logger

	mux      *http.ServeMux
	services []string // for reflection
	listings listings
	surveyor surveyor
	writers  writers
	news     *writerNews
	traffic  Traffic
	served   *prometheus.HistogramVec
	recovery recoveryService

	door                     *door
	inFlight                 atomic.Int64
	requests, reads, replies budget
	// building has a place for each core. A list counts against the budget only once it is built, so
	// those that are half built must be few.
	building *semaphore.Weighted
}

// New returns a server with Keelson's own routes.
func New(cfg Config) *Server {
	writers := newWriters(cfg.Credentials)
	writers.client.Transport = relay.Within(cfg.Node, writers.client.Transport)
	s := &Server{
		version: cfg.Version, node: cfg.Node, relay: cfg.Relay,
		credentials: cfg.Credentials, logger: cfg.Logger, writers: writers, news: &writerNews{writers: writers},
		traffic: cfg.Traffic, served: newServed(),
		mux: http.NewServeMux(), door: newDoor(), listings: listings{open: map[string]*openListing{}},
		requests: budget{limit: maxHeldBytes, small: smallRequestBytes},
		reads:    budget{limit: maxHeldReadBytes, small: smallRequestBytes},
		replies:  budget{limit: maxReplyMemory, small: smallReplyBytes * memoryPerByte},
		building: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
	}

	s.handleProbes()
	s.Handle("GET /metrics", model.ReadRight, s.boundReply(promhttp.HandlerFor(newRegistry(s), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})))
	s.handlePage()

	options := HandlerOptions()
	if s.credentials != nil {
		options = connect.WithHandlerOptions(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(newMembers(s.node, s.credentials).intercept)))
	}
	if s.relay != nil {
		options = connect.WithHandlerOptions(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(s.relay.Intercept)))
	}
	s.handleService(api.NewCatalogServiceHandler(catalogService{s}, options))
	s.handleService(api.NewClusterServiceHandler(s, options))
	s.handleService(api.NewMaintenanceServiceHandler(maintenanceService{s}, options))
	s.recovery = recoveryService{s, cfg.Bucket, make(chan struct{}, 1)}
	s.handleService(api.NewRecoveryServiceHandler(s.recovery, options))

	reflector := grpcreflect.NewReflector(grpcreflect.NamerFunc(func() []string { return s.services }))
	path, handler := grpcreflect.NewHandlerV1(reflector, readLimit)
	s.Handle(path, model.ReadRight, handler)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, readLimit)
	s.Handle(path, model.ReadRight, handler)
	return s
}

// Handle serves pattern to callers that have the right. Call it before Serve.
func (s *Server) Handle(pattern string, right model.Right, handler http.Handler) {
	needed := func(*http.Request) model.Right { return right }
	if name, ok := serviceAt(pattern); ok {
		s.services = append(s.services, name)
		handler = s.guardRPC(needed, handler)
	}
	handler = s.authorize(needed, relay.AwaitStart(s.node, handler))
	s.mux.Handle(pattern, promhttp.InstrumentHandlerDuration(s.served.MustCurryWith(prometheus.Labels{"route": pattern}), handler))
}

// HandlePeers serves the node-to-node links, which check their own credentials and outlive a drain.
func (s *Server) HandlePeers(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, s.cutDisowned(handler))
}

func (s *Server) handleService(path string, handler http.Handler) {
	name, _ := serviceAt(path)
	s.services = append(s.services, name)
	if s.relay != nil {
		handler = s.relay.NameWriters(handler)
	}
	s.mux.Handle(path, s.authorize(rightOfMethod, s.guardRPC(rightOfMethod, handler)))
}
