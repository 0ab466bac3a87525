package health

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/server/intake"
)

// inRefusals names each sender that this node keeps refusing.
func (p *problems) inRefusals(node string, refusals []intake.Refusal) {
	for _, refusal := range refusals {
		p.add(writesRefused, "On %s: %s.", node, refusal.String())
	}
}

// inOthersRefusals passes on what the other members report, since a sender may reach only one of them.
func (p *problems) inOthersRefusals(status *api.GetStatusResponse) {
	for _, m := range status.Members {
		if m.Name != status.Name && m.Report.GetLive() && m.Report.Refusal != "" {
			p.add(writesRefused, "On %s: %s.", m.Name, m.Report.Refusal)
		}
	}
}

func (e exporter) points(meter *intake.Meter, now time.Time) {
	const help = `Points that were sent to this node, by outcome: "failed" if their sender was told to try again. Tables past the limit have no name.`
	for table, points := range meter.Totals(now) {
		e.send(prometheus.CounterValue, "points_total", help, float64(points.Saved), "table", table, "outcome", "saved")
		e.send(prometheus.CounterValue, "points_total", help, float64(points.Refused), "table", table, "outcome", "refused")
		e.send(prometheus.CounterValue, "points_total", help, float64(points.Failed), "table", table, "outcome", "failed")
	}
	for _, refusal := range meter.Refusals(now) {
		e.gauge("writes_refused_seconds", "For how long this node has refused most of a sender's writes, or of its points of one table.",
			refusal.Lasted.Seconds(), "sender", refusal.Sender)
	}
}
