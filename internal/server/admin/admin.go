// Package admin serves an operator's calls: it checks each order, rehearses it if asked, and saves it in the caller's name.
package admin

import (
	"log/slog"

	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/health"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// Config is what the services stand on.
type Config struct {
	Node     *service.Service
	Bucket   bucket.Store
	Versions bucket.Versions
	Location bucket.Location
	Monitor  *health.Monitor
	Writers  peers.Writers
	// Relayed is set on a reader or compactor that has credentials, which can save no order in its own name.
	Relayed bool
	Logger  *slog.Logger
}

// operator acts for the callers of all three services.
type operator struct {
	node     *service.Service
	store    bucket.Store
	versions bucket.Versions
	location bucket.Location
	monitor  *health.Monitor
	logger   *slog.Logger
	relayed  bool
}

// Cluster implements api.ClusterServiceHandler.
type Cluster struct{ *operator }

// Maintenance implements api.MaintenanceServiceHandler.
type Maintenance struct {
	*operator
	writers peers.Writers
}

// Recovery implements api.RecoveryServiceHandler.
type Recovery struct {
	*operator
	// auditing holds an item while an audit runs, since one takes memory for every key.
	auditing chan struct{}
}

// New returns the services of one node.
func New(cfg Config) (Cluster, Maintenance, Recovery) {
	o := &operator{node: cfg.Node, store: cfg.Bucket, versions: cfg.Versions, location: cfg.Location, monitor: cfg.Monitor, logger: cfg.Logger, relayed: cfg.Relayed}
	return Cluster{o}, Maintenance{o, cfg.Writers}, Recovery{o, make(chan struct{}, 1)}
}
