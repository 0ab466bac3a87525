package paging

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// counts says what became of the reads that the cache could not serve.
type counts struct{ fromBucket, fromWriters, failed atomic.Int64 }

// Collectors returns the pager's metrics. The budget has those of the cache.
func (p *Pager) Collectors() []prometheus.Collector {
	fetches := func(source string, count *atomic.Int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "keelson_catalog_fetches_total", ConstLabels: prometheus.Labels{"source": source},
			Help: "Times that a read has waited for a part of a paged catalog, by where it came from.",
		}, func() float64 { return float64(count.Load()) })
	}
	paged := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelson_catalog_paged", Help: "1 while the node does not hold its whole catalog."}, func() float64 {
		if view := p.Replica.View(); view != nil && view.Catalog().Paged() {
			return 1
		}
		return 0
	})
	return []prometheus.Collector{paged, fetches("bucket", &p.counts.fromBucket), fetches("writer", &p.counts.fromWriters), fetches("none", &p.counts.failed)}
}
