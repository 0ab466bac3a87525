package ingest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/model"
	"github.com/tidewell-grid/keelson/txn"
)

// scopedDoors is doorOf for one request, whose sender may have a scope. Its refusals tell nothing of what lies outside that.
type scopedDoors struct {
	catalog host.Catalog
	scope   model.Scope
	begun   *begunTables
	// stored is nil until it has been needed.
	stored      *listing
	needsStored bool
}

// listing holds the raw tables of a scope. It has every change that was saved before it was asked for.
type listing struct {
	tables map[string]bool
	asked  time.Time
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
	door := doorOf(table, policy, o)
	if !d.scope.IsZero() && policy.Grain > 0 { // The reason would name its raw table, which may be outside the scope.
		door = givingReason(door, closed("table %q holds rollups, and takes no other rows", table))
	}
	if d.scope.MaxTables == 0 || policy.Schema != nil {
		return door
	}
	begin := sync.OnceValue(func() error { return d.begin(table) })
	return func(at int64) error {
		if err := door(at); err != nil {
			return err
		}
		return begin()
	}
}

// givingReason returns a door that turns away the same lines.
func givingReason(door func(at int64) error, reason error) func(at int64) error {
	return func(at int64) error {
		if door(at) != nil {
			return reason
		}
		return nil
	}
}

// begin takes room for a table that may be new.
func (d *scopedDoors) begin(table string) error {
	if d.stored == nil {
		d.needsStored = true
	} else if d.stored.tables[table] || d.begun.add(table, d) {
		return nil
	}
	return closed("table %q would be a new one, and the token's scope may have only %d", table, d.scope.MaxTables)
}

// end gives back the room that the request has taken.
func (d *scopedDoors) end(outcome error) {
	if d.stored != nil {
		d.begun.end(d, outcome, time.Now())
	}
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
func storedWithin(ctx context.Context, catalog host.Catalog, scope model.Scope) (*listing, error) {
	stored := &listing{tables: map[string]bool{}, asked: time.Now()}
	state, err := catalog.State(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, fmt.Errorf("nothing was written: this writer cannot count the tables of the token's scope: %w", err)
	}
	tables, err := state.Tables(ctx)
	for _, table := range tables {
		for state.Lineage(table).Source != "" {
			table = state.Lineage(table).Source
		}
		if scope.HasTable(table) {
			stored.tables[table] = true
		}
	}
	return stored, err
}

// begunLife is far longer than a request goes by one listing.
const begunLife = 5 * time.Minute

// begunTables holds the new tables that this writer has let tokens with a limit begin. Until their listings have those,
// requests that run side by side would each find room. It is safe for concurrent use, and the zero value is empty.
type begunTables struct {
	mu sync.Mutex
	// open holds the tables of each request that is under way.
	open map[*scopedDoors]map[string]bool
	// settled holds, for the tables of earlier requests, from when a listing shows whether they were begun.
	settled map[string]time.Time
}

// add reports whether a request's scope has room for a table beside its stored ones, and takes that room.
func (b *begunTables) add(table string, request *scopedDoors) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.mayLack(request.stored)
	maps.DeleteFunc(others, func(name string, _ bool) bool {
		return name == table || request.stored.tables[name] || !request.scope.HasTable(name)
	})
	if len(request.stored.tables)+len(others) >= request.scope.MaxTables {
		return false
	}
	if b.open == nil {
		b.open, b.settled = map[*scopedDoors]map[string]bool{}, map[string]time.Time{}
	}
	if b.open[request] == nil {
		b.open[request] = map[string]bool{}
	}
	b.open[request][table] = true
	return true
}

// mayLack returns the tables that may be saved after a listing.
func (b *begunTables) mayLack(stored *listing) map[string]bool {
	tables := map[string]bool{}
	for _, begun := range b.open {
		maps.Copy(tables, begun)
	}
	for table, settled := range b.settled {
		if stored.asked.Before(settled) {
			tables[table] = true
		}
	}
	return tables
}

// end leaves it to the listings whether a request's tables count.
func (b *begunTables) end(request *scopedDoors, outcome error, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	settled := now
	if errors.Is(outcome, txn.ErrInDoubt) {
		settled = now.Add(txn.Timeout)
	}
	maps.DeleteFunc(b.settled, func(_ string, at time.Time) bool { return now.Sub(at) > begunLife })
	for table := range b.open[request] {
		if settled.After(b.settled[table]) {
			b.settled[table] = settled
		}
	}
	delete(b.open, request)
}
