// Package adoption adds objects that another program wrote to the catalog, where they lie.
//
// It lists a folder, and first judges what only the whole of it shows: which files another program's log counts, and which
// would overwrite each other. It then has the executor read each object, and saves them a page at a time, in small changes.
// It keeps no record of its own: what has been adopted is in the replicated state, so a run can be broken off anywhere and
// made again on any writer.
package adoption

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/retry"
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
	// Memory, while it has room, saves passes over objects that are compared.
	Memory model.Memory

	Table string
	// Prefix is what ParsePrefix has returned, and After a key behind which to begin.
	Prefix, After string
	Mapping       model.Mapping
	// Owned hands the originals over, to be deleted.
	Owned, DryRun bool
	// AllowRepeats lets the rows of the run overwrite each other.
	AllowRepeats bool
	// NonFiniteAsNull is as in model.OriginalTask.
	NonFiniteAsNull bool
}

// Run reports each page once it has been saved and archived. It returns a refusal only if it has saved nothing.
func (a *Adoption) Run(ctx context.Context, report func(*api.AdoptResponse) error) error {
	view, err := a.Node.ReadWhole(ctx, model.Freshness{Linearizable: true})
	if err != nil {
		return err
	}
	if err := view.CheckNotBeingEmptied(a.Table); err != nil {
		return err
	}
	r := a.newRun(view)
	objects, err := r.survey(ctx)
	if err != nil {
		return err
	}
	r.nullIsValue, err = r.findNullValues(ctx, view, objects)
	if err != nil {
		return err
	}
	if err := r.recheck(ctx, view, objects); err != nil {
		return err
	}
	err = r.adopt(ctx, objects, report)
	if r.saved {
		return retry.InPart(err)
	}
	return err
}

func (a *Adoption) newRun(view *state.View) *run {
	r := &run{
		Adoption: a, ownFolder: ownFolder(view), known: newKnown(view, a), remarked: map[string]bool{},
		pace: pace{rate: mostRate}, reading: semaphore.NewWeighted(readingBytes),
	}
	if !a.AllowRepeats {
		r.locator, _ = a.Executor.(model.Locator)
	}
	return r
}

func (r *run) adopt(ctx context.Context, objects []*listed, report func(*api.AdoptResponse) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	reading, saved, work := make(chan *page, pagesAhead), make(chan *page, pagesAhead), make(chan *candidate)
	tasks.Go(func() error {
		defer close(work)
		defer close(reading)
		return r.dispatch(ctx, objects, reading, work)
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
	pace      pace
	reading   *semaphore.Weighted
	// locator is nil unless repeats are refused.
	locator model.Locator
	// unmatched holds the ignored names that no object of the folder has.
	unmatched []string
	// nullIsValue is as in model.OriginalTask.
	nullIsValue []string
	// remarked holds the remarks that have been reported.
	remarked map[string]bool
	// saved is set once a change of the run may have been applied.
	saved bool
	// readsVersions is set once the store has let an object be read by its version id.
	readsVersions atomic.Bool
}

// dispatch passes each page on to be saved, and then hands each of its objects that has to be read to a reader.
func (r *run) dispatch(ctx context.Context, objects []*listed, reading chan<- *page, work chan<- *candidate) error {
	for some := range slices.Chunk(objects, bucket.MaxBatch) {
		p := newPage(some)
		if err := send(ctx, reading, p); err != nil {
			return err
		}
		for i := range p.candidates {
			if c := &p.candidates[i]; c.outcome == adoptable {
				r.pace.await(ctx)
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
