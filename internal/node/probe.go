package node

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// Probe tries the store once, so that a node on an unfit one fails before it opens. It needs only the
// Name, Role, Runtime, Bucket and Logger. It spares readers, which may have no right to write.
func Probe(ctx context.Context, cfg Config) (passed bool, unfit error) {
	if cfg.Role == model.Reader {
		return false, nil
	}
	err := cfg.probe(ctx, startProbeTimeout)
	if errors.Is(err, bucket.ErrUnfit) {
		return false, err
	}
	if err != nil {
		cfg.Logger.Warn("cannot check the bucket yet", "error", err)
	}
	return err == nil, nil
}

func (c Config) probe(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := c.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	return bucket.Probe(ctx, c.Bucket, c.Name)
}

// probe lets maintenance begin once the store has passed.
func (m *maintainer) probe(ctx context.Context) error {
	cfg := m.node.cfg
	for passed := cfg.Probed || cfg.Role == model.Reader; !passed; {
		err := cfg.probe(ctx, probeTimeout)
		if errors.Is(err, bucket.ErrUnfit) {
			return fmt.Errorf("cannot use the bucket: %w", err)
		}
		if passed = err == nil; !passed && cfg.Runtime.Sleep(ctx, probePause) != nil {
			return nil
		}
	}
	m.pass()
	return nil
}
