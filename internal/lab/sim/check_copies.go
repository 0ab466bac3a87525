package sim

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/jobs"
)

// The network may hold any request for any time, and only an object makes the bucket refuse an upload. So these checks take
// each upload of a job that the bucket has not stored for one that is still on its way.

// noteJobKeys begins to count the uploads to the keys that an entry has reserved for rows.
func (c *Cluster) noteJobKeys(before, after *state.View) {
	for _, job := range after.Jobs().Open() {
		if job.GetKind() == jobs.Checkpoint || job.GetVoid() || before.Level() < level.Seven {
			continue
		}
		earlier := before.Jobs().Job(job.GetId())
		for _, key := range job.GetOutputs()[len(earlier.GetOutputs()):] {
			c.data.onTheWay[key] = 0
		}
	}
}

// countUpload adds one as an upload is sent, and takes one away as it is stored.
func (c *Cluster) countUpload(key string, body []byte, change int) {
	if _, counted := c.data.onTheWay[key]; counted && len(body) > 0 {
		c.data.onTheWay[key] += change
	}
}

// checkStaysShut demands that a delete frees no key for a late upload, whether it takes rows or a seal.
func (c *Cluster) checkStaysShut(from *Node, key string) {
	if uploads := c.data.onTheWay[key]; uploads > 0 {
		c.violate(Once, "%s deleted %s, which %d uploads can still reach", from.Name, key, uploads)
	}
}

// checkLeftShut demands the same of a job that has ended, unless another has taken the key over.
func (c *Cluster) checkLeftShut(after *state.View, keys []string) {
	for _, key := range keys {
		if c.data.onTheWay[key] == 0 {
			continue
		}
		if after.Jobs().Reserved(key) {
			c.note("saved", "a job lands with a copy of its upload")
			continue
		}
		if _, _, err := c.store.Get(context.Background(), key); err != nil {
			c.violate(Once, "a job has ended, and an upload of it can still be stored at %s", key)
		}
	}
}
