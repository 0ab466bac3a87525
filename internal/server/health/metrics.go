package health

import (
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/model"
)

// Collector exports the status as metrics.
func (m *Monitor) Collector() prometheus.Collector {
	return &statusCollector{monitor: m, changes: map[string]float64{}}
}

// statusCollector exports the status, as it is at each scrape.
type statusCollector struct {
	monitor *Monitor

	// The roster keeps only the latest terms, so they are counted as they pass.
	mu          sync.Mutex
	countedTerm uint64
	changes     map[string]float64 // by reason
}

// Describe says nothing, which lets Collect describe each metric where it is computed.
func (*statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c *statusCollector) Collect(ch chan<- prometheus.Metric) {
	status, out := c.monitor.withProblems(c.monitor.statusWithStandbys()), exporter(ch)
	out.node(status)
	out.members(status)
	out.archive(status)
	out.standbys(status)
	out.maintenance(status)
	out.points(c.monitor.intake, status.Time.AsTime())
	if view := c.monitor.node.Replica().View(); view != nil && status.Role == string(model.Writer) {
		out.sizes(c.monitor.scale.weigh(view))
	}
	if credentials := c.monitor.credentials; credentials != nil {
		out.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate expires.", float64(credentials.Expires().Unix()))
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, term := range status.Terms {
		if term.Term > c.countedTerm {
			reason, _, _ := strings.Cut(term.Reason, ":")
			c.changes[reason]++
			c.countedTerm = term.Term
		}
	}
	for reason, count := range c.changes {
		out.send(prometheus.CounterValue, "leader_changes_total", "Changes of leader, by reason.", count, "reason", reason)
	}
}

type exporter chan<- prometheus.Metric

func (e exporter) node(status *api.GetStatusResponse) {
	staleness := math.Inf(1)
	if status.Staleness != nil {
		staleness = status.Staleness.AsDuration().Seconds()
	}
	e.gauge("node_info", "Which node this is.", 1, "name", status.Name, "role", status.Role, "version", status.Version)
	e.gauge("ready", "Whether this node passes /readyz.", one(status.Waiting == ""))
	e.gauge("term", "The newest term that this node knows of.", float64(status.Term))
	e.gauge("has_leader", "Whether this node knows of a leader.", one(status.Leader != ""))
	e.gauge("is_leader", "Whether this node leads.", one(status.Leader == status.Name))
	e.gauge("applied_index", "The last log index that this node has applied.", float64(status.AppliedIndex))
	e.gauge("staleness_seconds", "The bound on this node's staleness; +Inf if it has none.", staleness)
	e.gauge("catalog_files", "Live files in the catalog.", float64(status.Files))
	if status.CheckpointTime != nil {
		e.gauge("checkpoint_age_seconds", "The age of the state in the newest checkpoint.", status.Time.AsTime().Sub(status.CheckpointTime.AsTime()).Seconds())
	}
	count := map[string]float64{}
	for _, problem := range status.Problems {
		count[problem.Kind]++
	}
	for _, kind := range problemKinds {
		e.gauge("problems", "Things that need a person, by kind. keelson status describes them.", count[kind], "kind", kind)
	}
}

func (e exporter) members(status *api.GetStatusResponse) {
	if spare := status.FailureTolerance; spare != nil {
		e.gauge("failure_tolerance", "How many more voters can fail with the rest still saving; negative with no majority.", float64(*spare))
	}
	count, voters := map[string]float64{}, 0.0
	var own *api.Report
	for _, m := range status.Members {
		count[m.Role]++
		voters += one(m.Voter)
		if m.Name == status.Name && (own == nil || m.Report.GetLive()) { // two share a name during a replacement
			own = m.Report
		}
	}
	e.gauge("compaction_backlog_files", "Files that this compactor would merge now, and has not begun on. Zero on other roles.", float64(own.GetBacklogFiles()))
	e.gauge("voters", "Writers that vote.", voters)
	for _, role := range roleOrder {
		e.gauge("members", "Members, by role.", count[string(role)], "role", string(role))
	}
	if h := own.GetHealth(); status.Role == string(model.Writer) && h != nil {
		e.gauge("uploads_fail", "Whether the bucket fails this writer's uploads of data.", one(own.UploadsFail))
		for source, strain := range map[string]float64{"cpu": h.Cpu, "disk": h.Disk, "bucket": h.Bucket, "load": h.Load} {
			e.gauge("writer_strain", "The strain on this writer, by source. 1 or more is sickness.", strain, "source", source)
		}
	}
}

func (e exporter) maintenance(status *api.GetStatusResponse) {
	type policies struct{ kind, table string }
	late, idle, paused := map[policies]float64{}, map[policies]float64{}, map[policies]bool{}
	for _, p := range status.Policies {
		these := policies{p.Kind, p.Table}
		if paused[these] = paused[these] || p.Paused; p.Late != nil { // A paged reader may not know.
			late[these] = max(late[these], p.Late.AsDuration().Seconds())
		}
		if !p.Paused {
			idle[these] = max(idle[these], p.Idle.AsDuration().Seconds())
		}
	}
	for p, seconds := range late {
		e.gauge("maintenance_late_seconds", "How long the oldest due work of a table's retention or rollups has waited.", seconds, "kind", p.kind, "table", p.table)
		e.gauge("maintenance_idle_seconds", "How much of that wait has passed with no progress, unless paused.", idle[p], "kind", p.kind, "table", p.table)
	}
	for p := range paused {
		e.gauge("policy_paused", "Whether a table's retention, or one of its rollups, is paused.", one(paused[p]), "kind", p.kind, "table", p.table)
	}
	work, count := status.Work, map[string]float64{}
	for _, job := range work.GetJobs() {
		count[job.State]++
	}
	for _, state := range []string{"open", "pending", "failing", "parked"} {
		e.gauge("jobs", "Maintenance jobs, by state.", count[state], "state", state)
	}
	e.gauge("tombstones", "Objects that wait for deletion.", float64(work.GetTombstones()))
	e.gauge("collection_late_seconds", "How long the first of them has waited past the grace.", work.GetCollectionLate().AsDuration().Seconds())
	e.gauge("clock_behind_seconds", "How far the clock of retention and deletion is behind the writers' clocks.", work.GetClockBehind().AsDuration().Seconds())
}

func (e exporter) gauge(name, help string, value float64, labelPairs ...string) {
	e.send(prometheus.GaugeValue, name, help, value, labelPairs...)
}

func (e exporter) send(kind prometheus.ValueType, name, help string, value float64, labelPairs ...string) {
	labels := prometheus.Labels{}
	for pair := range slices.Chunk(labelPairs, 2) {
		labels[pair[0]] = pair[1]
	}
	e <- prometheus.MustNewConstMetric(prometheus.NewDesc("keelson_"+name, help, nil, labels), kind, value)
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
