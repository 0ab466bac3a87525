// Package quota keeps a database's uploads from filling a bucket.
//
// A full bucket takes no intent to delete, so retention could not make room in it. Uploads therefore stop while a
// tenth is still free for the log, the checkpoints and maintenance.
package quota

import (
	"context"
	"fmt"
	"sync"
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
// wait for their deletion nor the orphans. To the last listing it adds what has come since, so that no burst slips between two.
type Meter struct {
	// Quota is in bytes. Zero stands for none.
	Quota int64
	// Committed returns the bytes of the files that all nodes have added since it was last called. It has one caller at a time.
	Committed func() int64

	mu sync.Mutex
	// listed is what the store held by the last count, which began when total was atListing.
	listed           int64
	total, atListing growth
}

// growth has two lower bounds on what the store has been sent. The log lags, and this node sees only its own uploads.
type growth struct{ committed, uploaded int64 }

func (g growth) since(before growth) int64 {
	return max(g.committed-before.committed, g.uploaded-before.uploaded)
}

// Run counts the store's bytes until ctx ends. A count that fails leaves the last one standing.
func (m *Meter) Run(ctx context.Context, runtime machine.Runtime, store bucket.Store) {
	for m.Quota > 0 {
		began := runtime.Now()
		rest := leastRest
		if m.recount(ctx, store) == nil {
			rest = max(rest, restFactor*runtime.Now().Sub(began))
		}
		if runtime.Sleep(ctx, rest) != nil {
			return
		}
	}
}

func (m *Meter) recount(ctx context.Context, store bucket.Store) error {
	m.mu.Lock()
	m.total.committed += m.Committed()
	before := m.total
	m.mu.Unlock()

	var listed int64
	for object, err := range bucket.Objects(ctx, store, "") {
		if err != nil {
			return err
		}
		listed += object.Size
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.listed, m.atListing = listed, before
	return nil
}

// Admit counts the upload of one of the database's files, or says why there is no room for it.
func (m *Meter) Admit(bytes int) error {
	if m.Quota == 0 {
		return nil
	}
	const mib = 1 << 20
	m.mu.Lock()
	defer m.mu.Unlock()
	m.total.committed += m.Committed()
	if held := m.listed + m.total.since(m.atListing); held >= m.Quota/10*9 {
		return fmt.Errorf("the bucket holds %.1f MiB, which is nine tenths or more of its quota of %.1f MiB", float64(held)/mib, float64(m.Quota)/mib)
	}
	m.total.uploaded += int64(bytes)
	return nil
}

// Full returns an error while no more of the database's files may be uploaded.
func (m *Meter) Full() error { return m.Admit(0) }
