package keelson

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// A store that ignores conditional writes stops the node. One that is merely unreachable must not
// keep a voter down, so it holds back maintenance alone, until a later probe gets through.
const (
	startProbeTimeout = time.Second
	probeTimeout      = 10 * time.Second
	probePause        = 250 * time.Millisecond
)

// probeAtStart spares readers, which may have no right to write.
func (n *Node) probeAtStart(ctx context.Context) error {
	if n.config.Role == model.Reader {
		return nil
	}
	err := n.probe(ctx, startProbeTimeout)
	if errors.Is(err, bucket.ErrUnfit) {
		return err
	}
	if n.probed = err == nil; !n.probed {
		n.config.Logger.Warn("cannot check the bucket yet", "error", err)
	}
	return nil
}

// awaitProbe returns nil once the store has passed.
func (n *Node) awaitProbe(ctx context.Context) error {
	for !n.probed {
		if !machine.Sleep(ctx, probePause) {
			return ctx.Err()
		}
		err := n.probe(ctx, probeTimeout)
		if errors.Is(err, bucket.ErrUnfit) {
			return err
		}
		n.probed = err == nil
	}
	return nil
}

func (n *Node) probe(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := bucket.Probe(ctx, n.store, n.config.Name); err != nil {
		return fmt.Errorf("cannot use %s: %w", n.config.Bucket, err)
	}
	return nil
}
