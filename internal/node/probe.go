package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// A store that is unfit stops the node. One that is merely unreachable must not
// keep a voter down, so it holds back maintenance alone, until a later probe gets through.
const startProbeTimeout = time.Second

// Probe tries the store once, so that a node on an unfit one fails before it opens. It needs only the
// Name, Role, Runtime, Bucket and Logger. It spares readers, which may have no right to write.
func Probe(ctx context.Context, cfg Config) (passed bool, unfit error) {
	if cfg.Role == model.Reader {
		return false, nil
	}
	ctx, cancel := cfg.Runtime.WithTimeout(ctx, startProbeTimeout)
	defer cancel()
	err := bucket.ProbeAndWarn(ctx, cfg.Runtime, cfg.Bucket.Once(), cfg.Name, cfg.Logger)
	if errors.Is(err, bucket.ErrUnfit) {
		return false, err
	}
	if err != nil {
		cfg.Logger.Warn("cannot check the bucket yet", "error", err)
	}
	return err == nil, nil
}

// checkFit returns nil once the store has passed. On one whose conditions are not atomic, writers that
// start together would each found a cluster.
func (n *Node) checkFit(ctx context.Context) error {
	if n.cfg.Probed {
		return nil
	}
	return bucket.Probe(ctx, n.cfg.Runtime, n.cfg.Bucket.Once(), n.cfg.Name)
}

// probe tries the store until it passes, and fails if this or any later probe finds it unfit.
func (m *maintainer) probe(ctx context.Context) error {
	if m.node.cfg.Role != model.Reader {
		m.start(func() error { return m.runner.Probe(ctx) })
	}
	if m.node.cfg.Runtime.Await(ctx, m.unfit.Done()) == nil {
		return fmt.Errorf("cannot use the bucket: %w", context.Cause(m.unfit))
	}
	return nil
}
