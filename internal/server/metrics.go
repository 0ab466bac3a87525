package server

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewell-grid/keelson/internal/server/health"
)

// maxScrapes bounds the copies of the metrics that wait for their clients.
const maxScrapes = 16

func (s *Server) metricsHandler(traffic health.Traffic) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), s.monitor.Collector(), s.served, s.node.Budget())
	registry.MustRegister(s.node.Collectors()...)
	if traffic != nil {
		registry.MustRegister(traffic.Collectors()...)
	}
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

func newServed() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "keelson_request_seconds", Help: "Writes of points, queries and the database's other requests, by route and HTTP status.",
		Buckets: prometheus.ExponentialBuckets(0.002, 3, 9),
	}, []string{"route", "code"})
}
