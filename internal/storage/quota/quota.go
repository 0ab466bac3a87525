// Package quota keeps a database's uploads from filling a bucket.
//
// A full bucket takes no intent to delete, so retention could not make room in it. Uploads therefore stop while a
// tenth is still free for the log, the checkpoints and maintenance.
package quota

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// After a count a Meter rests for restFactor times as long as that took, and for leastRest. A bucket that is
	// slow to list is large, and so is slow to fill.
	restFactor = 20
	leastRest  = 5 * time.Second
)

// Meter compares what a store holds with its quota. It goes by listings, since the catalog knows neither the objects that
// wait for their deletion nor the orphans.
type Meter struct {
	// Quota is in bytes. Zero stands for none.
	Quota int64

	held atomic.Int64
}

// Run counts the store's bytes until ctx ends. A count that fails leaves the last one standing.
func (m *Meter) Run(ctx context.Context, runtime machine.Runtime, store bucket.Store) {
	for m.Quota > 0 {
		began := runtime.Now()
		rest := leastRest
		if held, err := count(ctx, store); err == nil {
			m.held.Store(held)
			rest = max(rest, restFactor*runtime.Now().Sub(began))
		}
		if runtime.Sleep(ctx, rest) != nil {
			return
		}
	}
}

func count(ctx context.Context, store bucket.Store) (bytes int64, _ error) {
	for object, err := range bucket.Objects(ctx, store, "") {
		if err != nil {
			return 0, err
		}
		bytes += object.Size
	}
	return bytes, nil
}

// Full returns an error while no more of the database's files may be uploaded.
func (m *Meter) Full() error {
	const mib = 1 << 20
	if held := m.held.Load(); m.Quota > 0 && held >= m.Quota/10*9 {
		return fmt.Errorf("the bucket holds %.1f MiB, which is nine tenths or more of its quota of %.1f MiB", float64(held)/mib, float64(m.Quota)/mib)
	}
	return nil
}
