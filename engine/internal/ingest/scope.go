package ingest

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/model"
)

// scopedDoors is doorOf for one request, whose sender may have a scope. Its refusals tell nothing of what lies outside that.
type scopedDoors struct {
	catalog host.Catalog
	scope   model.Scope
	begun   *begunTables
	// stored holds the raw tables of the scope, once it has been needed.
	stored      map[string]bool
	needsStored bool
}

func (d *scopedDoors) of(table string, o options) func(at int64) error {
	shut := func(reason error) func(int64) error { return func(int64) error { return reason } }
	if !d.scope.HasTable(table) {
		return shut(closed("table %q is outside the token's scope", table))
	}
	policy := d.catalog.Policy(table)
	if len(d.scope.Tags) > 0 && !origin(policy.Origin).admits(o.origin) { // Another scope's sender may have named the bucket.
		return shut(closed("table %q takes points from another bucket or database than the request names", table))
	}
	if d.scope.MaxTables > 0 && policy.Schema == nil && !d.mayBegin(table) {
		return shut(closed("table %q would be a new one, and the token's scope may have only %d", table, d.scope.MaxTables))
	}
	return doorOf(table, policy, o)
}

func (d *scopedDoors) mayBegin(table string) bool {
	if d.stored == nil {
		d.needsStored = true
		return false
	}
	return d.stored[table] || d.begun.add(table, d.scope, d.stored, time.Now())
}

// fetchNeeded reports whether a door has lacked the stored tables, so that the text must be read again. A door
// cannot ask for them itself: it holds a core, and the listing waits for one.
func (d *scopedDoors) fetchNeeded(ctx context.Context) (again bool, err error) {
	if !d.needsStored {
		return false, nil
	}
	d.needsStored = false
	d.stored, err = storedWithin(ctx, d.catalog, d.scope)
	return true, err
}

// storedWithin returns the raw tables of a scope that have a file, in themselves or in a rollup.
func storedWithin(ctx context.Context, catalog host.Catalog, scope model.Scope) (map[string]bool, error) {
	state, err := catalog.State(ctx, model.Freshness{})
	if err != nil {
		return nil, err
	}
	tables, err := state.Tables(ctx)
	stored := map[string]bool{}
	for _, table := range tables {
		for state.Lineage(table).Source != "" {
			table = state.Lineage(table).Source
		}
		if scope.HasTable(table) {
			stored[table] = true
		}
	}
	return stored, err
}

// begunLife is far longer than a write takes from its door to the catalog.
const begunLife = 5 * time.Minute

// begunTables holds when this writer has let a token with a limit begin each new table. Until the catalog has those, requests
// that run side by side would each find room. It is safe for concurrent use, and the zero value is empty.
type begunTables struct {
	mu sync.Mutex
	at map[string]time.Time
}

// add reports whether a scope has room for a table beside its stored ones, and takes that room.
func (b *begunTables) add(table string, scope model.Scope, stored map[string]bool, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.at, func(_ string, at time.Time) bool { return now.Sub(at) > begunLife })
	others := len(stored)
	for name := range b.at {
		if name != table && !stored[name] && scope.HasTable(name) {
			others++
		}
	}
	if others >= scope.MaxTables {
		return false
	}
	if b.at == nil {
		b.at = map[string]time.Time{}
	}
	b.at[table] = now
	return true
}
