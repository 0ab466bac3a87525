// Package server is a node's public face: its routes, the catalog's RPCs, the probes and the status page.
// Package access says who may call, admit how much, health how the cluster is, and admin serves the operators.
package server

import (
	"cmp"
	"log/slog"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/relay"
	"github.com/tidewell-grid/keelson/internal/server/access"
	"github.com/tidewell-grid/keelson/internal/server/admin"
	"github.com/tidewell-grid/keelson/internal/server/admit"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/intake"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// Config is what a Server stands on.
type Config struct {
	Version string
	Node    *service.Service
	Bucket  bucket.Store
	// Versions is nil for a store that keeps none.
	Versions bucket.Versions
	// Originals is the bucket as an adoption or a measure of the usage reads it, and Location the cluster's place there.
	Originals bucket.Store
	Location  bucket.Location
	// Traffic and Intake may be nil.
	Traffic health.Traffic
	Intake  *intake.Meter
	// Requests, if set, counts the node's calls to the bucket.
	Requests func() bucket.Requests
	// Credentials is nil on loopback without TLS, where every local program has every right.
	Credentials *identity.Credentials
	// Relay is set on a reader or compactor that has credentials.
	Relay  *relay.Relay
	Logger *slog.Logger
}

// Server routes the requests of clients and peers.
type Server struct {
	node        *service.Service
	credentials *identity.Credentials
	relay       *relay.Relay
	logger      *slog.Logger

	gate    *admit.Gate
	guard   access.Guard
	monitor *health.Monitor
	intake  *intake.Meter
	members peers.Members
	asker   peers.Writers

	mux      *http.ServeMux
	services []string // for reflection
	listings listings
	served   *prometheus.HistogramVec
}

// New returns a server with Keelson's own routes.
func New(cfg Config) *Server {
	writers := peers.NewWriters(cfg.Node, cfg.Credentials)
	meter := cmp.Or(cfg.Intake, &intake.Meter{})
	s := &Server{
		node: cfg.Node, relay: cfg.Relay, credentials: cfg.Credentials, logger: cfg.Logger, asker: writers, intake: meter,
		gate: admit.New(cfg.Node.Budget()), guard: access.NewGuard(cfg.Credentials), members: peers.NewMembers(cfg.Node, cfg.Credentials),
		monitor: health.New(health.Config{Version: cfg.Version, Node: cfg.Node, Writers: writers, Bucket: cfg.Bucket, Traffic: cfg.Traffic, Intake: meter, Credentials: cfg.Credentials}),
		mux:     http.NewServeMux(), listings: listings{open: map[string]*openListing{}}, served: newServed(),
	}

	s.handleProbes()
	s.Handle("GET /metrics", model.ReadRight, s.gate.BoundReply(s.metricsHandler(cfg.Traffic)))
	s.handlePage()

	options := admit.HandlerOptions()
	if s.relay != nil {
		options = connect.WithHandlerOptions(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(s.relay.Intercept)))
	}
	cluster, maintenance, recovery := admin.New(admin.Config{
		Node: cfg.Node, Bucket: cfg.Bucket, Versions: cfg.Versions, Location: cfg.Location, Monitor: s.monitor, Writers: writers, Relayed: cfg.Relay != nil, Logger: cfg.Logger,
	})
	s.handleService(api.NewCatalogServiceHandler(catalogService{s}, options))
	s.handleService(api.NewClusterServiceHandler(cluster, options))
	s.handleService(api.NewMaintenanceServiceHandler(maintenance, options))
	s.handleService(api.NewRecoveryServiceHandler(recovery, options))
	s.handleService(api.NewUsageServiceHandler(usageService{s, cfg.Originals, cfg.Requests, make(chan struct{}, 1)}, options))
	s.handleService(api.NewAdoptionServiceHandler(admin.Adoption{Node: cfg.Node, Originals: cfg.Originals, Location: cfg.Location}, options))

	reflector := grpcreflect.NewReflector(grpcreflect.NamerFunc(func() []string { return s.services }))
	path, handler := grpcreflect.NewHandlerV1(reflector, admit.ReadLimit)
	s.Handle(path, model.ReadRight, handler)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, admit.ReadLimit)
	s.Handle(path, model.ReadRight, handler)
	return s
}

// Handle serves pattern to callers that have the right, and no scope. Call it before Serve.
func (s *Server) Handle(pattern string, right model.Right, handler http.Handler) {
	s.handle(pattern, right, s.guard, handler)
}

// HandleScoped is Handle for a handler that keeps to its caller's scope.
func (s *Server) HandleScoped(pattern string, right model.Right, handler http.Handler) {
	s.handle(pattern, right, s.guard.AdmittingScopes(), handler)
}

func (s *Server) handle(pattern string, right model.Right, guard access.Guard, handler http.Handler) {
	needed := func(*http.Request) model.Right { return right }
	if name, ok := admit.ServiceAt(pattern); ok {
		s.services = append(s.services, name)
		handler = s.gate.GuardRPC(needed, handler)
	}
	handler = s.authorize(guard, needed, relay.AwaitStart(s.node, handler))
	if right == model.IngestRight {
		handler = s.countPoints(handler)
	}
	s.mux.Handle(pattern, promhttp.InstrumentHandlerDuration(s.served.MustCurryWith(prometheus.Labels{"route": pattern}), handler))
}

// HandlePeers serves the node-to-node links, which check their own credentials and outlive a drain.
func (s *Server) HandlePeers(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, s.guard.CutDisowned(handler))
}

func (s *Server) handleService(path string, handler http.Handler) {
	name, _ := admit.ServiceAt(path)
	s.services = append(s.services, name)
	if s.relay != nil {
		handler = s.relay.NameWriters(handler)
	}
	s.mux.Handle(path, s.authorize(s.guard, access.RightOfMethod, s.gate.GuardRPC(access.RightOfMethod, handler)))
}

// authorize admits a request once its sender is known to have the right.
func (s *Server) authorize(guard access.Guard, right func(*http.Request) model.Right, next http.Handler) http.Handler {
	return guard.Authorize(right, s.renewConnections(s.gate.Track(right, next)))
}
