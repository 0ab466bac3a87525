package service

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/internal/maintenance"
	"github.com/tidewell-grid/keelson/model"
)

// metrics holds what is counted as it happens.
type metrics struct {
	saveSeconds  prometheus.Histogram
	failures     *prometheus.CounterVec
	fencedWrites prometheus.Counter
	folds        *prometheus.GaugeVec
	foldLag      prometheus.Gauge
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
		folds: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "keelson_fold_windows", Help: "Busy windows that have yet to land, by how much of their running sums this writer holds.",
		}, []string{"sums"}),
		foldLag: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "keelson_fold_lag_seconds", Help: "How far this writer's running sums are behind the saved points.",
		}),
	}
}

// Collectors returns the service's metrics.
func (s *Service) Collectors() []prometheus.Collector {
	collectors := []prometheus.Collector{s.metrics.saveSeconds, s.metrics.failures, s.metrics.fencedWrites, s.metrics.folds, s.metrics.foldLag}
	if s.pager != nil {
		collectors = append(collectors, s.pager.Collectors()...)
	}
	return collectors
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

// RecordWarmth records the state of this writer's folds.
func (s *Service) RecordWarmth(w maintenance.Warmth) {
	s.metrics.folds.WithLabelValues("all").Set(float64(w.Whole))
	s.metrics.folds.WithLabelValues("some").Set(float64(w.Partial))
	s.metrics.folds.WithLabelValues("none").Set(float64(w.Dropped))
	s.metrics.foldLag.Set(w.Lag.Seconds())
}

// CountFencedWrite records that the fence stopped one of this node's writes.
func (s *Service) CountFencedWrite() { s.metrics.fencedWrites.Inc() }
