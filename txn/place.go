package txn

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// place is where a change stands among all writes and deletes, whenever its commit lands.
type place struct {
	// version is the index that was reserved after its writes arrived.
	version uint64
	// deletes holds, by table, those that were saved after version and up to asOf.
	deletes map[string][]model.Delete
	asOf    uint64
	// took is how long the log did to reserve it.
	took time.Duration
}

func reserve(ctx context.Context, log Log) (*place, error) {
	began := time.Now()
	index, err := log.Reserve(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return &place{version: index, asOf: index, took: time.Since(began)}, nil
}

// later returns the place with the deletes that have overtaken it by now, and that stand.
func (p place) later(ctx context.Context, log Log) (_ place, err error) {
	p.deletes, p.asOf, err = log.DeletesAfter(ctx, p.version)
	if err != nil {
		return p, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return p, nil
}

func (p place) hasDeletesOf(other place) bool {
	return maps.EqualFunc(p.deletes, other.deletes, func(a, b []model.Delete) bool {
		return slices.EqualFunc(a, b, func(a, b model.Delete) bool { return a.Index == b.Index })
	})
}

// mayTrimRevocably reports whether a delete that can still be undone may take rows of a change.
func (p place) mayTrimRevocably(change model.Change) bool {
	return slices.ContainsFunc(change.Add, func(f model.File) bool {
		return slices.ContainsFunc(p.deletes[f.Table], func(d model.Delete) bool { return d.Revocable && d.Span.Overlaps(f.Span) })
	})
}
