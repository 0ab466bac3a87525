package past

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/archive"
)

// ErrNoCluster says that a bucket shows no trace of a cluster.
var ErrNoCluster = errors.New("the bucket holds no cluster; check the bucket and its prefix")

// Extent says how far a cluster's bucket goes.
type Extent struct {
	discovery.Cluster
	// End is that of the epoch's archive.
	End archive.End
}

// FindExtent only reads, and the cluster may be running.
func FindExtent(ctx context.Context, cfg Bucket) (Extent, error) {
	found, err := findTraces(ctx, cfg)
	return found.extent(), err
}

// Latest returns the last state that the bucket can give, which may be beyond the end of the archive. It only reads, and the
// cluster may be running.
func Latest(ctx context.Context, cfg Bucket) (*state.State, Extent, error) {
	found, err := findTraces(ctx, cfg)
	if err != nil {
		return nil, Extent{}, err
	}
	if found.End.Number == 0 {
		return nil, Extent{}, fmt.Errorf("the archive of epoch %d has not begun, which takes a running cluster", found.Epoch)
	}
	history := NewHistory(cfg, found)
	latest, err := history.Load(ctx, found.Epoch, EndOfLog, nil)
	if err == nil {
		err = history.Replay(ctx, latest, EndOfLog)
	}
	return latest, found.extent(), err
}

func findTraces(ctx context.Context, cfg Bucket) (Traces, error) {
	found, err := ReadTraces(ctx, cfg)
	if err == nil {
		err = found.FindEpoch(ctx, cfg, nil)
	}
	if errors.Is(err, ErrNoCheckpoint) {
		err = ErrNoCluster
	}
	return found, err
}

func (t *Traces) extent() Extent {
	return Extent{discovery.Cluster{ID: t.Cluster, Epoch: t.Epoch}, t.End}
}
