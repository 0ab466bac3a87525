package node

import (
	"bytes"
	"context"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/voter"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/timers"
)

const bootFile = "boot.json"

// bootTime is a time, by the cluster's destructive clock, that had come when a boot of the machine began.
// With the machine's uptime it vouches for the time in which no writer's process ran.
type bootTime struct {
	Boot  string `json:"boot"`
	Began int64  `json:"began,string"`
	// Epoch is that of the clock. Only an operator vouches for the time across a restore. Earlier releases name none.
	Epoch uint64 `json:"epoch,omitempty"`
}

// keepBootTime tells the Core once a second what the machine's uptime vouches for. Without its file, destructive
// time only waits for an operator after the next outage, so no error here stops the node.
func (n *Node) keepBootTime(ctx context.Context) error {
	var known bootTime
	if data, err := disk.ReadFile(n.dir.files, n.dir.join(bootFile)); err != nil || bucket.UnmarshalRecord(data, &known) != nil {
		known = bootTime{}
	}
	for n.cfg.Runtime.Sleep(ctx, time.Second) == nil {
		view, w := n.cfg.Replica.View(), n.writer.Load() // The view comes first, so that its time is no later than the uptime.
		boot, up := n.cfg.Uptime()
		at := n.cfg.Runtime.Now()
		if boot == "" || w == nil || view == nil || view.Clock().Now <= 0 || view.Roster().Epoch != w.cluster.Epoch {
			continue
		}
		began := view.Clock().Now - int64(up)
		if boot != known.Boot || max(known.Epoch, 1) != w.cluster.Epoch || began > known.Began+int64(timers.Clock/2) {
			known = bootTime{boot, began, w.cluster.Epoch}
			data, _ := bucket.MarshalRecord(known) // A string and a number cannot fail.
			_ = disk.WriteFile(n.dir.files, n.dir.join(bootFile), bytes.NewReader(data))
		}
		reached := known.Began + int64(up)
		w.tell(func(c *voter.Core) { c.Clock.Vouch(reached, at) })
	}
	return nil
}
