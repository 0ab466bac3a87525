package budget

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("keelson_"+name, help, labels, nil)
}

var (
	heapBytes     = describe("memory_limit_bytes", "The most that the process may hold alive.")
	residentBytes = describe("memory_resident_bytes", "What the catalog, the log and all else hold outside of the budget.")
	roomBytes     = describe("memory_room_bytes", "What the budget shares out among its parts.")
	heldBytes     = describe("memory_part_bytes", "What a part of the budget holds.", "part")
	limitBytes    = describe("memory_part_limit_bytes", "The most that a part of the budget may hold.", "part")
	memoryWaiting = describe("memory_waiting_tasks", "Tasks that wait for memory.", "part")
	memoryRefused = describe("memory_refusals_total", "Tasks that asked for memory and did not get it.", "part")
	coreCount     = describe("cores", "How many tasks may compute at once.")
	coreSeconds   = describe("core_seconds_total", "The time for which a kind of work has held cores.", "work")
	coresWaiting  = describe("core_waiting_tasks", "Tasks that wait for a core.", "work")
)

func newConsensusWait() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "keelson_consensus_wait_seconds", Help: "How late a writer's consensus loop was for each of its ticks.",
		Buckets: []float64{.002, .005, .01, .015, .02, .03, .04, .06, .08, .12, .25, .5, 1},
	})
}

// ObserveConsensusWait records how long consensus had to wait to run, which is what the budget is judged by.
func (b *Budget) ObserveConsensusWait(wait time.Duration) { b.consensusWait.Observe(wait.Seconds()) }

// Describe implements prometheus.Collector.
func (b *Budget) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(b, to) }

// Collect implements prometheus.Collector. It sends nothing under a lock, since a scrape may be slow.
func (b *Budget) Collect(to chan<- prometheus.Metric) {
	b.consensusWait.Collect(to)
	for _, metric := range append(b.metrics(), b.cores.metrics()...) {
		to <- metric
	}
}

func (b *Budget) metrics() []prometheus.Metric {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := []prometheus.Metric{gauge(heapBytes, b.heap), gauge(residentBytes, b.resident), gauge(roomBytes, b.room)}
	for name, p := range b.parts {
		part := string(name)
		all = append(all, gauge(heldBytes, p.held, part), gauge(limitBytes, p.limit(), part), gauge(memoryWaiting, p.waiting, part),
			prometheus.MustNewConstMetric(memoryRefused, prometheus.CounterValue, float64(p.refused), part))
	}
	return all
}

func (s *scheduler) metrics() []prometheus.Metric {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := []prometheus.Metric{gauge(coreCount, int64(s.size))}
	for _, q := range s.queues {
		all = append(all, gauge(coresWaiting, int64(len(q.waiters)), string(q.work)),
			prometheus.MustNewConstMetric(coreSeconds, prometheus.CounterValue, q.used.Seconds(), string(q.work)))
	}
	return all
}

func gauge(desc *prometheus.Desc, value int64, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
}
