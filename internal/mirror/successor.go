package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/recovery/past"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

// A promotion that cannot reach the old bucket leaves a cluster that may still run, and whose writes are lost to the new one. Only the
// mirror runs on with a right to both buckets. So it stays until it has told that cluster, whose writers then refuse writes.
//
// That is no fence: an operator can end it, so a mirror's keys stop no cluster for good.

const (
	// promotionPatience is how long a mirror waits for a promotion that has begun to finish.
	promotionPatience = time.Minute
	// tellPause is the time between two tries.
	tellPause = 250 * time.Millisecond
)

// tellOfPromotion returns once the old cluster has been told of one, or needs no telling.
func (c Config) tellOfPromotion(ctx context.Context) {
	successor := c.awaitSuccessor(ctx)
	if successor == (discovery.Successor{}) {
		return
	}
	c.Logger.Warn("the standby has been promoted without the rest, so the mirror ends once it has told the old cluster to take no more writes")
	for c.tell(ctx, successor) != nil {
		if c.Runtime.Sleep(ctx, tellPause) != nil {
			return
		}
	}
}

// awaitSuccessor is findSuccessor, once any promotion has ended or has been given up.
func (c Config) awaitSuccessor(ctx context.Context) discovery.Successor {
	for began := c.Runtime.Now(); ; {
		successor, isUnderWay, err := c.findSuccessor(ctx)
		if err == nil && !isUnderWay || c.Runtime.Now().Sub(began) >= promotionPatience || c.Runtime.Sleep(ctx, tellPause) != nil {
			return successor
		}
	}
}

// findSuccessor returns the zero value unless the standby has taken the cluster's place with a loss. It may have been restored since.
func (c Config) findSuccessor(ctx context.Context) (none discovery.Successor, isUnderWay bool, _ error) {
	claim, err := discovery.ReadClaim(ctx, c.Standby)
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	if err != nil || claim.ID == "" || claim.IsStandby() {
		return none, claim.Standby.Promoting, err
	}
	for epoch := claim.Epoch; epoch > 1; epoch-- {
		switch report, err := (past.Bucket{Runtime: c.Runtime, Store: c.Standby.Store, Place: c.Standby.Place}).ReadReport(ctx, epoch); {
		case err != nil:
			return none, false, err
		case report == nil || !report.Copy:
		case report.Lossless || report.MovedFrom != c.Primary.location():
			return none, false, nil
		default:
			return discovery.Successor{Cluster: claim.ID, Location: c.Standby.location(), Index: report.Source.Index}, false, nil
		}
	}
	return none, false, nil
}

// tell leaves a bucket alone that no longer holds the cluster.
func (c Config) tell(ctx context.Context, successor discovery.Successor) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, 3*reachPatience)
	defer cancel()
	switch claim, err := discovery.ReadClaim(ctx, c.Primary); {
	case errors.Is(err, bucket.ErrNotFound):
		return nil
	case err != nil || claim.ID != successor.Cluster || claim.IsStandby():
		return err
	}
	return successor.Write(ctx, c.Primary)
}
