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

// AwaitLateUploads keeps deletes from being called erased on a store whose signatures do not expire, since no time then shows that
// the last upload with their rows has landed. It asks only if one would be.
func AwaitLateUploads(deletions []*api.Deletion, takesLateUploads func() bool) {
	for _, d := range deletions {
		if d.State != "erased" {
			continue
		}
		if !takesLateUploads() {
			return
		}
		d.State, d.WaitsFor = "removed", "a store that refuses expired signatures. Its objects are gone, but an upload with its rows that was held up could still land on this one. The sweep would then delete that"
	}
}
