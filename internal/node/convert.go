package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/internal/storage/log/level1"
	"github.com/tidewell-grid/keelson/model"
)

// A cluster that is too old to serve is converted once. Its writers' logs end at different places beyond their
// snapshots, and only the old rules can apply those entries, so no writer can convert its directory alone. They elect
// a leader as usual, and its first entry raises the level: see voter.Config.Convert. Until a writer has applied that
// entry it serves nothing, and takes no call from an older build. So an old node that still runs is cut off like any
// other in a partition, and can neither add to the log nor be told that anything was saved.

var errUnconverted = errors.New("stop every node, and start each writer on this build with `keelson serve --convert`")

func unconverted(at level.Level) error {
	return fmt.Errorf("the cluster is at level %d, and this build serves from level %d on: %w", at, level.Served, errUnconverted)
}

// checkLevel refuses a cluster that needs a conversion in which this node may take no part. A reader or compactor has
// nothing to convert, and never does.
func (n *Node) checkLevel(at level.Level) error {
	if n.converts = at.NeedsConversion(); n.converts && (!n.cfg.Convert || n.cfg.Role != model.Writer) {
		return unconverted(at)
	}
	return nil
}

// checkDirectoryLevel is checkLevel for a writer's directory. One whose cluster has been raised without it needs no
// conversion, and must start none: that cluster may be in the middle of a roll. It only has to catch up.
func (n *Node) checkDirectoryLevel(ctx context.Context, id identity) error {
	at := id.Version
	if at.NeedsConversion() {
		ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, movedClaimPatience)
		defer cancel()
		if claim, err := discovery.ReadClaim(ctx, n.records); err == nil && claim.ID == id.Cluster.ID {
			at = max(at, claim.Level)
		}
	}
	err := cmp.Or(n.checkLevel(at), n.checkLogConverts(id))
	if err == nil {
		err = n.checkTakenBack(ctx, at, id.Epoch)
	}
	if err != nil {
		return fmt.Errorf("%s is unchanged; %w", n.dir.path, err)
	}
	return nil
}

// checkLogConverts precedes the raising of a directory, after which the first release refuses it. Any other error
// is left to the opening of the log, which knows what counts as damage.
func (n *Node) checkLogConverts(id identity) error {
	if id.Version > level.One {
		return nil
	}
	err := n.logDir().CheckConversion()
	if !errors.Is(err, disk.ErrNoRoom) && !errors.Is(err, level1.ErrNoReader) {
		return nil
	}
	return err
}

// awaitConversion resumes a reader or compactor once the bucket no longer shows a cluster that is too old to serve.
func (n *Node) awaitConversion(ctx context.Context, id identity) error {
	for {
		err := n.resume(ctx, id)
		if !errors.Is(err, errUnconverted) {
			return err
		}
		n.announce(err.Error())
		if err := n.cfg.Runtime.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// converting reports whether this writer takes part in a conversion whose entry it has yet to apply.
func (w *writer) converting() bool { return w.converts && w.cfg.Replica.Roster().Level < level.Served }
