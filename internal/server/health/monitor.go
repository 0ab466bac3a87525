// Package health describes a cluster as one node sees it: the members, the work, what needs a person, and the metrics.
package health

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/cluster/identity"
	"github.com/tidewell-grid/keelson/internal/node/service"
	"github.com/tidewell-grid/keelson/internal/server/intake"
	"github.com/tidewell-grid/keelson/internal/server/peers"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// Traffic tells how the node's calls to the bucket go.
type Traffic interface {
	Failure() error
	// Full says why no file of the database is uploaded, if the bucket is near its quota.
	Full() error
	// Throttling says which requests the store refuses as too many, if any.
	Throttling() string
	Collectors() []prometheus.Collector
}

// Config is what a Monitor looks at.
type Config struct {
	Version string
	Node    *service.Service
	Writers peers.Writers
	// Bucket, Traffic, Intake and Credentials may be nil.
	Bucket      bucket.Store
	Traffic     Traffic
	Intake      *intake.Meter
	Credentials *identity.Credentials
}

// Monitor makes a node's status. It is safe for concurrent use.
type Monitor struct {
	version     string
	node        *service.Service
	traffic     Traffic
	credentials *identity.Credentials
	intake      *intake.Meter
	surveyor    surveyor
	scale       scale
	news        writerNews
	standbys    standbyNews
}

// New returns the monitor of a node.
func New(cfg Config) *Monitor {
	return &Monitor{
		version: cfg.Version, node: cfg.Node, traffic: cfg.Traffic, credentials: cfg.Credentials, intake: cmp.Or(cfg.Intake, &intake.Meter{}),
		news: writerNews{writers: cfg.Writers}, standbys: standbyNews{store: cfg.Bucket},
	}
}

// Diagnose is Status with what needs a person. On a reader or compactor it also asks a writer for its news.
func (m *Monitor) Diagnose() *api.GetStatusResponse {
	status := m.statusWithStandbys()
	informed := m.news.complete(status)
	if m.withProblems(status); !informed && len(status.Members) > 0 {
		(*problems)(&status.Problems).add(noNews, "%s can reach no writer, so it cannot tell how the cluster is. Ask a writer.", status.Name)
	}
	return status
}

func (m *Monitor) statusWithStandbys() *api.GetStatusResponse {
	var standbys []*api.Standby
	if view := m.node.Replica().View(); view != nil {
		standbys = m.Standbys(view) // It may wait, so it comes first.
	}
	status := m.Status()
	status.Standbys = standbys
	return status
}
