package bench

import (
	"context"
	"time"
)

// soakRows is how many readings a soak takes.
const soakRows = 12

// soak keeps only a few minutes of every table, so that the catalog stops growing, and reports
// memory and disk over time. Whatever still grows is a leak.
func (r *run) soak(ctx context.Context) error {
	if r.canaries == nil {
		return ErrUnsupported
	}
	// The load stays well clear of what may have expired.
	r.keep, r.reach = 3*time.Minute, time.Minute
	if err := r.setRetention(ctx, r.keep, r.traffic.tables...); err != nil {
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
			addFootprint(&row, "writer", r.writers)
			addFootprint(&row, "reader", r.readers)
			if c, ok := r.cluster.(*localCluster); ok {
				row.mib("bucket", diskUsed(c.processes.Bucket.Data))
			}
			r.publish(s.row(row))
			for _, table := range r.traffic.tables {
				r.ledger.forget(table, time.Now().Add(-r.keep).UnixNano())
			}
		}
		return nil
	})
}

// addFootprint appends the largest memory and disk among some nodes, if they are on this machine.
func addFootprint(row *Row, role string, nodes []Node) {
	var memory, disk float64
	for _, node := range nodes {
		if u := usageOf(node.Process()); u != nil {
			memory, disk = max(memory, u.memory), max(disk, diskUsed(node.Process().Dir))
		}
	}
	if memory > 0 {
		row.mib(role+"_memory", memory)
		row.mib(role+"_disk", disk)
	}
}
