// Package paging lets a reader serve a catalog that it does not hold.
//
// Such a catalog is a checkpoint in the bucket, under the edits that have come since (see package catalog). A read fetches
// the blocks that it needs into a cache (list.go), or else has a writer send the files (writer.go). It fails if neither
// can be had, and is never short. Meanwhile the cache is filled in the background, and a catalog that fits is made
// whole (fill.go). One that does not fit moves from checkpoint to checkpoint (upkeep.go), and
// stays within its memory even if none comes (fit.go).
package paging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/state"
	"github.com/tidewell-grid/keelson/internal/state/catalog"
	"github.com/tidewell-grid/keelson/internal/state/packed"
	"github.com/tidewell-grid/keelson/internal/state/replica"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/checkpoint"
	"github.com/tidewell-grid/keelson/internal/storage/snapshot"
	"github.com/tidewell-grid/keelson/model"
)

// Config is what a Pager stands on.
type Config struct {
	Runtime machine.Runtime
	Replica *replica.Replica
	Budget  *budget.Budget
	// Bucket is for what a read waits for, and Background for the rest.
	Bucket, Background bucket.Store
	// Ask has a writer Answer a request. Each turn of one read goes to another.
	Ask    func(ctx context.Context, turn int, request Request) (Reply, error)
	Logger *slog.Logger
}

// Pager is safe for concurrent use. A nil one reads the views that lack no file.
type Pager struct {
	Config
	cache     *cache
	forBucket line
	forWriter [writerTurns]line
	// pinned is what the calls of Files that are under way have fetched.
	pinned  atomic.Int64
	standIn atomic.Pointer[standIn]
	// bucketFailed is when a writer last had to stand in for the bucket.
	bucketFailed atomic.Pointer[time.Time]
	// lost is the last base of which a part was found to be missing or damaged.
	lost   atomic.Value
	counts counts
	// untilWeighed is the bytes of edits after which fit next looks at the catalog. Only fit uses it.
	untilWeighed int64
}

// New returns a pager whose cache is empty. From now on it holds the effects that the replica applies to the budget.
func New(cfg Config) *Pager {
	p := &Pager{Config: cfg, cache: newCache(cfg.Budget)}
	p.forBucket.first = cfg.Runtime.NewSemaphore(1)
	for turn := range p.forWriter {
		p.forWriter[turn].first = cfg.Runtime.NewSemaphore(1)
	}
	cfg.Replica.AfterEachEdit(p.fit)
	return p
}

// Fetching returns a view whose listings fetch as they go, beginning with about so many files. One that cannot ends
// early, so nothing that was read from the view may be used until failure has returned nil. With a context that has
// ended it still reads what is cached.
func (p *Pager) Fetching(ctx context.Context, view *state.View, files int) (_ *state.View, failure func() error) {
	if view.Catalog().Base() == nil {
		return view, func() error { return nil }
	}
	var first atomic.Pointer[error]
	list := func(q catalog.Query) iter.Seq[*catalog.Row] {
		return func(yield func(*catalog.Row) bool) {
			for b, err := range p.batches(ctx, view, q, runsFor(files)) {
				if err != nil {
					first.CompareAndSwap(nil, &err)
				}
				if err != nil || !b.yieldRows(yield) {
					return
				}
			}
		}
	}
	return view.ListedBy(list), func() error { return *cmp.Or(first.Load(), new(error)) }
}

// leastPinned is the bytes that Files may hold however small the cache is.
const leastPinned = 32 << 20

// Files returns the selected files of a view. It fetches them all first, so the sequence cannot fail.
func (p *Pager) Files(ctx context.Context, view *state.View, selection model.Selection) (iter.Seq[model.File], error) {
	if view.Catalog().Base() == nil {
		return view.Files(selection), nil
	}
	var pinned []batch
	var bytes, fetched int64
	defer func() { p.pinned.Add(-fetched) }()
	room := max(p.room(), leastPinned)
	for b, err := range p.batches(ctx, view, catalog.Query{Selection: selection}, maxBatchRuns) {
		if err != nil {
			return nil, err
		}
		bytes += b.bytes
		if bytes > room {
			return nil, model.Refuse(model.Overloaded, "this reader has too little memory to hold the selected files of table %q at once: select a shorter time, or ask a larger node", selection.Table)
		}
		fetched += b.fetched
		if p.pinned.Add(b.fetched) > room && b.fetched > 0 {
			return nil, model.Refuse(model.Overloaded, "this reader is fetching as much of the catalog as it has memory for")
		}
		pinned = append(pinned, b)
	}
	return view.ListedBy(func(catalog.Query) iter.Seq[*catalog.Row] {
		return func(yield func(*catalog.Row) bool) {
			for _, b := range pinned {
				if !b.yieldRows(yield) {
					return
				}
			}
		}
	}).Files(selection), nil
}

// Tables returns, in order, the tables of a view that have a file.
func (p *Pager) Tables(ctx context.Context, view *state.View) ([]string, error) {
	if view.Catalog().Base() == nil {
		return slices.Collect(view.Tables()), nil
	}
	memory := new(fetched)
	tables, err := obtain(ctx, p, view, memory, Request{},
		func(ctx context.Context, from source) ([]string, error) { return from.tables(ctx, view.Catalog()) },
		func(reply Reply) ([]string, error) { return reply.Tables, nil })
	memory.release()
	fetching, failure := p.Fetching(ctx, view, 1)
	tables = slices.DeleteFunc(tables, fetching.HidesAllOf)
	return tables, cmp.Or(err, failure())
}

