package health

import (
	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
)

// AwaitVersions keeps deletes from being called erased while the bucket's old versions may hold their rows. It takes their
// erasures in the same order.
func AwaitVersions(deletions []*api.Deletion, erasures []*logpb.Erasure, keepsVersions bool) {
	for i, d := range deletions {
		switch e := erasures[i]; {
		case d.State != "erased":
		case e.VersionsUntil != 0:
			d.State, d.WaitsFor = "removed", "the bucket to expire the old versions of the objects that were deleted before "+spans.FormatTime(e.VersionsUntil)+
				". That takes a lifecycle rule, also for the folders of adopted originals, and s3:ListBucketVersions for the writers to see it"
		case keepsVersions && !e.Settled:
			d.State, d.WaitsFor = "removed", "the leader to look for old versions of its objects, which it does once any upgrade is finished"
		}
	}
}
