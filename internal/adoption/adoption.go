// Package adoption adds objects that another program wrote to the catalog, where they lie.
//
// It lists a folder, has the executor describe each object, and saves each page of the listing in small changes. A few
// pages are under way at once, so its memory does not grow with the folder. It keeps no record of its own: what has been
// adopted is in the replicated state, so a run can be broken off anywhere and made again on any writer.
package adoption

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// readers is how many objects are read at once. They keep the pace while a read takes up to about 100 ms.
	readers = 256
	// pagesAhead lets the reading go on while a page waits for its slowest object, or to be saved.
	pagesAhead = 4
)

// Node is the writer that adopts.
type Node interface {
	ReadWhole(context.Context, model.Freshness) (*state.View, error)
	Reserve(context.Context) (uint64, error)
	CommitAdoption(context.Context, model.Change) (model.Position, error)
	AwaitArchived(ctx context.Context, index uint64) error
	Now() time.Time
}

// Adoption is one run.
type Adoption struct {
	Node     Node
	Store    bucket.Store
	Executor model.Adopter

	Table string
	// Prefix is what ParsePrefix has returned, and After a key behind which to begin.
	Prefix, After string
	Mapping       model.Mapping
	// Owned hands the originals over, to be deleted.
	Owned, DryRun bool
}

// Run reports each page once it has been saved and archived.
func (a *Adoption) Run(ctx context.Context, report func(*api.AdoptResponse) error) error {
	view, err := a.Node.ReadWhole(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return err
	}
	if view.Level() < level.Five {
		return model.Refuse(model.Precondition, "adoption needs level 5 and the cluster is at level %d: upgrade every node, and run `keelson upgrade finish`", view.Level())
	}
	if err := checkPlainFolder(ctx, a.Store, a.Prefix); err != nil {
		return err
	}
	r := run{Adoption: a, ownFolder: ownFolder(view), known: newKnown(view, a), remarked: map[string]bool{}}
	tasks, ctx := errgroup.WithContext(ctx)
	listed, reading, saved, work := make(chan *page), make(chan *page, pagesAhead), make(chan *page, pagesAhead), make(chan *candidate)
	tasks.Go(func() error {
		defer close(listed)
		return r.list(ctx, listed)
	})
	tasks.Go(func() error {
		defer close(work)
		defer close(reading)
		return r.dispatch(ctx, listed, reading, work)
	})
	for range readers {
		tasks.Go(func() error {
			for c := range work {
				c.failure = r.describe(ctx, c)
				c.reading.Done()
			}
			return nil
		})
	}
	tasks.Go(func() error {
		defer close(saved)
		for p := range reading {
			if err := r.save(ctx, p); err != nil {
				return err
			}
			if err := send(ctx, saved, p); err != nil {
				return err
			}
		}
		return nil
	})
	tasks.Go(func() error {
		for p := range saved {
			if err := r.awaitArchived(ctx, p); err != nil {
				return err
			}
			if err := report(r.summarise(p)); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

func send(ctx context.Context, to chan<- *page, p *page) error {
	select {
	case to <- p:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run is an Adoption that is under way.
type run struct {
	*Adoption
	// ownFolder is where the cluster writes, which a run over its whole prefix passes.
	ownFolder string
	known     *known
	batches   batching
	// remarked holds the remarks that have been reported.
	remarked map[string]bool
	// readsVersions is set once the store has let an object be read by its version id.
	readsVersions atomic.Bool
}

func (r *run) list(ctx context.Context, pages chan<- *page) error {
	for after := r.After; ; {
		objects, more, err := r.Store.List(ctx, r.Prefix, after)
		if err != nil {
			return bucketFailure(fmt.Errorf("list %q: %w", r.Prefix, err))
		}
		if len(objects) == 0 {
			return nil
		}
		if err := send(ctx, pages, newPage(objects)); err != nil || !more {
			return err
		}
		after = objects[len(objects)-1].Key
	}
}

// dispatch passes each page on to be saved, and then hands each of its objects that has to be read to a reader.
func (r *run) dispatch(ctx context.Context, listed <-chan *page, reading chan<- *page, work chan<- *candidate) error {
	pace := pace{rate: mostRate}
	for p := range listed {
		if err := send(ctx, reading, p); err != nil {
			return err
		}
		sampled := false
		for i := range p.candidates {
			if c := &p.candidates[i]; r.screen(c) {
				c.sample, sampled = !sampled, true
				pace.await(ctx)
				work <- c
			} else {
				c.reading.Done()
			}
		}
	}
	return nil
}

// bucketFailure makes a client try another writer, whose way to the bucket may be better.
func bucketFailure(err error) error {
	return model.Refuse(model.Overloaded, "the bucket has failed: %v", err)
}
