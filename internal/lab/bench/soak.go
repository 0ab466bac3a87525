package bench

import (
	"context"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// soakRows is how many readings a soak takes.
const soakRows = 12

// soak keeps only a few minutes of every table, so that the catalog stops growing, and reports
// memory and disk over time. Whatever still grows is a leak.
func (r *run) soak(ctx context.Context) error {
	if err := r.keepLittle(ctx); err != nil {
		return err
	}
	return r.underLoad(ctx, r.Pace, func(l *load) error {
		for began, i := time.Now(), 0; i < soakRows; i++ {
			s, err := l.observeFor(ctx, r.Duration/soakRows)
			if err != nil {
				return err
			}
			row := Row{Scenario: "soak"}
			row.add("minute", time.Since(began).Minutes())
			r.addFootprints(&row)
			r.publish(s.row(row))
			r.forgetExpired()
		}
		return nil
	})
}

// keepLittle has every table of the load expire soon. The load stays well clear of what may have expired.
func (r *run) keepLittle(ctx context.Context) error {
	if r.canaries == nil {
		return ErrUnsupported
	}
	r.keep, r.reach = 3*time.Minute, time.Minute
	return r.setRetention(ctx, r.keep, r.traffic.tables...)
}

func (r *run) forgetExpired() {
	for _, table := range r.traffic.tables {
		r.ledger.forget(table, time.Now().Add(-r.keep).UnixNano())
	}
}

func (r *run) addFootprints(row *Row) {
	c, ok := r.cluster.(*localCluster)
	if !ok {
		return
	}
	addFootprint(row, "first_writer", r.writers[0].Process())
	for _, role := range []model.Role{model.Writer, model.Reader, model.Compactor} {
		addFootprint(row, string(role), c.processesOf(role)...)
	}
	row.mib("bucket", diskUsed(c.processes.Bucket.Data))
}

// addFootprint appends the largest memory and disk among those of some processes that run.
func addFootprint(row *Row, role string, processes ...Process) {
	var memory, disk float64
	for _, p := range processes {
		if u := usageOf(p); u != nil {
			memory, disk = max(memory, u.memory), max(disk, diskUsed(p.Dir))
		}
	}
	if memory > 0 {
		row.mib(role+"_memory", memory)
		row.mib(role+"_disk", disk)
	}
}
