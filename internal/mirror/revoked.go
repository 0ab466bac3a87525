package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell-grid/keelson/internal/cluster/discovery"
)

// revokedInterval is how far the standby's record of the revoked names may be behind the cluster's.
const revokedInterval = 2 * time.Second

// keepRevoked copies that record, so that no promotion lets a revoked credential in again.
func (m *mirror) keepRevoked(ctx context.Context) {
	for failed := false; m.Runtime.Sleep(ctx, revokedInterval) == nil; {
		if m.held.Load() == nil { // The place may not be the mirror's to write.
			continue
		}
		err := m.copyRevoked(ctx)
		if err != nil && !failed && ctx.Err() == nil {
			m.Logger.Warn("cannot copy the revoked names", "error", err)
		}
		failed = err != nil
	}
}

// copyRevoked never replaces a record by an older one. A promoted cluster's is of a later epoch.
func (m *mirror) copyRevoked(ctx context.Context) error {
	latest, _, err := discovery.ReadRevoked(ctx, m.Primary)
	if err != nil || latest.Version == 0 {
		return err
	}
	copied, etag, err := discovery.ReadRevoked(ctx, m.Standby)
	if err == nil && copied.Version < latest.Version && copied.Epoch <= latest.Epoch {
		_, err = latest.Write(ctx, m.Standby, etag)
	}
	return err
}

// finishRevoked is copyRevoked for the last time, and gives up once it has failed for so long.
func (m *mirror) finishRevoked(ctx context.Context, patience time.Duration) error {
	for began := m.Runtime.Now(); ; {
		err := m.copyRevoked(ctx)
		if err == nil {
			return nil
		}
		if m.Runtime.Now().Sub(began) >= patience || m.Runtime.Sleep(ctx, roundTime) != nil {
			return fmt.Errorf("copy the revoked names: %w", err)
		}
	}
}
