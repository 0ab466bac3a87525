package service

import (
	"context"

	"github.com/tidewell-grid/keelson/internal/cluster/lead"
	"github.com/tidewell-grid/keelson/internal/state/roster"
)

const warming = "warming its caches"

// SetCold keeps a node unready although it has caught up, or ends that.
func (s *Service) SetCold(cold bool) { s.cold.Store(cold) }

// AwaitCaughtUp waits until the node is ready, or would be if it were not cold.
func (s *Service) AwaitCaughtUp(ctx context.Context) error {
	_, err := s.awaitStatus(ctx, func(status roster.Status) bool { return status.Waiting == "" || status.Waiting == warming })
	return err
}

// unableToServe says why a writer can take no write, provided that another can. A fault that all share
// leaves them ready: a load balancer with no target would turn their clear refusals into none.
func unableToServe(status roster.Status) string {
	own := status.Near[status.Self.ID]
	for _, other := range status.Near {
		switch {
		case !other.Live || max(lead.DiskWait(other.Health), lead.BucketWait(other.Health)) > lead.OutOfOrder/2:
		case lead.DiskWait(own.Health) >= lead.OutOfOrder:
			return "its disk does not finish a write"
		case lead.BucketWait(own.Health) >= lead.OutOfOrder:
			return "it cannot use the bucket, and other writers can"
		case own.Full && other.TakesPoints():
			return "the catalog fills its memory, and other writers have room"
		case own.Faults.Uploads && other.TakesPoints():
			return "it cannot upload data to the bucket, and other writers can"
		case own.Staleness > policyStaleness && other.Staleness < policyStaleness/2:
			return "it is catching up with the other writers"
		}
	}
	return ""
}
