package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/layout"
)

// restoredWithNoHead returns a cluster whose next writer needs a checkpoint before it can begin the archive.
func restoredWithNoHead(t *testing.T) *cluster {
	c := newCluster(t, 1)
	c.await("an order is archived", func() bool { return c.order("w1") == nil })
	c.stopAll()
	c.restore(nil, 1)
	c.must(c.bucket.Delete(t.Context(), []string{layout.HeadKey}))
	return c
}

func TestAHeadThatIsLostJustAfterARestoreIsReplaced(t *testing.T) {
	c := restoredWithNoHead(t)
	c.startWriters("w1")
	c.await("an order is archived", func() bool { return c.order("w1") == nil })
}

func TestNoHeadIsReplacedBehindTheStopperOfAnEmptyArchive(t *testing.T) {
	need.Long(t)
	c := restoredWithNoHead(t)
	claim, err := discovery.ReadClaim(t.Context(), c.bucket)
	c.must(err)
	chain := archive.Chain{Runtime: machine.System(), Store: c.bucket, Cluster: claim.ID, Epoch: claim.Epoch}
	c.must(chain.Fence(t.Context(), archive.Cursor{}))
	c.startWriters("w1")
	time.Sleep(5 * time.Second)
	if head, _, err := layout.ReadHead(t.Context(), c.bucket); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("the head is %+v, %v", head, err)
	}
}
