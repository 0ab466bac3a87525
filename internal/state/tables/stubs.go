package tables

import (
	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/garbage"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"google.golang.org/protobuf/proto"
)

// holdsTombstones reports whether the queue at a place of the stored form is one whose length follows the removals.
func holdsTombstones(stored *logpb.JobsState, place, queues int) bool {
	return place == 0 || place >= queues-garbage.HeldQueues(stored)
}

// TombstoneQueues returns those in which a paged reader has stubs. Only the owner of a State may change them.
func (v *View) TombstoneQueues() (tombstones []*cow.Queue) {
	stored, queues := v.store()
	for place, q := range queues {
		if holdsTombstones(stored, place, len(queues)) {
			tombstones = append(tombstones, q)
		}
	}
	return tombstones
}

// TombstoneParts is given the first of so many Parts, and says which of them are full chunks of the TombstoneQueues.
func TombstoneParts(header []byte, parts int) []bool {
	var stored logpb.JobsState
	_ = proto.Unmarshal(header, &stored) // Load reports that.
	are, next := make([]bool, parts), 1
	for place, q := range stored.Queues {
		for full := cow.FullChunks(q.First, q.End); full > 0 && next < parts; full, next = full-1, next+1 {
			are[next] = holdsTombstones(&stored, place, len(stored.Queues))
		}
		next++ // That is the tail.
	}
	return are
}
