package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell-grid/keelson/engine/internal/host"
	"github.com/tidewell-grid/keelson/model"
)

// scopedDoors is doorOf for one request, whose sender may have a scope. Its refusals tell nothing of what lies outside that.
type scopedDoors struct {
	catalog host.Catalog
	scope   model.Scope
	locks   *scopeLocks
	// counted holds the scope's raw tables, and those that this request begins. It is nil until it has been needed.
	counted map[string]bool
	// undecided holds the tables that a door has turned away for want of a count, or of the lock.
	undecided []string
	// unlock is nil unless the request may begin tables.
	unlock func(outcome error)
}

func (d *scopedDoors) of(table string, o options) func(at int64) error {
	shut := func(format string) func(int64) error {
		reason := closed(format, table)
		return func(int64) error { return reason }
	}
	const outside = "table %q is outside the token's scope"
	if !d.scope.HasTable(table) {
		return shut(outside)
	}
	policy := d.catalog.Policy(table)
	switch {
	case policy.Raw != "" && !d.scope.HasTable(policy.Raw): // A rollup goes by its raw table.
		return shut(outside)
	case len(d.scope.Tags) > 0 && !origin(policy.Origin).admits(o.origin): // Another scope's sender may have named the bucket.
		return shut("table %q takes points from another bucket or database than the request names")
	}
	door := doorOf(table, policy, o)
	if !d.scope.IsZero() && policy.Grain > 0 { // The reason would name the table below it.
		door = givingReason(door, closed("table %q holds rollups, and takes no other rows", table))
	}
	if d.scope.MaxTables == 0 || policy.HasFiles {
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
	switch {
	case d.counted[table]:
		return nil
	case d.isFull():
	case d.unlock == nil:
		d.undecided = append(d.undecided, table)
	default:
		d.counted[table] = true
		return nil
	}
	return closed("table %q would be a new one, and the token's scope may have only %d", table, d.scope.MaxTables)
}

func (d *scopedDoors) isFull() bool { return len(d.counted) >= d.scope.MaxTables }

// end lets other requests begin tables.
func (d *scopedDoors) end(outcome error) {
	if d.unlock != nil {
		d.unlock(outcome)
	}
}

// fetchNeeded gets what the doors have lacked, and reports whether the text must therefore be read again. A door
// cannot ask for that itself: it holds a core, and the listing waits for one.
func (d *scopedDoors) fetchNeeded(ctx context.Context) (again bool, err error) {
	if len(d.undecided) == 0 {
		return false, nil
	}
	d.unlock, err = d.locks.take(ctx, d.catalog, d.scope, func() (needed bool, err error) {
		d.counted, err = storedWithin(ctx, d.catalog, d.scope)
		return !d.isFull() && slices.ContainsFunc(d.undecided, func(table string) bool { return !d.counted[table] }), err
	})
	d.undecided = nil
	return true, err
}

// storedWithin returns the raw tables of a scope that have a file, in themselves or in a rollup. It has every change that was saved before the call.
func storedWithin(ctx context.Context, catalog host.Catalog, scope model.Scope) (map[string]bool, error) {
	state, err := catalog.State(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return nil, fmt.Errorf("nothing was written: this writer cannot count the tables of the token's scope: %w", err)
	}
	stored := map[string]bool{}
	tables, err := state.Tables(ctx)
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
