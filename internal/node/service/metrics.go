package service

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/model"
)

// metrics holds what is counted as it happens.
type metrics struct {
	saveSeconds  prometheus.Histogram
	failures     *prometheus.CounterVec
	fencedWrites prometheus.Counter
}

func newMetrics() metrics {
	return metrics{
		saveSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "keelson_save_seconds", Help: "Time taken by the changes that were saved through this node.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "keelson_unsaved_changes_total", Help: `Changes through this node that were refused, by reason, or whose outcome is "unknown".`,
		}, []string{"reason"}),
		fencedWrites: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "keelson_fenced_writes_total", Help: "Maintenance writes of this node that the bucket or the log turned away because their term had ended.",
		}),
	}
}

// Collectors returns the service's metrics.
func (s *Service) Collectors() []prometheus.Collector {
	return []prometheus.Collector{s.metrics.saveSeconds, s.metrics.failures, s.metrics.fencedWrites}
}

func (m metrics) countChange(began time.Time, err error) {
	if err == nil {
		m.saveSeconds.Observe(time.Since(began).Seconds())
	} else if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		m.failures.WithLabelValues(string(refusal.Reason)).Inc()
	} else {
		m.failures.WithLabelValues("unknown").Inc()
	}
}

// CountFencedWrite records that the fence stopped one of this node's writes.
func (s *Service) CountFencedWrite() { s.metrics.fencedWrites.Inc() }
