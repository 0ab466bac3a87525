package transfer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	attempts, refusals *prometheus.CounterVec
	waits              *prometheus.HistogramVec
}

func newMetrics() *metrics {
	return &metrics{
		attempts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "keelson_bucket_attempts_total", Help: `Requests sent to the bucket, by class of work and by attempt: the "first", a "repeat" after a failure, or a "copy" of a slow one.`,
		}, []string{"class", "attempt"}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "keelson_bucket_throttled_total", Help: "Requests that the bucket has refused as too many, by class of work.",
		}, []string{"class"}),
		waits: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "keelson_bucket_queue_seconds", Help: "How long requests have waited in this node's queue for the bucket, by class of work.",
			Buckets: prometheus.ExponentialBuckets(0.005, 3, 8),
		}, []string{"class"}),
	}
}

func (m *metrics) sent(class Class, t *ticket, waited time.Duration) {
	attempt := "first"
	if t.isCopy {
		attempt = "copy"
	} else if t.cost > 0 {
		attempt = "repeat"
	}
	m.attempts.WithLabelValues(class.String(), attempt).Inc()
	m.waits.WithLabelValues(class.String()).Observe(waited.Seconds())
}

func (m *metrics) throttled(class Class) { m.refusals.WithLabelValues(class.String()).Inc() }

// Collectors returns the metrics of the whole queue.
func (s Store) Collectors() []prometheus.Collector {
	v := s.view
	all := []prometheus.Collector{v.metrics.attempts, v.metrics.refusals, v.metrics.waits}
	gauge := func(name, help string, labels prometheus.Labels, read func(*queue, time.Time) float64) {
		all = append(all, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() (value float64) {
			v.inspect(func(q *queue, now time.Time) { value = read(q, now) })
			return value
		}))
	}
	for class := Archive; class < classes; class++ {
		gauge("keelson_bucket_queued_requests", "Requests that wait in this node's queue for the bucket, by class of work.",
			prometheus.Labels{"class": class.String()}, func(q *queue, _ time.Time) float64 {
				return float64(q.lanes[class][reads].waiting + q.lanes[class][writes].waiting)
			})
	}
	for d := range direction(directions) {
		gauge("keelson_bucket_rate_limit", "The reads or writes a second to which this node has slowed down because the bucket throttles, or 0.",
			prometheus.Labels{"direction": d.String()}, func(q *queue, now time.Time) float64 { return q.limiters[d].limit(now) })
	}
	return all
}