// FirstFile returns the first file of the first table, if there is one and it can be had. A paged catalog goes by the
// first table of its base, since every reader asks this while the bucket is in trouble, and Tables is dear.
func (p *Pager) FirstFile(ctx context.Context, view *state.View) (_ model.File, found bool) {
	var tables iter.Seq[string]
	switch base := manifestOf(view.Catalog()); {
	case view.Catalog().Base() == nil:
		tables = view.Tables()
	case base.HasIndex() && len(base.Pages(packed.Range{})) > 0:
		tables = slices.Values([]string{catalog.TableOfKey(base.Pages(packed.Range{})[0].Low)})
	default:
		return model.File{}, false
	}
	view, _ = p.Fetching(ctx, view, 1)
	for table := range tables {
		for file := range view.Files(model.Selection{Table: table, Span: model.AllTime()}) {
			return file, true
		}
		break
	}
	return model.File{}, false
}

// WriteSnapshot writes the whole state of a view, as snapshot.Read takes it. What it wrote before an error cannot be read.
func (p *Pager) WriteSnapshot(ctx context.Context, w io.Writer, view *state.View) error {
	if !view.Catalog().Paged() {
		return snapshot.Write(w, view)
	}
	err := errNoIndex
	if files := view.Catalog(); files.Base() == nil && !view.HasStubs() || manifestOf(files).HasIndex() {
		err = snapshot.WritePaged(ctx, w, view, p.Runtime, checkpoint.Packs(p.Background))
	}
	if err != nil {
		return fmt.Errorf("this reader does not hold its whole catalog, and could not pass on the rest from the bucket; ask a writer: %w", err)
	}
	return nil
}

// room is the most that the cache may hold.
func (p *Pager) room() int64 { return p.Budget.Part(budget.Catalog).Limit() }

const (
	// bucketPatience is how long the bucket has to itself before a writer is asked too. Once it has failed, it has no
	// such lead for the time of distrust.
	bucketPatience = time.Second
	distrust       = 5 * time.Second
	// writerTurns is how many writers are asked, and patience bounds it all.
	writerTurns = 3
	patience    = 10 * time.Second
)

// attempt makes one fetch, once it has the memory.
func attempt[T any](ctx context.Context, p *Pager, in *line, held *fetched, fetch func(*allowance) (T, error)) (result T, err error) {
	memory := p.newAllowance(in)
	if err := p.deposit(ctx, memory, depositBytes); err != nil {
		return result, err
	}
	result, err = fetch(memory)
	if err != nil {
		memory.release()
		return result, err
	}
	held.keep(memory)
	return result, nil
}

// obtain gets something from the cache, or else from the bucket, or else from a writer. The caller must release what is held.
func obtain[T any](ctx context.Context, p *Pager, view *state.View, held *fetched, request Request,
	read func(context.Context, source) (T, error), take func(Reply) (T, error),
) (T, error) {
	base := manifestOf(view.Catalog())
	if result, err := read(ctx, source{p, base, nil}); err == nil {
		return result, nil
	} else if ctx.Err() != nil {
		return result, ctx.Err()
	}
	bounded, cancel := p.Runtime.WithTimeout(ctx, patience)
	defer cancel()

	bucketsTurn := 0
	if failed := p.bucketFailed.Load(); failed != nil && p.Runtime.Now().Sub(*failed) < distrust {
		bucketsTurn = 1
	}
	request.Index, request.Hash = view.Position().Index, view.Catalog().Hash()
	var ofBucket, ofWriter atomic.Pointer[error]
	hedging := machine.Hedging{Delay: bucketPatience, Tries: 1 + writerTurns, Most: 1 + writerTurns}
	result, err := machine.Hedge(bounded, p.Runtime, hedging, func(ctx context.Context, turn int) (result T, err error) {
		if turn == bucketsTurn {
			result, err = attempt(ctx, p, &p.forBucket, held, func(memory *allowance) (T, error) {
				return read(ctx, source{p, base, memory})
			})
			ofBucket.Store(&err)
			return result, err
		}
		writer := max(0, turn-1)
		result, err = attempt(ctx, p, &p.forWriter[writer], held, func(memory *allowance) (T, error) {
			reply, err := p.Ask(ctx, writer, request.within(memory))
			if err != nil {
				return *new(T), err
			}
			return take(reply)
		})
		if ofWriter.Store(&err); err == nil {
			if p.counts.fromWriters.Add(1); turn > bucketsTurn {
				p.bucketFailed.Store(new(p.Runtime.Now()))
			}
		}
		return result, err
	})
	if err == nil {
		return result, nil
	} else if ctx.Err() != nil {
		return result, ctx.Err()
	}
	p.counts.failed.Add(1)
	silent := new(errors.New("no answer came in time"))
	return result, model.Refuse(model.Unreachable, "this reader does not hold that part of the catalog, and can fetch it neither from the bucket (%.300v) nor from a writer (%.300v)",
		*cmp.Or(ofBucket.Load(), silent), *cmp.Or(ofWriter.Load(), silent))
}
