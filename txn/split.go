package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// Split takes so many places at once, for a write that is too large for one change. Each of its results is a write
// for one part of the rows, in which a later part wins. They may be committed in any order, or not at all, and
// each is saved in a change of its own. One that has been saved, or is in doubt, must not be committed again.
//
// So the deadline bounds only this call, and the parts have until the Timeout. Call it from the request's handler.
func (w *Write) Split(parts int) ([]*Write, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	places, err := reserveEach(ctx, w.log, parts)
	switch {
	case err != nil:
		return nil, err
	case w.deadline.hasPassed(w.log.Now()):
		return nil, ErrNoPlace
	case w.client.Recheck != nil && w.client.Recheck(ctx) != nil:
		return nil, ErrAbandoned
	}
	writes := make([]*Write, parts)
	for i, at := range places {
		writes[i] = Begin(w.log, w.client)
		writes[i].part = at
	}
	return writes, w.unwanted(w.log.Now())
}

// reserveEach returns places in the order of their versions. They are asked for together, and so share a sync of the log.
func reserveEach(ctx context.Context, log Log, count int) ([]*place, error) {
	places, failures := make([]*place, count), make([]error, count)
	var all sync.WaitGroup
	for i := range places {
		all.Go(func() { places[i], failures[i] = reserve(ctx, log) })
	}
	all.Wait()
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	slices.SortFunc(places, func(a, b *place) int { return cmp.Compare(a.version, b.version) })
	return places, nil
}
